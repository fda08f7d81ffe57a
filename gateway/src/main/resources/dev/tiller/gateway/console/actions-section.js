// The repairs of a whole queue. Each asks first, and repeats its request until the work is done.

import { callApi, callApiWithTicket, formatQueuePath } from "./api.js";
import { createAlert, createElement, createSection, createToolbar } from "./dom.js";
import { formatNumber } from "./format.js";

/** `runSteps` yields the count of each request. */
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

/** `repairs` gets a "change" event after each action. */
export function createActionsSection(queue, repairs) {
  const path = formatQueuePath(queue);
  const progress = createElement("p", { role: "status" });
  const alert = createAlert();

  async function runAction({ formatQuestion, countLabel, runSteps }) {
    const description = await callApi("GET", path);
    if (!confirm(formatQuestion(description))) {
      return;
    }
    let totalCount = 0;
    progress.textContent = "Running. Keep this tab open.";
    try {
      for await (const count of runSteps(path, description.id)) {
        totalCount += count;
        progress.textContent = `${countLabel} so far: ${formatNumber(totalCount)}. Keep this tab open.`;
      }
    } finally {
      progress.textContent = `${countLabel}: ${formatNumber(totalCount)}.`;
      repairs.dispatchEvent(new Event("change"));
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
  return createSection("Actions", createToolbar(...buttons), progress, alert);
}

async function* retryParkedKeys(path) {
  let reply = { next_after: "" };
  do {
    reply = await callApi("POST", `${path}/retry`, { after: reply.next_after });
    yield reply.key_count;
  } while (reply.next_after);
}

/** Continues past keys that cannot be moved, and reports them at the end. */
async function* redriveMessages(path) {
  // A redrive that has a cursor before its first move can repeat any request.
  let reply = await callApi("POST", `${path}/redrive`, {}, { max_messages: 0 });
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
    throw new Error(`Messages skipped: ${formatNumber(skippedCount)}. ${reason}`);
  }
}

async function* purgeMessages(path, id) {
  let reply;
  do {
    reply = await callApiWithTicket("POST", `${path}/purge`, { id });
    yield reply.message_count;
  } while (!reply.complete);
}
