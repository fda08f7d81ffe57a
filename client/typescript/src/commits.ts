import { isContentRefusal, TillerError, toTillerError } from "./errors.js";
import { formatPath, type Transport } from "./transport.js";

const MAX_BATCH_COUNT = 1000;
const MAX_BATCH_BYTES = 2 << 20;
const MAX_BATCHES_IN_FLIGHT = 4;
export const COMMITS_PATH = formatPath("commits");

interface PendingCommit {
  encoded: string;
  resolve(): void;
  reject(error: unknown): void;
}

/** Sends concurrent commits in shared requests. */
export class CommitBatcher {
  private readonly waiting: PendingCommit[] = [];
  private inFlightCount = 0;

  constructor(private readonly transport: Transport) {}

  /** Makes one attempt, and rejects with a TillerError unless it succeeds. */
  sendCommit(encoded: string): Promise<void> {
    return new Promise((resolve, reject) => {
      if (this.waiting.push({ encoded, resolve, reject }) === 1) {
        setImmediate(() => this.startBatches());
      }
    });
  }

  private startBatches(): void {
    while (this.waiting.length > 0 && this.inFlightCount < MAX_BATCHES_IN_FLIGHT) {
      this.inFlightCount++;
      void this.sendBatch(this.takeBatch()).then(() => {
        this.inFlightCount--;
        this.startBatches();
      });
    }
  }

  private takeBatch(): PendingCommit[] {
    const maxCount = Math.min(this.waiting.length, MAX_BATCH_COUNT);
    let count = 0;
    for (let byteCount = 0; count < maxCount && byteCount < MAX_BATCH_BYTES; count++) {
      byteCount += this.waiting[count]!.encoded.length;
    }
    return this.waiting.splice(0, count);
  }

  private async sendBatch(batch: PendingCommit[]): Promise<void> {
    try {
      const body = `{"commits":[${batch.map((commit) => commit.encoded).join()}]}`;
      const { results } = await this.transport.sendBatch(COMMITS_PATH, body, batch.length);
      batch.forEach((commit, index) => {
        const result = results[index];
        if (result instanceof TillerError) {
          commit.reject(result);
        } else {
          commit.resolve();
        }
      });
    } catch (error) {
      const middle = batch.length >> 1;
      // A lease commits once, so the halves are safe even if the batch took effect.
      if (isContentRefusal(toTillerError(error)) && middle > 0) {
        await this.sendBatch(batch.slice(0, middle));
        await this.sendBatch(batch.slice(middle));
      } else {
        batch.forEach((commit) => commit.reject(error));
      }
    }
  }
}
