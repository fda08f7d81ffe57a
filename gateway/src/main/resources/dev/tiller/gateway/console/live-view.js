import { createAlert, createElement, createNote, updateChildren } from "./dom.js";

const REFRESH_INTERVAL_MS = 2000;
const MAX_CONTENT_AGE_MS = 5000;

/**
 * Shows the nodes that `loadNodes` returns, and reloads them until the element leaves the page.
 * When a load fails or is overdue, the nodes of `renderUnavailable` replace the content, which may
 * no longer be true. A view that is not periodic shows the time of its content instead.
 */
export class LiveView {
  #alert = createAlert();
  #content = createElement("div", {});
  #loadNodes;
  #periodic;
  #renderUnavailable;
  #generation = 0;
  #timer;
  #expiryTimeMs = Date.now() + MAX_CONTENT_AGE_MS;
  element = createElement("div", {}, this.#alert, this.#content);

  constructor(loadNodes, { periodic = true, renderUnavailable = () => [] } = {}) {
    this.#loadNodes = loadNodes;
    this.#periodic = periodic;
    this.#renderUnavailable = renderUnavailable;
    this.reloadContent();
  }

  /** Reloads now. The reply to an earlier load is ignored. */
  async reloadContent() {
    clearTimeout(this.#timer);
    if (this.#periodic && !this.#alert.textContent) {
      // The expiry is a wall-clock time, since timers stop while the computer is suspended.
      this.#timer = setTimeout(() => this.#showFailure("No answer from the cluster. Still waiting."),
        this.#expiryTimeMs - Date.now());
    }
    const generation = ++this.#generation;
    const [result] = await Promise.allSettled([this.#loadNodes()]);
    if (generation !== this.#generation) {
      return;
    }
    clearTimeout(this.#timer);
    if (result.value) {
      this.#showNodes(result.value);
    } else {
      this.#showFailure(result.reason.message);
    }
    if (this.#periodic) {
      this.#timer = setTimeout(() => this.element.isConnected && this.reloadContent(), REFRESH_INTERVAL_MS);
    }
  }

  #showNodes(nodes) {
    this.#alert.textContent = "";
    this.#expiryTimeMs = Date.now() + MAX_CONTENT_AGE_MS;
    if (this.#periodic) {
      updateChildren(this.#content, nodes);
    } else {
      this.#content.replaceChildren(...nodes, createNote(`As of ${new Date().toLocaleTimeString("en-GB")}.`));
    }
  }

  #showFailure(message) {
    this.#alert.textContent = message;
    updateChildren(this.#content, this.#renderUnavailable());
  }
}
