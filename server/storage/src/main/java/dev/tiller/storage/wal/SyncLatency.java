package dev.tiller.storage.wal;

/**
 * Estimates the part of a flush's duration that does not depend on its size. Every flush is an
 * upper bound. A lower bound is what all flushes of a second took beyond their bytes at the lowest
 * rate of a disk. The estimate moves only when a bound excludes it, so long flushes of a saturated
 * disk do not raise it. One thread records at a time; any may read.
 */
final class SyncLatency {
  private static final long WINDOW_NANOS = 1_000_000_000;
  private static final int MIN_WINDOW_FLUSH_COUNT = 8;

  private final double minBytesPerNano;
  private volatile long latencyNanos;
  private long windowNanos;
  private int flushCount;
  private long lowerBoundNanos = Long.MAX_VALUE;

  SyncLatency(long minBytesPerS) {
    minBytesPerNano = minBytesPerS / 1e9;
  }

  void recordFlush(long sizeBytes, long durationNanos) {
    lowerBoundNanos =
        Math.min(lowerBoundNanos, durationNanos - (long) (sizeBytes / minBytesPerNano));
    windowNanos += durationNanos;
    long newLatencyNanos = Math.min(latencyNanos, durationNanos);
    if (++flushCount >= MIN_WINDOW_FLUSH_COUNT && windowNanos >= WINDOW_NANOS) {
      newLatencyNanos = Math.max(newLatencyNanos, lowerBoundNanos);
      lowerBoundNanos = Long.MAX_VALUE;
      windowNanos = 0;
      flushCount = 0;
    }
    latencyNanos = newLatencyNanos;
  }

  long getLatencyNanos() {
    return latencyNanos;
  }
}
