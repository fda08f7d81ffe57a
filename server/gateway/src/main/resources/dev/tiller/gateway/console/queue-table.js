import { createAlert, createLink, createStatus, createTable } from "./dom.js";
import { formatDuration, formatNumber } from "./format.js";

export const COUNT_RENDERERS = {
  Ready: (queue) => formatNumber(queue.ready),
  Leased: (queue) => formatNumber(queue.leased),
  "Parked keys": (queue) => highlightCount(queue.parked_keys, queue.parked_keys && "error"),
  "Oldest message": (queue) => (queue.oldest_age_exact ? "" : "≤ ") + formatDuration(queue.oldest_age_ms),
  Workers: (queue) => highlightCount(queue.workers, queue.deliverable_keys && !queue.workers && "warning"),
};

export const createQueueLink = (name) => createLink(name, { page: "queue", queue: name });

export function createRankingAlert({ complete = true }) {
  return createAlert(complete ? "" : "A shard does not answer, so its queues are missing.");
}

/** A queue without counts is shown as unavailable. */
export function createQueueTable(queues, emptyText, headings = Object.keys(COUNT_RENDERERS)) {
  const columns = { Name: ({ name }) => createQueueLink(name) };
  for (const heading of headings) {
    columns[heading] = (queue) =>
      "ready" in queue ? COUNT_RENDERERS[heading](queue) : createStatus("unavailable", "warning");
  }
  return createTable(queues, emptyText, columns);
}

function highlightCount(count, severity) {
  return severity ? createStatus(formatNumber(count), severity) : formatNumber(count);
}
