import { createAlert, createElement, updateChildren } from "./dom.js";

const REFRESH_INTERVAL_MS = 2000;
const LOAD_TIMEOUT_MS = 3000;

/**
 * Shows the nodes that `loadNodes` returns, and reloads them until the element leaves the page.
 * When a load fails or is overdue, the nodes of `renderUnavailable` replace the content, which may
 * no longer be true. It receives the problem's code, if there is one.
 */
export class LiveView {
  #alert = createAlert();
  #content = createElement("div", {});
  #loadNodes;
  #intervalMs;
  #renderUnavailable;
  #generation = 0;
  #timer;
  #expiryTimeMs = Date.now() + REFRESH_INTERVAL_MS + LOAD_TIMEOUT_MS;
  element = createElement("div", {}, this.#alert, this.#content);

  constructor(loadNodes, { intervalMs = REFRESH_INTERVAL_MS, renderUnavailable = () => [] } = {}) {
    this.#loadNodes = loadNodes;
    this.#intervalMs = intervalMs;
    this.#renderUnavailable = renderUnavailable;
    this.reloadContent();
  }

  /** Reloads now. The reply to an earlier load is ignored. */
  async reloadContent() {
    clearTimeout(this.#timer);
    if (!this.#alert.textContent) {
      // The expiry is a wall-clock time, since timers stop while the computer is suspended.
      this.#timer = setTimeout(
        () => this.#showFailure("No answer from the cluster. Still waiting."),
        this.#expiryTimeMs - Date.now(),
      );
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
      this.#showFailure(result.reason.message, result.reason.code);
    }
    this.#timer = setTimeout(() => this.element.isConnected && this.reloadContent(), this.#intervalMs);
  }

  #showNodes(nodes) {
    this.#alert.textContent = "";
    this.#expiryTimeMs = Date.now() + this.#intervalMs + LOAD_TIMEOUT_MS;
    updateChildren(this.#content, nodes);
  }

  #showFailure(message, code) {
    this.#alert.textContent = message;
    updateChildren(this.#content, this.#renderUnavailable(code));
  }
}
