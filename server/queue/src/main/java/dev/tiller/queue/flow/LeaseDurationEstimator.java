package dev.tiller.queue.flow;

import dev.tiller.transport.EventLoop;

/**
 * Estimates how long a queue's leases last, as the time in which as many end as it has (Little's
 * law). The wait for a grant does not count: a worker of many queues serves each rarely.
 */
public final class LeaseDurationEstimator {
  /** Without a lease for this long, the queue's workers count as stopped. */
  private static final long MAX_IDLE_NANOS = 1_000_000_000;

  private long remainingEndCount;
  private long lastDurationNanos = -1;

  /** When the current measurement started, or else when the last one ended. */
  private long startNanos;

  /** {@code leaseCount} includes the new lease. */
  public void onLeaseStarted(long leaseCount, EventLoop loop) {
    if (remainingEndCount == 0) {
      remainingEndCount = leaseCount;
      startNanos = loop.getMonotonicNanos();
    }
  }

  /** {@code leaseCount} excludes the lease that has ended. */
  public void onLeaseEnded(long leaseCount, EventLoop loop) {
    if (--remainingEndCount == 0) {
      long nowNanos = loop.getMonotonicNanos();
      lastDurationNanos = nowNanos - startNanos;
      startNanos = nowNanos;
      remainingEndCount = leaseCount;
    }
  }

  /** Returns the estimate, which grows without a limit while no lease ends. */
  public long getDurationNanos(EventLoop loop) {
    long elapsedNanos = loop.getMonotonicNanos() - startNanos;
    if (remainingEndCount > 0) {
      return Math.max(lastDurationNanos, elapsedNanos);
    }
    return lastDurationNanos < 0 || elapsedNanos > MAX_IDLE_NANOS
        ? Long.MAX_VALUE
        : lastDurationNanos;
  }
}
