import { callApi } from "./api.js";
import { createElement, createLink, createNote, createSection, createTable } from "./dom.js";
import { escapeLine, formatExactDuration } from "./format.js";
import { LiveView } from "./live-view.js";
import { Pager } from "./pager.js";
import { createQueueLink } from "./queue-table.js";

const PAGE_SIZE = 50;
const VIEW_OPTIONS = { intervalMs: 10_000 };

export function createTopicsPage() {
  const pager = new Pager("topics", () => view.reloadContent());
  const view = new LiveView(async () => {
    const page = await callApi("GET", "topics", { after: pager.getCursor(), limit: PAGE_SIZE });
    const table = createTable(page.topics, "There is no topic.", {
      Topic: ({ name }) => createLink(name, { page: "topic", topic: name }),
      Subscriptions: (topic) => topic.subscription_count,
      "Idempotency window": (topic) => formatExactDuration(topic.idempotency_window_ms),
    });
    return [table, pager.renderControls(page)];
  }, VIEW_OPTIONS);
  return [createElement("h1", {}, "Topics"), createElement("section", {}, view.element)];
}

export function createTopicPage(route) {
  const name = route.get("topic") ?? "";
  const view = new LiveView(async () => {
    const topic = await callApi("GET", `topics/${encodeURIComponent(name)}`);
    const hiddenCount = topic.subscription_count - topic.subscriptions.length;
    const table = createTable(topic.subscriptions, hiddenCount ? "" : "No queue subscribes, so messages are dropped.", {
      Queue: (subscription) => createQueueLink(subscription.queue),
      Filter: (subscription) => formatFilter(subscription.header_equals),
    });
    return [table, createNote(hiddenCount ? `Subscriptions of queues that you may not see: ${hiddenCount}` : "")];
  }, VIEW_OPTIONS);
  return [createElement("h1", {}, name), createSection("Subscriptions", view.element)];
}

function formatFilter(filter) {
  const conditions = Object.entries(filter).map(([header, value]) => escapeLine(`${header}=${value}`));
  return conditions.join(" and ") || "none";
}
