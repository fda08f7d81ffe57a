// Answers "why is this key stuck?" and offers the repairs.

import { callApi, formatQueuePath } from "./api.js";
import {
  createAlert,
  createElement,
  createLink,
  createSection,
  createStatus,
  createTable,
  createToolbar,
} from "./dom.js";
import { escapeLine, escapeText, formatDuration, formatEnum, formatNumber, unescapeLine } from "./format.js";
import { LiveView } from "./live-view.js";
import { Pager, getPageState, setPageState } from "./pager.js";

const KEY_LIMIT = 50;
const SEVERITY_BY_REPAIRABLE_STATUS = { PARKED: "error", BACKOFF: "warning" };

/** Shows `selectedKey`, or a list of keys if it is empty. `repairs` has a "change" event after each repair. */
export function createKeysSection(queue, selectedKey, repairs) {
  const path = `${formatQueuePath(queue)}/keys`;
  const repairAlert = createAlert();
  const keyInput = createElement("input", {
    type: "search",
    value: escapeLine(selectedKey),
    placeholder: "Key, as it is shown",
    ariaLabel: "Key",
  });
  const pager = new Pager("keys", () => view.reloadContent());
  const stuckCheckbox = createElement("input", {
    type: "checkbox",
    checked: getPageState("stuckOnly") ?? true,
    onchange() {
      setPageState("stuckOnly", stuckCheckbox.checked);
      pager.showFirstPage();
    },
  });

  const view = new LiveView(async () => {
    const after = pager.getCursor();
    const stuck = stuckCheckbox.checked;
    const page = await callApi("GET", path, selectedKey ? { key: selectedKey } : { stuck, after, limit: KEY_LIMIT });
    const emptyText = stuck ? "No key is parked or failing." : "No key has a message that is due.";
    return [
      createTable(
        page.keys,
        after ? "No more keys." : emptyText,
        {
          Key: (key) => renderKey(queue, key),
          Status: ({ status }) => createStatus(formatEnum(status), SEVERITY_BY_REPAIRABLE_STATUS[status] ?? ""),
          Actions: (key) => (key.failed_attempts > 0 && key.status !== "LEASED" ? renderActions(key, repairHead) : ""),
          Reason: explainStatus,
          Messages: (key) => formatNumber(key.message_count),
          Age: (key) => formatDuration(key.head_age_ms),
          "Failed attempts": (key) => key.failed_attempts,
          "Last error": (key) => createElement("pre", {}, escapeText(key.last_error)),
        },
        (key) => (key.key === null ? `message ${key.head_message_id}` : `key ${key.key}`),
      ),
      pager.renderControls(page),
    ];
  });
  repairs.addEventListener("change", () => view.reloadContent());

  async function repairHead(key, action, question) {
    if (confirm(question)) {
      repairAlert.textContent = await callApi("POST", `heads/${key.head_reference}/${action}`).then(
        () => "",
        (error) => error.message,
      );
      repairs.dispatchEvent(new Event("change"));
    }
  }

  /**
   * Returns the route of a displayed key, with escapes. An application's key such as C:\temp is found too, and the ID
   * of a parked or failing message.
   */
  async function resolveText(text) {
    const hasMessages = (key) =>
      callApi("GET", path, { key }).then(
        (page) => page.keys[0].status !== "EMPTY",
        () => false,
      );
    const key = unescapeLine(text);
    if (!text || (await hasMessages(key))) {
      return { key };
    } else if (key !== text && (await hasMessages(text))) {
      return { key: text };
    }
    const message = text.replace(/^\(unkeyed\) /, "");
    return callApi("GET", `${formatQueuePath(queue)}/messages`, { message_id: message }).then(
      () => ({ message }),
      () => ({ key }),
    );
  }

  async function onsubmit(event) {
    event.preventDefault();
    location.hash = new URLSearchParams({ page: "queue", queue, ...(await resolveText(keyInput.value)) });
  }

  return createSection(
    "Keys",
    createElement(
      "form",
      { className: "toolbar", onsubmit },
      keyInput,
      createElement("button", {}, "Look up"),
      selectedKey
        ? createLink("All keys", { page: "queue", queue })
        : createElement("label", {}, stuckCheckbox, " Only parked and failing keys"),
    ),
    repairAlert,
    view.element,
  );
}

function renderKey(queue, { key, failed_attempts: failedAttempts, head_message_id: message }) {
  if (key !== null) {
    return createLink(escapeLine(key), { page: "queue", queue, key });
  }
  return failedAttempts > 0 ? createLink(`(unkeyed) ${message}`, { page: "queue", queue, message }) : "(unkeyed)";
}

function renderActions(key, repairHead) {
  const subject = `message ${key.head_message_id}${key.key === null ? "" : ` of key "${escapeLine(key.key)}"`}`;
  const retryHead = () => repairHead(key, "retry", `Deliver ${subject} again now?`);
  const discardHead = () => repairHead(key, "discard", `Permanently delete ${subject}?`);
  return createToolbar(
    createElement("button", { onclick: retryHead }, "Retry"),
    createElement("button", { onclick: discardHead, className: "error" }, "Discard"),
  );
}

function explainStatus(key) {
  switch (key.status) {
    case "EMPTY":
      return "It has no messages. An ID finds a message only while that is parked or failing.";
    case "DELAYED":
      return `It has only delayed messages. The first is due in ${formatDuration(key.remaining_ms)}.`;
    case "READY":
      return "It waits for a worker with a free slot.";
    case "LEASED":
      return (
        `Worker ${key.holder_worker_id}${key.holder_principal && ` (${key.holder_principal})`} has held it for ` +
        `${formatDuration(key.lease_age_ms)}. The lease expires in ${formatDuration(key.remaining_ms)}.`
      );
    case "BACKOFF":
      return `Its first message failed. The next attempt is in ${formatDuration(key.remaining_ms)}.`;
    case "PARKED":
      return "Its first message used all attempts, or a worker parked it. Retry or discard it.";
    case "AWAITING_OUTPUTS":
      return "The outputs of its last commit are not yet stored. Check the cluster's health.";
    case "HELD":
      return "Its first message is from a commit whose other outputs are not yet stored. Check the cluster's health.";
    default:
      return "A newer broker reported an unknown status.";
  }
}
