import { callApi, formatQueuePath } from "./api.js";
import { TimeChart } from "./chart.js";
import { createElement, createFigures, createSection, createStatus, createTable, updateChildren } from "./dom.js";
import { formatDuration, formatNumber } from "./format.js";
import { createKeysSection } from "./keys-section.js";
import { LiveView } from "./live-view.js";
import { RateTracker } from "./rates.js";

const PEEK_LIMIT = 20;
const MAX_BODY_LENGTH = 4096;

export function createQueuePage(route) {
  const name = route.get("queue");
  const key = route.get("key") ?? "";
  const chart = new TimeChart(["Stored", "Committed", "Failed attempts"]);
  const tracker = new RateTracker();
  const settings = createElement("div", {});
  const countsView = new LiveView(async () => {
    const queue = await callApi("GET", formatQueuePath(name));
    const counters = { stored: queue.stored_total, committed: queue.committed_total, failed: queue.failed_attempt_total };
    const rates = tracker.computeRates([[name, counters]]);
    chart.addSample(Object.keys(counters).map((counter) => rates[counter] ?? null));
    updateChildren(settings, [renderSettings(queue)]);
    return [renderCounts(queue)];
  }, {
    renderUnavailable() {
      chart.addGap();
      settings.replaceChildren();
      return [];
    },
  });
  return [
    createElement("h1", {}, name),
    createSection("Counts", countsView.element),
    createSection("Messages per second", chart.element),
    createKeysSection(name, key),
    createPeekSection(name, key),
    createSection("Settings", settings),
  ];
}

function renderCounts(queue) {
  return createFigures({
    "Ready": formatNumber(queue.ready),
    "Leased": formatNumber(queue.leased),
    "Delayed": formatNumber(queue.delayed),
    "Parked keys": createStatus(formatNumber(queue.parked_keys), queue.parked_keys ? "error" : ""),
    "Oldest message": formatDuration(queue.oldest_age_ms),
    "Workers": createStatus(formatNumber(queue.workers), queue.ready && !queue.workers ? "warning" : ""),
    "Outbox lag": formatDuration(queue.outbox_lag_ms),
    "Committed": formatNumber(queue.committed_total),
  });
}

function renderSettings(queue) {
  return createTable([queue], "", {
    "Lease": () => formatDuration(queue.lease_ms),
    "Maximum attempts": () => queue.max_attempts,
    "Retry backoff": () => `${formatDuration(queue.retry_backoff_ms)} to ${formatDuration(queue.max_retry_backoff_ms)}`,
    "Maximum depth": () => (queue.max_depth ? formatNumber(queue.max_depth) : "unlimited"),
    "Dead-letter queue": () => queue.dead_letter_queue ?? "none",
    "Shards": () => queue.shard_count,
  });
}

function createPeekSection(queue, key) {
  const output = createElement("div", {});
  async function loadMessages() {
    const query = key ? { key, limit: PEEK_LIMIT } : { limit: PEEK_LIMIT };
    const { messages } = await callApi("GET", `${formatQueuePath(queue)}/messages`, query);
    return [createTable(messages, "No messages.", {
      "Message ID": (message) => message.message_id,
      "Key": (message) => message.key ?? "–",
      "Stored": (message) => message.stored_at,
      "Headers": (message) =>
        createElement("pre", {}, Object.entries(message.headers).map((header) => header.join(": ")).join("\n")),
      "Body": (message) => createElement("pre", {}, formatBody(message)),
    })];
  }
  const onclick = () => output.replaceChildren(new LiveView(loadMessages, { periodic: false }).element);
  return createSection("Messages",
    createElement("div", { className: "toolbar" },
      createElement("button", { onclick }, "Peek"),
      createElement("span", { className: "muted" },
        `Reads up to ${PEEK_LIMIT} messages${key ? " of this key" : ""} without leasing them.`)),
    output);
}

function formatBody(message) {
  const text = message.body ?? `base64:${message.body_base64}`;
  return text.length > MAX_BODY_LENGTH
    ? `${text.slice(0, MAX_BODY_LENGTH)}… (${formatNumber(text.length)} characters)`
    : text;
}
