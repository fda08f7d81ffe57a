import { createActionsSection } from "./actions-section.js";
import { callApi, formatQueuePath } from "./api.js";
import { TimeChart } from "./chart.js";
import { createElement, createFigures, createSection, createTable, updateChildren } from "./dom.js";
import { escapeText, formatDuration, formatExactDuration, formatNumber } from "./format.js";
import { createKeysSection } from "./keys-section.js";
import { LiveView } from "./live-view.js";
import { createMessagesSection } from "./messages-section.js";
import { COUNT_RENDERERS, createQueueLink } from "./queue-table.js";
import { RateTracker } from "./rates.js";

const WORKERS_INTERVAL_MS = 5000;

export function createQueuePage(route) {
  const name = route.get("queue");
  const key = route.get("key") ?? "";
  const messageId = route.get("message") ?? "";
  const chart = new TimeChart(["Stored", "Committed", "Failed attempts"]);
  const repairs = new EventTarget();
  const tracker = new RateTracker();
  const settings = createElement("div", {});
  const countsView = new LiveView(
    async () => {
      const queue = await callApi("GET", formatQueuePath(name));
      const counters = {
        stored: queue.stored_total,
        committed: queue.committed_total,
        failed: queue.failed_attempt_total,
      };
      const rates = tracker.computeRates([[name, counters]]);
      chart.addSample(Object.keys(counters).map((counter) => rates[counter] ?? null));
      updateChildren(settings, [renderSettings(queue)]);
      return [renderCounts(queue)];
    },
    {
      renderUnavailable() {
        chart.addGap();
        settings.replaceChildren();
        return [];
      },
    },
  );
  const contentSections = [
    createKeysSection(name, key, repairs),
    createMessagesSection(name, { key, messageId }, repairs),
  ];
  return [
    createElement("h1", {}, name),
    createSection("Counts", countsView.element),
    createSection("Messages per second", chart.element),
    createActionsSection(name, repairs),
    ...(messageId ? contentSections.reverse() : contentSections),
    createSection("Settings", settings),
    createWorkersSection(name),
  ];
}

function renderCounts(queue) {
  return createFigures({
    ...Object.fromEntries(Object.entries(COUNT_RENDERERS).map(([label, renderCount]) => [label, renderCount(queue)])),
    "Deliverable keys": (queue.deliverable_keys_exact ? "" : "≈ ") + formatNumber(queue.deliverable_keys),
    Delayed: formatNumber(queue.delayed),
    "Outbox lag": formatDuration(queue.outbox_lag_ms),
    Committed: formatNumber(queue.committed_total),
    Expired: formatNumber(queue.expired_total),
  });
}

function renderSettings(queue) {
  return createTable([queue], "", {
    Lease: () => formatExactDuration(queue.lease_ms),
    "Maximum attempts": () => queue.max_attempts,
    "Retry backoff": () =>
      `${formatExactDuration(queue.retry_backoff_ms)} to ${formatExactDuration(queue.max_retry_backoff_ms)}`,
    "Maximum depth": () => (queue.max_depth ? formatNumber(queue.max_depth) : "unlimited"),
    "Dead-letter queue": () => (queue.dead_letter_queue ? createQueueLink(queue.dead_letter_queue) : "none"),
    "State TTL": () => (queue.state_ttl_ms ? formatExactDuration(queue.state_ttl_ms) : "unlimited"),
    "Message TTL": () => (queue.message_ttl_ms ? formatExactDuration(queue.message_ttl_ms) : "unlimited"),
    "Deliveries per second": () =>
      queue.max_deliveries_per_s ? formatNumber(queue.max_deliveries_per_s) : "unlimited",
    "Idempotency window": () => formatExactDuration(queue.idempotency_window_ms),
    "Deletion protection": () => (queue.deletion_protection ? "on" : "off"),
    Shards: () => queue.shard_count,
  });
}

function createWorkersSection(queue) {
  const view = new LiveView(
    async () => {
      const { workers } = await callApi("GET", `${formatQueuePath(queue)}/workers`);
      return [
        createTable(workers, "No worker is connected.", {
          Host: (worker) => escapeText(worker.host),
          Principal: (worker) => worker.principal || "–",
          Mode: (worker) => (worker.polling ? "Polling" : "Subscribed"),
          Count: (worker) => formatNumber(worker.count),
          "Last receive": (worker) =>
            worker.since_last_receive_ms ? `${formatDuration(worker.since_last_receive_ms)} ago` : "now",
        }),
      ];
    },
    { intervalMs: WORKERS_INTERVAL_MS },
  );
  return createSection("Workers", view.element);
}
