import { callApi, formatQueuePath } from "./api.js";
import { createElement, createNote, createSection, createTable, createToolbar } from "./dom.js";
import { formatNumber, formatSize } from "./format.js";
import { LiveView } from "./live-view.js";
import { Pager } from "./pager.js";
import { createQueueTable, createRankingAlert } from "./queue-table.js";

const PAGE_SIZE = 20;
const MAX_RANKED_COUNT = 1000;
const SEARCH_DEBOUNCE_MS = 120;
const REFRESH_INTERVAL_MS = 10_000;

/** A shard that is down must not delay the other queues for longer. */
const COUNTS_TIMEOUT_MS = 1500;

const LABEL_BY_SORT = {
  name: "All, by name",
  parked: "With parked keys, most first",
  dead_letters: "With dead letters, most first",
  depth: "With ready messages, deepest first",
  age: "With messages, oldest first",
  rate: "Used, busiest first",
};

/** The cluster searches, sorts and pages, so the browser's work does not depend on the queue count. */
export function createQueuesPage(route) {
  let search = route.get("search") ?? "";
  let sort = Object.hasOwn(LABEL_BY_SORT, route.get("sort")) ? route.get("sort") : "name";
  let debounceTimer;

  const pager = new Pager("queues", () => view.reloadContent());
  const view = new LiveView(
    async () => {
      const page = await (sort === "name"
        ? loadByName(search, pager.getCursor())
        : loadRanking(search, sort, pager.getCursor()));
      return [
        createRankingAlert(page),
        createQueueTable(page.queues, "No queue matches."),
        pager.renderControls(page),
        createNote(page.note),
      ];
    },
    { intervalMs: REFRESH_INTERVAL_MS },
  );

  function applyFilters() {
    search = searchInput.value.trim();
    sort = sortSelect.value;
    history.replaceState(null, "", `#${new URLSearchParams({ page: "queues", search, sort })}`);
    clearTimeout(debounceTimer);
    debounceTimer = setTimeout(() => pager.showFirstPage(), SEARCH_DEBOUNCE_MS);
  }

  const searchInput = createElement("input", {
    type: "search",
    value: search,
    placeholder: "Search by any part of the name",
    ariaLabel: "Search queues",
    oninput: applyFilters,
  });
  const sortSelect = createElement(
    "select",
    { ariaLabel: "Sort and filter", onchange: applyFilters },
    ...Object.entries(LABEL_BY_SORT).map(([value, label]) =>
      createElement("option", { value, selected: value === sort }, label),
    ),
  );
  return [
    createElement("h1", {}, "Queues"),
    createElement("section", {}, createToolbar(searchInput, sortSelect), view.element),
    createQuotasView().element,
  ];
}

function createQuotasView() {
  const formatUsage = (usage, limit, format) => (limit ? `${format(usage)} of ${format(limit)}` : format(usage));
  return new LiveView(
    async () => {
      // A controller of the previous release refuses the request.
      const { quotas } = await callApi("GET", "quotas").catch(() => ({ quotas: [] }));
      const table = createTable(quotas, "", {
        Prefix: (quota) => quota.prefix,
        Bytes: (quota) => formatUsage(quota.used_bytes, quota.max_bytes, formatSize),
        "Queues and topics": (quota) => formatUsage(quota.queue_count, quota.max_queues, formatNumber),
        "Sends per second": (quota) => formatUsage(quota.sends_per_s, quota.max_sends_per_s, formatNumber),
      });
      return quotas.length > 0 ? [createSection("Quotas", table)] : [];
    },
    { intervalMs: REFRESH_INTERVAL_MS },
  );
}

async function loadByName(search, after) {
  const page = await callApi("GET", "queues", { search, after, limit: PAGE_SIZE });
  const matchCount = page.match_count ?? (await callApi("GET", "queues", { search, limit: 1 })).match_count;
  const timeout = new Promise((resolve) => setTimeout(resolve, COUNTS_TIMEOUT_MS));
  const queues = await Promise.all(
    page.queues.map(
      async (queue) => (await Promise.any([callApi("GET", formatQueuePath(queue.name)), timeout])) ?? queue,
    ),
  );
  return { queues, next_after: page.next_after, note: `Matches: ${formatNumber(matchCount)}` };
}

/** The cursor of a ranking is the index of the page's first queue. */
async function loadRanking(search, sort, cursor) {
  const endIndex = Number(cursor) + PAGE_SIZE;
  const limit = Math.min(endIndex + 1, MAX_RANKED_COUNT);
  const { queues, complete } = await callApi("GET", "queue-ranking", { search, sort, limit });
  return {
    complete,
    queues: queues.slice(Number(cursor), endIndex),
    next_after: queues.length > endIndex ? String(endIndex) : null,
    note: queues.length === MAX_RANKED_COUNT ? "A sorted list ends here. Search to see other queues." : "",
  };
}
