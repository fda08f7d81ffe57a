package dev.tiller.storage.wal;

import java.util.concurrent.locks.LockSupport;

/**
 * Sleeps on the flush thread so that the interval between flushes is proportional to the recent
 * write rate. A lightly loaded log is never delayed; a busy one trades up to 1 ms of latency for
 * fewer syncs, wake-ups and acknowledgement packets. Requires a dedicated flush thread.
 */
public final class ThroughputFlushPacer implements FlushPacer {
  private static final double MAX_INTERVAL_NANOS = 1e6;

  /** The write rate, 200 MB/s, at which the interval reaches its maximum. */
  private static final double PEAK_BYTES_PER_NANO = 0.2;

  private static final double AVERAGING_NANOS = 100e6;

  private double decayedBytes;
  private long updateNanos = System.nanoTime();
  private long flushStartNanos = updateNanos;

  @Override
  public void awaitNextFlush(long flushedBytes) {
    long nowNanos = System.nanoTime();
    long intervalNanos = updateInterval(flushedBytes, nowNanos - updateNanos);
    long delayNanos = Math.max(0, intervalNanos - (nowNanos - flushStartNanos));
    updateNanos = nowNanos;
    flushStartNanos = nowNanos + delayNanos;
    while (delayNanos > 0) {
      LockSupport.parkNanos(delayNanos);
      delayNanos = flushStartNanos - System.nanoTime();
    }
  }

  /** Adds a flush to the moving average and returns the minimum interval in nanoseconds. */
  long updateInterval(long flushedBytes, long elapsedNanos) {
    decayedBytes = decayedBytes * Math.exp(-elapsedNanos / AVERAGING_NANOS) + flushedBytes;
    double load = decayedBytes / AVERAGING_NANOS / PEAK_BYTES_PER_NANO;
    return (long) (Math.min(1, load) * MAX_INTERVAL_NANOS);
  }
}
