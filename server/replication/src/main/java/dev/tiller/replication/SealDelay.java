package dev.tiller.replication;

import dev.tiller.shard.RowStore.ReadCallback;
import dev.tiller.transport.EventLoop;

/**
 * Keeps a batch open until its first awaited read has finished. A read from the page cache is much
 * faster than a flush, so the writes that depend on it then need no entry and flush of their own.
 * Reads of one loop iteration finish together. Owned by the shard's loop.
 */
final class SealDelay {
  private static final long MAX_DELAY_MS = 1;

  private final EventLoop loop;
  private final Runnable onDelayEnded;
  private long delayedBatch;
  private boolean hasEnded;

  SealDelay(EventLoop loop, Runnable onDelayEnded) {
    this.loop = loop;
    this.onDelayEnded = onDelayEnded;
  }

  /** Delays {@code batch} unless that was done before, and returns the callback for the read. */
  ReadCallback delayBatch(long batch, ReadCallback callback) {
    if (batch == delayedBatch) {
      return callback;
    }
    delayedBatch = batch;
    hasEnded = false;
    EventLoop.Timer timeout = loop.schedule(MAX_DELAY_MS, () -> endDelay(batch));
    return value -> {
      timeout.cancel();
      callback.onRead(value);
      endDelay(batch);
    };
  }

  boolean isDelayed(long batch) {
    return batch == delayedBatch && !hasEnded;
  }

  private void endDelay(long batch) {
    if (isDelayed(batch)) {
      hasEnded = true;
      onDelayEnded.run();
    }
  }
}
