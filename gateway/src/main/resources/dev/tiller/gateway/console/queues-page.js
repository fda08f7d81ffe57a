import { callApi, formatQueuePath } from "./api.js";
import { createElement, createLink, createNote, createStatus, createTable } from "./dom.js";
import { formatDuration, formatNumber } from "./format.js";
import { LiveView } from "./live-view.js";

const PAGE_SIZE = 20;
const SEARCH_DEBOUNCE_MS = 120;

const COUNT_COLUMNS = {
  "Ready": (counts) => formatNumber(counts.ready),
  "Leased": (counts) => formatNumber(counts.leased),
  "Parked keys": (counts) => (counts.parked_keys ? createStatus(formatNumber(counts.parked_keys), "error") : "0"),
  "Oldest message": (counts) => formatDuration(counts.oldest_age_ms),
  "Workers": (counts) => formatNumber(counts.workers),
};

/** The controller searches and pages, so the browser's work does not depend on the queue count. */
export function createQueuesPage(route) {
  let search = route.get("search") ?? "";
  let pageCursors = [""];
  let matchCount = 0;
  let debounceTimer;

  function showPage(cursors) {
    pageCursors = cursors;
    view.reloadContent();
  }

  const view = new LiveView(async () => {
    const page = await callApi("GET", "queues", { search, after: pageCursors.at(-1), limit: PAGE_SIZE });
    matchCount = page.match_count ?? matchCount;
    const createButton = (label, disabled, cursors) =>
      createElement("button", { disabled, onclick: () => showPage(cursors) }, label);
    return [
      renderQueues(page.queues),
      createElement("div", { className: "toolbar" },
        createButton("Previous", pageCursors.length === 1, pageCursors.slice(0, -1)),
        createButton("Next", !page.next_after, [...pageCursors, page.next_after]),
        createButton("Refresh", false, pageCursors),
        createNote(`Matches: ${formatNumber(matchCount)}`)),
    ];
  }, { periodic: false });

  const searchInput = createElement("input", {
    type: "search",
    value: search,
    placeholder: "Search by any part of the name",
    ariaLabel: "Search queues",
    oninput() {
      search = searchInput.value.trim();
      history.replaceState(null, "", `#${new URLSearchParams({ page: "queues", search })}`);
      clearTimeout(debounceTimer);
      debounceTimer = setTimeout(() => showPage([""]), SEARCH_DEBOUNCE_MS);
    },
  });
  return [
    createElement("h1", {}, "Queues"),
    createElement("section", {}, createElement("div", { className: "toolbar" }, searchInput), view.element),
  ];
}

/** Shows the names at once and each queue's counts when they arrive, since its shard may be down. */
function renderQueues(queues) {
  const rows = queues.map(({ name }) => ({ name, counts: callApi("GET", formatQueuePath(name)) }));
  const columns = { Name: ({ name }) => createLink(name, { page: "queue", queue: name }) };
  for (const [heading, renderCount] of Object.entries(COUNT_COLUMNS)) {
    columns[heading] = ({ counts }) => {
      const cell = createElement("span", {}, "…");
      counts.then(renderCount, () => createStatus("unavailable", "warning")).then((node) => cell.replaceChildren(node));
      return cell;
    };
  }
  return createTable(rows, "No queue matches.", columns);
}
