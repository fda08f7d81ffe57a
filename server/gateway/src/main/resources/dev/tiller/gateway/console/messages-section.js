// Shows a queue's messages without leasing them.

import { callApi, formatQueuePath } from "./api.js";
import { createElement, createLink, createNote, createSection, createTable, createToolbar } from "./dom.js";
import { escapeLine, formatBody } from "./format.js";
import { LiveView } from "./live-view.js";
import { Pager, getPageState, setPageState } from "./pager.js";

const PAGE_SIZE = 20;
const PREVIEW_LENGTH = 2000;

/** A page may have megabytes. */
const REFRESH_INTERVAL_MS = 5000;

/** Each load of one message searches the queue's stuck keys. */
const SELECTION_INTERVAL_MS = 30_000;

/**
 * Shows the stuck message `messageId`, or else the messages of `key`, or of all keys if both are empty. `repairs` has
 * a "change" event after each repair.
 */
export function createMessagesSection(queue, { key, messageId }, repairs) {
  const output = createElement("div", {});
  const expandedIds = new Set();
  let view;
  const reloadMessages = () => view?.reloadContent();
  const pager = new Pager("messages", reloadMessages);
  repairs.addEventListener("change", reloadMessages);

  async function loadMessages() {
    const after = pager.getCursor();
    const query = messageId ? { message_id: messageId } : { ...(key && { key }), after, limit: PAGE_SIZE };
    const page = await callApi("GET", `${formatQueuePath(queue)}/messages`, query).catch((error) => {
      if (!messageId || error.code !== "NOT_FOUND") {
        throw error;
      }
      return null;
    });
    if (!page) {
      return [createNote(`Message ${messageId} is no longer parked or failing.`)];
    }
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
    const { text, hasEscapes } = formatBody(message);
    const note = createNote(hasEscapes ? "Shown with escapes" : "");
    if (text.length <= PREVIEW_LENGTH || expandedIds.has(message.message_id)) {
      return createElement("div", {}, createElement("pre", { className: "whole" }, text), note);
    }
    function onclick() {
      expandedIds.add(message.message_id);
      reloadMessages();
    }
    return createElement(
      "div",
      {},
      createElement("pre", {}, `${text.slice(0, PREVIEW_LENGTH)}…`),
      note,
      createElement("button", { onclick }, "Show the whole body"),
    );
  }

  function showMessages() {
    setPageState("peeking", true);
    view = new LiveView(loadMessages, { intervalMs: messageId ? SELECTION_INTERVAL_MS : REFRESH_INTERVAL_MS });
    output.replaceChildren(view.element);
  }

  if (key || messageId || getPageState("peeking")) {
    showMessages();
  }
  return createSection(
    "Messages",
    createToolbar(
      createElement("button", { onclick: () => (view ? reloadMessages() : showMessages()) }, "Peek"),
      messageId
        ? createLink("All messages", { page: "queue", queue })
        : createNote(`Reads the messages${key ? " of this key" : ""} without leasing them.`),
    ),
    output,
  );
}
