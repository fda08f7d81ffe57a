import { type CommitBatcher, COMMITS_PATH } from "./commits.js";
import { TillerError, toTillerError } from "./errors.js";
import type { Delivery } from "./messages.js";
import type { RequestDelegate, Transport } from "./transport.js";

/** After this time the worker receives separately, and late deliveries are released. */
const REPLY_TIMEOUT_MS = 1000;

export interface ReceiveResult {
  deliveries: Delivery[];
  /** A time before their leases started. */
  requestTime: number;
}

export const NO_DELIVERIES: ReceiveResult = { deliveries: [], requestTime: 0 };

/** A receive that shares the request of the preceding run's commit. */
export class NextReceive {
  readonly received: Promise<ReceiveResult>;
  private resolve?: (result: ReceiveResult) => void;

  constructor(
    private readonly transport: Transport,
    private readonly delegate: RequestDelegate,
    private readonly batcher: CommitBatcher,
    private readonly body: object,
    private readonly releaseDeliveries: (received: ReceiveResult) => Promise<void>,
  ) {
    this.received = new Promise((resolve) => (this.resolve = resolve));
  }

  /** Makes the first attempt of a commit, as `CommitBatcher.sendCommit` does. */
  async sendCommit(encoded: string): Promise<void> {
    const timer = setTimeout(() => this.cancel(), REPLY_TIMEOUT_MS);
    const body = `{"commits":[${encoded}],"receive":${JSON.stringify({ ...this.body, wait_ms: 0 })}}`;
    const requestTime = performance.now();
    let reply;
    try {
      reply = await this.transport.sendBatch(COMMITS_PATH, body, 1, undefined, 0, this.delegate);
    } catch (error) {
      this.cancel();
      // A broker reports an invalid commit in its result, so this concerns the receive.
      if (toTillerError(error).code === "INVALID_REQUEST") {
        return await this.batcher.sendCommit(encoded);
      }
      throw error;
    } finally {
      clearTimeout(timer);
    }
    const received = { deliveries: reply.deliveries ?? [], requestTime };
    if (this.resolve) {
      this.resolve(received);
    } else {
      await this.releaseDeliveries(received);
    }
    if (reply.results[0] instanceof TillerError) {
      throw reply.results[0];
    }
  }

  /** Makes `received` empty. */
  cancel(): void {
    this.resolve?.(NO_DELIVERIES);
    this.resolve = undefined;
  }
}
