import { setMaxListeners } from "node:events";
import { setTimeout as sleep } from "node:timers/promises";
import {
  getRefusal,
  isRetriable,
  NotSentError,
  TillerError,
  toTillerError,
  UnconfirmedRefusalError,
} from "./errors.js";
import { ATTEMPT_TIMEOUT_MS } from "./transport.js";

const MIN_BACKOFF_MS = 20;
const MAX_BACKOFF_MS = 1000;

export interface RetryOptions {
  /** A time of `performance.now()`. */
  deadline: number;
  signal: AbortSignal;
  /** False if the caller is unaffected by whether an unanswered attempt was applied. */
  hasEffect?: boolean;
  /** Returns whether to retry a refusal of a proxy that would be final from a broker. */
  isRetriableFromProxy?: (refusal: TillerError) => boolean;
}

/**
 * Repeats `attempt` until it has a final answer, the deadline passes or the signal aborts. `attempt`
 * receives its timeout, which ends at most ATTEMPT_TIMEOUT_MS after the deadline. An attempt in
 * progress is not interrupted, since that would make its outcome unknown.
 */
export async function retryRequest<T>(
  attempt: (timeoutMs: number) => Promise<T>,
  { deadline, signal, hasEffect = true, isRetriableFromProxy }: RetryOptions,
): Promise<T> {
  if (signal.aborted) {
    throw new NotSentError("UNAVAILABLE", "the request was not sent because its sender is closed");
  }
  const timeoutMs = ATTEMPT_TIMEOUT_MS + Math.min(0, deadline - performance.now());
  if (timeoutMs <= 0) {
    throw new NotSentError("UNAVAILABLE", "the request was not sent because its timeout elapsed");
  }
  let outcomeUnknown = false;
  let wasSent = false;
  for (let backoffMs = MIN_BACKOFF_MS; ; backoffMs = Math.min(2 * backoffMs, MAX_BACKOFF_MS)) {
    try {
      return await attempt(timeoutMs);
    } catch (cause) {
      const error = toTillerError(cause);
      outcomeUnknown ||= error.code === "OUTCOME_UNKNOWN";
      wasSent ||= !(error instanceof NotSentError);
      const mayRetry =
        isRetriable(error) ||
        (error instanceof UnconfirmedRefusalError && isRetriableFromProxy?.(error.refusal));
      const remainingMs = deadline - performance.now();
      if (
        !mayRetry ||
        remainingMs <= 0 ||
        (await waitForAbort(signal, Math.min(remainingMs, (backoffMs * (1 + Math.random())) / 2)))
      ) {
        throw createFinalError(getRefusal(error), outcomeUnknown, wasSent, hasEffect);
      }
    }
  }
}

/** Returns whether `signal` aborted within `timeoutMs`. */
export function waitForAbort(signal: AbortSignal, timeoutMs: number): Promise<boolean> {
  setMaxListeners(0, signal);
  return sleep(timeoutMs, false, { signal }).catch(() => true);
}

function createFinalError(
  error: TillerError,
  outcomeUnknown: boolean,
  wasSent: boolean,
  hasEffect: boolean,
): TillerError {
  if (error.code === "OUTCOME_UNKNOWN") {
    return hasEffect ? error : new TillerError("UNAVAILABLE", error.detail);
  }
  // A shard remembers how each lease ended, so LEASE_EXPIRED covers the unanswered attempts too.
  if (!hasEffect || error.code === "LEASE_EXPIRED") {
    return error;
  }
  if (outcomeUnknown) {
    return new UnconfirmedRefusalError(error, "an attempt got no response from a broker");
  }
  // A load balancer repeats a request whose broker crashed, and returns only the second response.
  if (wasSent && error.code === "UNAVAILABLE") {
    return new UnconfirmedRefusalError(error, "no shard confirmed that the request had no effect");
  }
  return error;
}
