// The repairs of a whole queue. Each asks first, and repeats its request until the work is done.

import { callApi, callApiWithTicket, formatQueuePath } from "./api.js";
import { createAlert, createElement, createSection, createToolbar } from "./dom.js";
import { formatNumber } from "./format.js";

/** `runSteps` yields the count of each request, and calls `onCountLost` if one may be missing. */
const ACTIONS = [
  {
    label: "Retry all parked keys",
    formatQuestion: (queue) =>
      `Deliver the first message of every parked key of ${queue.name} again? It has ${formatNumber(queue.parked_keys)}.`,
    countLabel: "Keys retried",
    runSteps: retryParkedKeys,
  },
  {
    label: "Redrive dead letters",
    formatQuestion: (queue) =>
      `Move the messages of ${queue.name} back to the queues in which they failed? It has ${formatNumber(queue.ready)}.`,
    countLabel: "Messages moved",
    runSteps: redriveMessages,
  },
  {
    label: "Purge",
    className: "error",
    formatQuestion: (queue) =>
      `Permanently delete every message of ${queue.name}? ` +
      `It has ${formatNumber(queue.ready + queue.leased + queue.delayed)}. States stay.`,
    countLabel: "Messages purged",
    runSteps: purgeMessages,
  },
];

/** The section of each queue that has had an action, which goes on when the operator leaves the page. */
const sectionsByQueue = new Map();

/** `repairs` gets a "change" event after each action. */
export function createActionsSection(queue, repairs) {
  const section = sectionsByQueue.get(queue) ?? createIdleSection(queue);
  section.repairs = repairs;
  return section.element;
}

function createIdleSection(queue) {
  const section = {};
  const path = formatQueuePath(queue);
  const progress = createElement("p", { role: "status" });
  // A reload ends an action, so its notice is stored for as long as it runs.
  const noticeKey = `tiller-interruption:${queue}`;
  const alert = createAlert(sessionStorage.getItem(noticeKey) ?? "");
  sessionStorage.removeItem(noticeKey);

  async function runAction({ label, formatQuestion, countLabel, runSteps }) {
    const description = await callApi("GET", path);
    if (!confirm(formatQuestion(description))) {
      return;
    }
    sectionsByQueue.set(queue, section);
    let totalCount = 0;
    let isExact = true;
    let hasFailed = false;
    const requestConfirmation = (event) => event.preventDefault();
    addEventListener("beforeunload", requestConfirmation);
    sessionStorage.setItem(noticeKey, `"${label}" was interrupted by a reload, and may be incomplete. Start it again.`);
    progress.textContent = "Running. Keep this tab open.";
    try {
      for await (const count of runSteps(path, description, () => (isExact = false))) {
        totalCount += count;
        progress.textContent = `${countLabel} so far: ${formatNumber(totalCount)}. Keep this tab open.`;
      }
    } catch (error) {
      totalCount += error.problem?.message_count ?? error.problem?.key_count ?? 0;
      isExact &&= error.hadNoEffect === true;
      hasFailed = true;
      throw error;
    } finally {
      removeEventListener("beforeunload", requestConfirmation);
      sessionStorage.removeItem(noticeKey);
      progress.textContent = isExact
        ? `${hasFailed && totalCount === 0 ? "Nothing changed. " : ""}${countLabel}: ${formatNumber(totalCount)}.`
        : `The exact count is unknown. ${countLabel}: at least ${formatNumber(totalCount)}.`;
      section.repairs.dispatchEvent(new Event("change"));
    }
  }

  const buttons = ACTIONS.map((action) =>
    createElement(
      "button",
      {
        className: action.className ?? "",
        async onclick() {
          buttons.forEach((button) => button.toggleAttribute("disabled", true));
          alert.textContent = "";
          progress.textContent = "";
          alert.textContent = await runAction(action).then(
            () => "",
            (error) => error.message,
          );
          buttons.forEach((button) => button.toggleAttribute("disabled", false));
        },
      },
      action.label,
    ),
  );
  section.element = createSection("Actions", createToolbar(...buttons), progress, alert);
  return section;
}

async function* retryParkedKeys(path, queue, onCountLost) {
  let reply = { next_after: "" };
  let remainingCount = queue.parked_keys;
  do {
    reply = await callApi("POST", `${path}/retry`, { after: reply.next_after });
    remainingCount -= reply.key_count;
    yield reply.key_count;
  } while (reply.next_after);
  if (remainingCount > 0) {
    onCountLost();
  }
}

/** Continues past keys that cannot be moved, and reports them at the end. */
async function* redriveMessages(path) {
  // A redrive that has a cursor before its first move can repeat any request.
  let reply = await callApi("POST", `${path}/redrive`, {}, { max_messages: 0 }).catch((error) => {
    throw Object.assign(error, { hadNoEffect: true });
  });
  let skippedCount = 0;
  let firstError;
  do {
    reply = await callApi("POST", `${path}/redrive`, {}, { cursor: reply.cursor });
    yield reply.message_count;
    skippedCount += reply.skipped_count ?? 0;
    firstError ??= reply.error;
  } while (reply.cursor);
  if (skippedCount || firstError) {
    const reason = firstError ? `${firstError.code}: ${firstError.detail}` : "Their keys were leased.";
    throw Object.assign(new Error(`Messages skipped: ${formatNumber(skippedCount)}. ${reason}`), {
      hadNoEffect: true,
    });
  }
}

async function* purgeMessages(path, { id }, onCountLost) {
  let reply;
  do {
    const query = reply?.next_after ? { id, after: reply.next_after } : { id };
    reply = await callApiWithTicket("POST", `${path}/purge`, query, onCountLost);
    yield reply.message_count;
  } while (!reply.complete);
}
