package dev.tiller.queue.delivery;

import dev.tiller.transport.EventLoop;

/**
 * Estimates how long a queue's leases last, as the time in which it makes as many grants as it has
 * leases (Little's law).
 */
final class LeaseDurationEstimator {
  private long remainingGrantCount;
  private long startNanos;
  private long lastDurationNanos;

  void onGrantStarted(long leaseCount, EventLoop loop) {
    if (--remainingGrantCount <= 0) {
      long nowNanos = loop.getMonotonicNanos();
      lastDurationNanos = remainingGrantCount < 0 ? 0 : nowNanos - startNanos;
      startNanos = nowNanos;
      remainingGrantCount = leaseCount + 1;
    }
  }

  /** Returns the estimate, which grows without a limit while there are no grants. */
  long getDurationNanos(EventLoop loop) {
    return remainingGrantCount == 0
        ? Long.MAX_VALUE
        : Math.max(lastDurationNanos, loop.getMonotonicNanos() - startNanos);
  }
}
