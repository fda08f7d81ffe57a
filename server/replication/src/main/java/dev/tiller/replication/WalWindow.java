package dev.tiller.replication;

import it.unimi.dsi.fastutil.longs.LongArrayFIFOQueue;

/**
 * Sizes the unflushed bytes that a broker allows by the rate at which its disk flushes them. A
 * fixed size would throttle a fast disk after a pause of milliseconds, or queue seconds at a slow
 * one. See {@code journal/steady-rate.md}.
 */
final class WalWindow {
  /** The window holds the writes of this many ticks. */
  private static final int WINDOW_TICKS = 3;

  private static final int SAMPLE_TICKS = 10;

  /**
   * The largest window is this fraction of the bytes that start a checkpoint, which follow the
   * heap.
   */
  private static final double MAX_BUFFER_FRACTION = 2.0 / 3;

  private final long maxBytes;
  private final int tickMs;

  /** The durable position at each recent tick, oldest first. */
  private final LongArrayFIFOQueue positions = new LongArrayFIFOQueue();

  private volatile long sizeBytes;
  private volatile long bytesPerS;

  WalWindow(ReplicationSettings.Checkpoints limits, int tickMs) {
    this.tickMs = tickMs;
    maxBytes = (long) (MAX_BUFFER_FRACTION * limits.bufferBytes());
  }

  /** Call it once per tick, on one thread. */
  void recordDurablePosition(long position) {
    positions.enqueue(position);
    if (positions.size() > SAMPLE_TICKS) {
      long flushedBytes = position - positions.dequeueLong();
      bytesPerS = flushedBytes * 1000 / (SAMPLE_TICKS * (long) tickMs);
      sizeBytes = Math.min(maxBytes, flushedBytes * WINDOW_TICKS / SAMPLE_TICKS);
    }
  }

  /** Returns the recent rate of flushes. Callable from any thread. */
  long getBytesPerS() {
    return bytesPerS;
  }

  /** Returns 0 until it has measured a rate. Callable from any thread. */
  long getSizeBytes() {
    return sizeBytes;
  }
}
