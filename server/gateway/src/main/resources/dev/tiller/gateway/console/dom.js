// Builds elements. Strings become text nodes, so users' content is never parsed as HTML.

export function createElement(tag, properties, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children);
  return element;
}

/**
 * Makes the children of `parent` equal to `nodes`. It keeps each node that has not changed, and
 * with it a text selection, the keyboard focus or a click in progress.
 */
export function updateChildren(parent, nodes) {
  const focusedElement = document.activeElement;
  mergeChildren(parent, nodes);
  // An element loses the focus when its row moves. One that was removed ignores the call.
  if (document.activeElement !== focusedElement) {
    focusedElement.focus({ preventScroll: true });
  }
}

/** Pairs table rows by their `data-identity`, so that no control passes to another item, and other nodes by index. */
function mergeChildren(parent, nodes) {
  const getIdentity = (node, index) => node.dataset?.identity ?? index;
  const children = [...parent.childNodes];
  const childrenByIdentity = new Map(children.map((child, index) => [getIdentity(child, index), child]));
  const mergedNodes = nodes.map((node, index) => {
    const child = childrenByIdentity.get(getIdentity(node, index));
    childrenByIdentity.delete(getIdentity(node, index));
    if (!child?.cloneNode().isEqualNode(node.cloneNode())) {
      return node;
    }
    child.onclick = node.onclick;
    mergeChildren(child, [...node.childNodes]);
    return child;
  });
  children.filter((child) => !mergedNodes.includes(child)).forEach((child) => child.remove());
  mergedNodes.forEach((node, index) => {
    if (parent.childNodes[index] !== node) {
      parent.insertBefore(node, parent.childNodes[index] ?? null);
    }
  });
}

export const createNote = (text) => createElement("p", { className: "muted" }, text);
export const createAlert = (text = "") => createElement("p", { className: "error", role: "alert" }, text);
export const createStatus = (text, severity) => createElement("span", { className: `status ${severity}` }, text);
export const createToolbar = (...children) => createElement("div", { className: "toolbar" }, ...children);
export const createLink = (text, route) => createElement("a", { href: `#${new URLSearchParams(route)}` }, text);

export function createSection(title, ...children) {
  return createElement("section", { ariaLabel: title }, createElement("h2", {}, title), ...children);
}

export function createFigures(valueByLabel) {
  const figures = Object.entries(valueByLabel).map(([label, value]) =>
    createElement("div", {}, createElement("dt", {}, label), createElement("dd", {}, value)),
  );
  return createElement("dl", {}, ...figures);
}

/**
 * `columns` maps each heading to a function from an item to the content of its cell. `getIdentity` is for items that
 * the text of the first cell does not identify.
 */
export function createTable(items, emptyText, columns, getIdentity = undefined) {
  if (items.length === 0) {
    return createNote(emptyText);
  }
  const headings = Object.keys(columns).map((heading) => createElement("th", {}, heading));
  const rows = items.map((item) => {
    const cells = Object.entries(columns).map(([heading, renderCell]) => createCell(heading, renderCell(item)));
    const row = createElement("tr", {}, ...cells);
    row.dataset.identity = getIdentity?.(item) ?? cells[0].textContent;
    return row;
  });
  return createElement(
    "table",
    { className: "data" },
    createElement("thead", {}, createElement("tr", {}, ...headings)),
    createElement("tbody", {}, ...rows),
  );
}

/** A narrow screen shows `heading` beside the content. */
function createCell(heading, content) {
  const cell = createElement("td", {}, content);
  cell.dataset.heading = heading;
  return cell;
}
