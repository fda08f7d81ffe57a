package dev.tiller.queue.enqueue;

import dev.tiller.queue.runtime.ShardRuntime;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;

/**
 * Slows the rewriting of delayed messages and timers while a disk is full. Their old rows keep
 * their space until a compaction, which needs free space itself.
 */
final class DelayPacer {
  private static final int MAX_FULL_DISK_STEP_BYTES = 64 << 10;
  private static final long RETRY_INTERVAL_MS = 100;

  /** The size of a message's new rows apart from its ordering key and its content. */
  private static final int ROW_OVERHEAD_BYTES = 128;

  private final ShardRuntime runtime;
  private final GrowthLimiter growth;
  private final IntSet postponedQueueIds = new IntOpenHashSet(0);

  /** The monotonic time at which the shard's drain rate has paid for all rewrites. */
  private long resumeTimeMs = Long.MIN_VALUE;

  DelayPacer(ShardRuntime runtime, GrowthLimiter growth) {
    this.runtime = runtime;
    this.growth = growth;
  }

  /** Returns about the size of the rows that replace those of a message. */
  static long estimateRewriteBytes(int keyBytes, int contentBytes) {
    return ROW_OVERHEAD_BYTES + 3L * keyBytes + contentBytes;
  }

  /** Returns the size at which a step takes no further message. */
  long getMaxStepBytes() {
    return runtime.store.isDiskFull() ? MAX_FULL_DISK_STEP_BYTES : Long.MAX_VALUE;
  }

  /** Returns how long any step must wait. */
  long getStepDelayMs() {
    long nowMs = runtime.loop.getMonotonicMs();
    return runtime.store.isDiskFull() && resumeTimeMs > nowMs ? resumeTimeMs - nowMs : 0;
  }

  /** Returns how long the next move of a queue's due messages must wait. */
  long takeMoveDelayMs(int queueId) {
    return postponedQueueIds.remove(queueId) || growth.isDueAllowanceUsed(queueId)
        ? RETRY_INTERVAL_MS
        : getStepDelayMs();
  }

  /** Makes the next result of {@link #takeMoveDelayMs} for {@code queueId} positive. */
  void postponeMove(int queueId) {
    postponedQueueIds.add(queueId);
  }

  /** Returns how long the shard's drain rate takes for {@code byteCount}, or 0 without a limit. */
  long computeDrainTimeMs(long byteCount) {
    long drainBytesPerMs = runtime.store.getDrainBytesPerMs();
    return runtime.store.isDiskFull() && drainBytesPerMs > 0 ? byteCount / drainBytesPerMs : 0;
  }

  /** Charges the shard's drain rate for the rows that a step writes. */
  void recordStep(long byteCount) {
    long drainBytesPerMs = runtime.store.getDrainBytesPerMs();
    if (drainBytesPerMs > 0) {
      resumeTimeMs =
          Math.max(resumeTimeMs, runtime.loop.getMonotonicMs()) + byteCount / drainBytesPerMs;
    }
  }
}
