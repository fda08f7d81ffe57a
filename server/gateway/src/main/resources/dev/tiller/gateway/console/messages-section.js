// Shows a queue's messages without leasing them.

import { callApi, formatQueuePath } from "./api.js";
import { createElement, createNote, createSection, createTable, createToolbar } from "./dom.js";
import { escapeLine, formatBody } from "./format.js";
import { LiveView } from "./live-view.js";
import { Pager, getPageState, setPageState } from "./pager.js";

const PAGE_SIZE = 20;
const PREVIEW_LENGTH = 2000;

/** A page may have megabytes. */
const REFRESH_INTERVAL_MS = 5000;

/** Shows the messages of `key`, or of all keys if it is empty. `repairs` has a "change" event after each repair. */
export function createMessagesSection(queue, key, repairs) {
  const output = createElement("div", {});
  const expandedIds = new Set();
  let view;
  const reloadMessages = () => view?.reloadContent();
  const pager = new Pager("messages", reloadMessages);
  repairs.addEventListener("change", reloadMessages);

  async function loadMessages() {
    const after = pager.getCursor();
    const page = await callApi("GET", `${formatQueuePath(queue)}/messages`, {
      ...(key && { key }),
      after,
      limit: PAGE_SIZE,
    });
    return [
      createTable(page.messages, after ? "No more messages." : "No messages.", {
        "Message ID": (message) => message.message_id,
        Key: (message) => escapeLine(message.key ?? "–"),
        Stored: (message) => message.stored_at,
        Headers: (message) =>
          createElement(
            "pre",
            {},
            Object.entries(message.headers)
              .map((header) => header.map(escapeLine).join(": "))
              .join("\n"),
          ),
        Body: renderBody,
      }),
      pager.renderControls(page),
    ];
  }

  function renderBody(message) {
    const text = formatBody(message);
    if (text.length <= PREVIEW_LENGTH || expandedIds.has(message.message_id)) {
      return createElement("pre", { className: "whole" }, text);
    }
    function onclick() {
      expandedIds.add(message.message_id);
      reloadMessages();
    }
    return createElement(
      "div",
      {},
      createElement("pre", {}, `${text.slice(0, PREVIEW_LENGTH)}…`),
      createElement("button", { onclick }, "Show the whole body"),
    );
  }

  function showMessages() {
    setPageState("peeking", true);
    view = new LiveView(loadMessages, { intervalMs: REFRESH_INTERVAL_MS });
    output.replaceChildren(view.element);
  }

  if (key || getPageState("peeking")) {
    showMessages();
  }
  return createSection(
    "Messages",
    createToolbar(
      createElement("button", { onclick: () => (view ? reloadMessages() : showMessages()) }, "Peek"),
      createNote(`Reads the messages${key ? " of this key" : ""} without leasing them.`),
    ),
    output,
  );
}
