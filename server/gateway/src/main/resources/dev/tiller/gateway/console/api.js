// Calls the HTTP API. The token is kept for the life of the browser tab.

const TOKEN_STORAGE_KEY = "tiller-token";

/** Above the 10 s within which a running broker answers. */
const REQUEST_TIMEOUT_MS = 12_000;

/** Every copy of a request gets these. Another refusal may be a proxy's, or answer only the browser's second copy. */
const PERMANENT_CODES = ["INVALID_REQUEST", "PERMISSION_DENIED"];

export const getToken = () => sessionStorage.getItem(TOKEN_STORAGE_KEY);
export const isWellFormedToken = (token) => /^[!-~]+$/.test(token ?? "");
export const formatQueuePath = (queue) => `queues/${encodeURIComponent(queue)}`;

/** Reloads the console, so that no action or result of the previous user remains. */
export function switchToken(token) {
  sessionStorage.clear();
  sessionStorage.setItem(TOKEN_STORAGE_KEY, token);
  location.reload();
}

/** Returns the reply, or throws an Error that has the `problem`, its `code` and `hadNoEffect`. */
export async function callApi(method, path, query = {}, body = undefined) {
  const token = getToken();
  const deadlineMs = Date.now() + REQUEST_TIMEOUT_MS;
  const response = await fetch(`v1/${path}?${new URLSearchParams(query)}`, {
    method,
    headers: isWellFormedToken(token) ? { Authorization: `Bearer ${token}` } : {},
    body: JSON.stringify(body),
    signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS),
  }).catch(throwUnansweredError);
  const reply = await response.json().catch(throwUnansweredError);
  // The signal's timer stops while the machine is suspended, and an action must not continue afterwards.
  if (Date.now() > deadlineMs) {
    throwUnansweredError(new Error(`it took over ${REQUEST_TIMEOUT_MS} ms`));
  }
  if (response.status === 401 && token === getToken()) {
    dispatchEvent(new Event("unauthenticated"));
  }
  if (!response.ok) {
    throw Object.assign(new Error(`${reply.code}: ${reply.detail}`), {
      code: reply.code,
      problem: reply,
      hadNoEffect: PERMANENT_CODES.includes(reply.code),
    });
  }
  return reply;
}

function throwUnansweredError(cause) {
  throw new Error(`No answer from the broker at ${location.host}: ${cause.message}`);
}

/**
 * Does `callApi` for a write whose late copy must have no effect. `onTicketRefused` tells of a ticket that
 * another copy may have used: a browser resends a request by itself if its connection closes.
 */
export async function callApiWithTicket(method, path, query, onTicketRefused) {
  for (let ticket = ""; ;) {
    try {
      return await callApi(method, path, { ...query, ticket });
    } catch (error) {
      if (!error.problem?.ticket) {
        // No copy of a request with the empty ticket has an effect.
        throw Object.assign(error, { hadNoEffect: !ticket });
      }
      if (ticket) {
        onTicketRefused();
      }
      ticket = error.problem.ticket;
    }
  }
}
