// Keeps leases alive while a synchronous handler blocks the event loop. See
// journal/bugs/synchronous-handlers-block-renewals.md.

import { Worker as Thread } from "node:worker_threads";
import { formatError, NotSentError, TillerError } from "./errors.js";
import type { DelegatedRequest, RequestDelegate, Response, Transport } from "./transport.js";

/** The thread renews a lease from `delayMs` after the update on. A null `delayMs` ends that. */
export type LeaseUpdate = [handle: string, durationMs: number, delayMs: number | null];

/** `readIds` names the responses whose leases the main thread has taken over. */
export type ThreadCommand =
  { id: number; request: DelegatedRequest } | { updates: LeaseUpdate[]; readIds: number[] };

export type ThreadReply = { id: number } & (
  { response: Response | null } | { wasSent: boolean; detail: string }
);

/**
 * Owns the thread of renewal-thread.ts, which starts with the client's first receive. That thread
 * also sends the receives, so it knows the leases of a response that the main thread cannot read.
 */
export class BackupRenewer implements RequestDelegate {
  private updates: LeaseUpdate[] = [];
  private readIds: number[] = [];
  private readonly replyListeners = new Map<number, (reply: ThreadReply) => void>();
  private nextRequestId = 0;
  /** Null once the thread has failed or the client is closed. */
  private thread?: Thread | null;
  private isFlushScheduled = false;

  constructor(private readonly transport: Transport) {}

  addUpdate(update: LeaseUpdate): void {
    this.updates.push(update);
    this.scheduleFlush();
  }

  /** Must precede each call of a handler, which may block the scheduled flush. */
  flushUpdates(): void {
    if (this.updates.length > 0 || this.readIds.length > 0) {
      const command: ThreadCommand = { updates: this.updates, readIds: this.readIds };
      this.thread?.postMessage(command);
      this.updates = [];
      this.readIds = [];
    }
  }

  async sendRequest(request: DelegatedRequest): Promise<Response | null> {
    if (this.thread === undefined) {
      this.startThread();
    }
    if (!this.thread) {
      return null;
    }
    const id = this.nextRequestId++;
    this.thread.postMessage({ id, request } satisfies ThreadCommand);
    const reply = await new Promise<ThreadReply>((resolve) => this.replyListeners.set(id, resolve));
    if ("response" in reply) {
      return reply.response;
    }
    throw reply.wasSent
      ? new TillerError("OUTCOME_UNKNOWN", reply.detail)
      : new NotSentError("UNAVAILABLE", reply.detail);
  }

  close(): void {
    void this.thread?.terminate();
    this.dropThread();
  }

  private scheduleFlush(): void {
    if (!this.isFlushScheduled) {
      this.isFlushScheduled = true;
      setImmediate(() => {
        this.isFlushScheduled = false;
        this.flushUpdates();
      });
    }
  }

  private onReply(reply: ThreadReply): void {
    this.replyListeners.get(reply.id)?.(reply);
    this.replyListeners.delete(reply.id);
    this.readIds.push(reply.id);
    this.scheduleFlush();
  }

  private dropThread(): void {
    this.thread = null;
    for (const id of [...this.replyListeners.keys()]) {
      this.onReply({ id, wasSent: true, detail: "the renewal thread ended before the response" });
    }
  }

  private startThread(): void {
    try {
      this.thread = new Thread(new URL("./renewal-thread.js", import.meta.url), {
        workerData: this.transport.getArguments(),
        // Options such as --input-type and --import are meant for the application's own entry file.
        execArgv: [],
      });
      this.thread
        .on("message", (reply: ThreadReply) => this.onReply(reply))
        .on("error", (error) => this.reportFailure(error))
        .on("exit", () => this.dropThread())
        .unref();
    } catch (error) {
      this.reportFailure(error);
    }
  }

  private reportFailure(error: unknown): void {
    this.dropThread();
    process.emitWarning(
      "tiller-client cannot run its renewal thread, so a handler that blocks the event loop can " +
        `lose its lease. Exclude the package from bundling. The cause is ${formatError(error)}`,
    );
  }
}
