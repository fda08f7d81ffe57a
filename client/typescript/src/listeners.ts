import { formatError, TillerError } from "./errors.js";
import type { Message } from "./messages.js";

export interface Listeners {
  /** Receives each handled message with its commit's error, or with null. */
  onCommit?: (message: Message, error: TillerError | null) => unknown;
  /** Receives the errors of handlers, commits and receives, instead of `console.warn`. */
  onError?: (error: unknown, message: Message | null) => unknown;
}

/** Calls the application's listeners, whose failures must not stop the worker. */
export class Reporter {
  constructor(
    private readonly queue: string,
    private readonly listeners: Listeners,
  ) {}

  reportCommit(message: Message, error: TillerError | null): void {
    if (this.listeners.onCommit) {
      void this.callListener("onCommit", () => this.listeners.onCommit?.(message, error));
    }
  }

  reportError(error: unknown, message: Message | null): void {
    if (this.listeners.onError) {
      void this.callListener("onError", () => this.listeners.onError?.(error, message));
    } else {
      this.logFailure(message ? `Message ${message.messageId}` : "The worker", error);
    }
  }

  private async callListener(name: string, call: () => unknown): Promise<void> {
    try {
      await call();
    } catch (error) {
      this.logFailure(name, error);
    }
  }

  private logFailure(subject: string, error: unknown): void {
    try {
      const cause = error instanceof TillerError ? error.message : error;
      console.warn("tiller: %s of %j failed: %O", subject, this.queue, cause);
    } catch {
      // Inspecting the error ran the application's code, which threw.
      console.warn("tiller: %s of %j failed: %s", subject, this.queue, formatError(error));
    }
  }
}
