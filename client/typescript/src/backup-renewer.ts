// Keeps leases alive while a synchronous handler blocks the event loop. See
// journal/bugs/synchronous-handlers-block-renewals.md.

import { Worker as Thread } from "node:worker_threads";
import { formatError } from "./errors.js";
import type { Transport } from "./transport.js";

/** The thread renews a lease from `delayMs` after the update on. A null `delayMs` ends that. */
export type LeaseUpdate = [handle: string, durationMs: number, delayMs: number | null];

/** Owns the thread of renewal-thread.ts, which starts with the client's first lease. */
export class BackupRenewer {
  private updates: LeaseUpdate[] = [];
  /** Null once the thread has failed or the client is closed. */
  private thread?: Thread | null;
  private isFlushScheduled = false;

  constructor(private readonly transport: Transport) {}

  addUpdate(update: LeaseUpdate): void {
    this.updates.push(update);
    if (!this.isFlushScheduled) {
      this.isFlushScheduled = true;
      setImmediate(() => {
        this.isFlushScheduled = false;
        this.flushUpdates();
      });
    }
  }

  /** Must precede each call of a handler, which may block the scheduled flush. */
  flushUpdates(): void {
    if (this.updates.length > 0) {
      if (this.thread === undefined) {
        this.startThread();
      }
      this.thread?.postMessage(this.updates);
      this.updates = [];
    }
  }

  close(): void {
    void this.thread?.terminate();
    this.thread = null;
  }

  private startThread(): void {
    try {
      this.thread = new Thread(new URL("./renewal-thread.js", import.meta.url), {
        workerData: this.transport.getArguments(),
        // Options such as --input-type and --import are meant for the application's own entry file.
        execArgv: [],
      });
      this.thread.on("error", (error) => this.reportFailure(error)).unref();
    } catch (error) {
      this.reportFailure(error);
    }
  }

  private reportFailure(error: unknown): void {
    this.thread = null;
    process.emitWarning(
      "tiller-client cannot run its renewal thread, so a handler that blocks the event loop can " +
        `lose its lease. Exclude the package from bundling. The cause is ${formatError(error)}`,
    );
  }
}
