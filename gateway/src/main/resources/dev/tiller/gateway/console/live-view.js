import { createAlert, createElement } from "./dom.js";

const REFRESH_INTERVAL_MS = 2000;

/**
 * Shows the nodes that `loadNodes` returns, and reloads them until the element leaves the page.
 * After a failure the last content stays, below the error.
 */
export class LiveView {
  #alert = createAlert();
  #content = createElement("div", {});
  #loadNodes;
  #periodic;
  #generation = 0;
  #timer;
  element = createElement("div", {}, this.#alert, this.#content);

  constructor(loadNodes, { periodic = true } = {}) {
    this.#loadNodes = loadNodes;
    this.#periodic = periodic;
    this.reloadContent();
  }

  /** Reloads now. The reply to an earlier load is ignored. */
  async reloadContent() {
    clearTimeout(this.#timer);
    const generation = ++this.#generation;
    const [result] = await Promise.allSettled([this.#loadNodes()]);
    if (generation !== this.#generation) {
      return;
    }
    this.#alert.textContent = result.reason?.message ?? "";
    if (result.value) {
      this.#content.replaceChildren(...result.value);
    }
    if (this.#periodic) {
      this.#scheduleReload();
    }
  }

  #scheduleReload() {
    this.#timer = setTimeout(() => {
      if (this.#isInUse()) {
        this.#scheduleReload();
      } else if (this.element.isConnected) {
        this.reloadContent();
      }
    }, REFRESH_INTERVAL_MS);
  }

  /** Replacing the content would lose a text selection, the keyboard focus or a click in progress. */
  #isInUse() {
    const selection = getSelection();
    return (!selection.isCollapsed && this.#content.contains(selection.anchorNode))
      || this.#content.querySelector(":active, :focus-visible") !== null;
  }
}
