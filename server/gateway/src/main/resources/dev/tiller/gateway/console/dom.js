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
  const children = [...parent.childNodes];
  children.slice(nodes.length).forEach((child) => child.remove());
  nodes.forEach((node, index) => {
    const child = children[index];
    if (!child) {
      parent.append(node);
    } else if (child.cloneNode().isEqualNode(node.cloneNode())) {
      child.onclick = node.onclick;
      updateChildren(child, [...node.childNodes]);
    } else {
      child.replaceWith(node);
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

/** `columns` maps each heading to a function from an item to the content of its cell. */
export function createTable(items, emptyText, columns) {
  if (items.length === 0) {
    return createNote(emptyText);
  }
  const headings = Object.keys(columns).map((heading) => createElement("th", {}, heading));
  const rows = items.map((item) =>
    createElement(
      "tr",
      {},
      ...Object.entries(columns).map(([heading, renderCell]) => createCell(heading, renderCell(item))),
    ),
  );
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
