/** A client, producer or worker. `await using` closes it. */
export abstract class Closeable {
  /** Finishes the pending work, and fails what remains after `timeoutMs`. */
  close(timeoutMs = 30_000): Promise<void> {
    return this.finishWork(timeoutMs);
  }

  [Symbol.asyncDispose](): Promise<void> {
    return this.close();
  }

  protected abstract finishWork(timeoutMs: number): Promise<void>;
}
