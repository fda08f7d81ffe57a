package dev.tiller.benchmarks.kafka;

import java.util.concurrent.TimeUnit;

/** Keeps one worker a fixed time behind the schedule of the sends. Thread-safe. */
final class WorkerLag {
  private final long lagNanos;
  private final double trafficShare;
  private long startTime;
  private long endTime;

  /** 0 during the warm-up, which has no lag. */
  private double recordsPerNanosecond;

  private long recordCount;

  WorkerLag(long lagNanos, double trafficShare) {
    this.lagNanos = lagNanos;
    this.trafficShare = trafficShare;
  }

  /** Follows a new schedule. The worker must have committed all earlier sends. */
  synchronized void setSchedule(long newStartTime, int sendsPerSecond, int seconds) {
    startTime = newStartTime;
    endTime = newStartTime + TimeUnit.SECONDS.toNanos(seconds);
    recordsPerNanosecond = sendsPerSecond * trafficShare / 1e9;
    recordCount = 0;
  }

  /**
   * Counts {@code count} more records and returns the nanoseconds until the last of them is due.
   */
  synchronized long takeDelayNanos(int count) {
    if (lagNanos == 0 || recordsPerNanosecond == 0) {
      return 0;
    }
    recordCount += count;
    long sendTime = Math.min(endTime, startTime + (long) (recordCount / recordsPerNanosecond));
    return sendTime + lagNanos - System.nanoTime();
  }
}
