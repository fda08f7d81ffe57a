package dev.tiller.replication.store;

import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Finds the rate at which checkpoints, compactions, snapshots and backups can use the disk without
 * delaying the log, by multiplicative steps. A share of the log's rate remains theirs, so they
 * cannot starve. See {@code journal/background-rate.md}. Thread-safe.
 */
public final class BackgroundRate {
  private static final double MAX_LOG_DELAY_MS = 15;
  private static final double DECREASE_FACTOR = 0.6;
  private static final double INCREASE_FACTOR = 1.15;
  private static final double MIN_LOG_FRACTION = 0.25;
  private static final double MIN_BYTES_PER_S = 8 << 20;
  private static final long MAX_BYTES_PER_S = 1L << 36;

  /** The lowest rate doubles this many times between the checkpoint pressures 0 and 1. */
  private static final int PRESSURE_DOUBLING_COUNT = 6;

  /** The rate rises only up to this many times what is used, so it is known to suit the disk. */
  private static final double MAX_UNUSED_FACTOR = 2;

  private final int tickMs;
  private final AtomicLong tickBytes = new AtomicLong();
  private final AtomicBoolean hasUrgentWrites = new AtomicBoolean();
  private volatile long bytesPerS = MAX_BYTES_PER_S;

  public BackgroundRate(int tickMs) {
    this.tickMs = tickMs;
  }

  /** Returns the limit for each kind of background work. */
  public long getBytesPerS() {
    return bytesPerS;
  }

  /** Counts bytes that background work has read or written. */
  public void recordUsage(long sizeBytes) {
    tickBytes.addAndGet(sizeBytes);
  }

  /** Records that the store has taken rows that must not yield to the log. */
  public void recordUrgentWrite() {
    hasUrgentWrites.set(true);
  }

  /** Returns whether {@link #recordUrgentWrite} has been called since the previous call. */
  public boolean pollUrgentWrites() {
    return hasUrgentWrites.getAndSet(false);
  }

  /** Call it once per tick, on one thread. */
  public void updateRate(double logDelayMs, double logBytesPerS, double checkpointPressure) {
    double usedBytesPerS = 1000.0 * tickBytes.getAndSet(0) / tickMs;
    double newBytesPerS = (double) bytesPerS;
    if (logDelayMs > MAX_LOG_DELAY_MS) {
      newBytesPerS = DECREASE_FACTOR * Math.min(newBytesPerS, usedBytesPerS);
    } else if (newBytesPerS < MAX_UNUSED_FACTOR * usedBytesPerS) {
      newBytesPerS *= INCREASE_FACTOR;
    }
    double minBytesPerS =
        Math.max(MIN_BYTES_PER_S, MIN_LOG_FRACTION * logBytesPerS)
            * StrictMath.pow(2, PRESSURE_DOUBLING_COUNT * Math.max(0, checkpointPressure));
    bytesPerS = Math.min(MAX_BYTES_PER_S, (long) Math.max(minBytesPerS, newBytesPerS));
  }
}
