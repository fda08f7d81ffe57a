package dev.tiller.storage.wal;

import java.util.concurrent.locks.LockSupport;

/**
 * Starts flushes at least 0.2 ms apart, which saves syncs, wake-ups and acknowledgement packets. A
 * flush after a pause does not wait. Requires a dedicated flush thread.
 */
public final class IntervalFlushPacer implements FlushPacer {
  private static final long INTERVAL_NANOS = 200_000;

  private long nextStartNanos = System.nanoTime();

  @Override
  public void awaitNextFlush() {
    long nowNanos = System.nanoTime();
    while (nextStartNanos - nowNanos > 0) {
      LockSupport.parkNanos(nextStartNanos - nowNanos);
      nowNanos = System.nanoTime();
    }
    nextStartNanos = nowNanos + INTERVAL_NANOS;
  }
}
