import { createElement, createNote, createToolbar } from "./dom.js";

/** Returns a value of the current history entry, which survives Back and a reload. */
export const getPageState = (name) => history.state?.[name];
export const setPageState = (name, value) => history.replaceState({ ...history.state, [name]: value }, "");

/** The position in a listing that the API returns with `next_after`. */
export class Pager {
  #name;
  #cursors;
  #onChange;

  /** `name` is the plural of what is listed. */
  constructor(name, onChange) {
    this.#name = name;
    this.#cursors = getPageState(name) ?? [""];
    this.#onChange = onChange;
  }

  getCursor() {
    return this.#cursors.at(-1);
  }

  showFirstPage() {
    this.#showPage([""]);
  }

  /** A truncated page is shorter than requested, so only `next_after` tells whether more follow. */
  renderControls({ next_after: nextCursor, truncated }) {
    const cursors = this.#cursors;
    if (cursors.length === 1 && !nextCursor) {
      return createToolbar();
    }
    const createButton = (direction, disabled, target) =>
      createElement("button", { disabled, onclick: () => this.#showPage(target) }, `${direction} ${this.#name}`);
    return createToolbar(
      createButton("Previous", cursors.length === 1, cursors.slice(0, -1)),
      createButton("Next", !nextCursor, [...cursors, nextCursor]),
      createNote(`Page ${cursors.length}${truncated ? ", which ends early because of its size" : ""}`),
    );
  }

  #showPage(cursors) {
    this.#cursors = cursors;
    setPageState(this.#name, cursors);
    this.#onChange();
  }
}
