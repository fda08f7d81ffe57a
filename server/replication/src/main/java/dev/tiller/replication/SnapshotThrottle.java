package dev.tiller.replication;

import dev.tiller.replication.store.BackgroundRate;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/** Limits the number and the total rate of one broker's snapshot transfers. Thread-safe. */
final class SnapshotThrottle {
  /** Counts the transfers in one direction. Urgent ones have as many permits again in reserve. */
  static final class Permits {
    private final int maxCount;
    private final Set<Runnable> waiters = new LinkedHashSet<>();
    private int count;

    private Permits(int maxCount) {
      this.maxCount = maxCount;
    }

    synchronized boolean tryAcquire(boolean isUrgent) {
      if (count >= (isUrgent ? 2L * maxCount : maxCount)) {
        return false;
      }
      count++;
      return true;
    }

    synchronized void release() {
      count--;
      notifyFirstWaiter();
    }

    /** Queues {@code waiter}, which must not block, unless an equal one is queued. */
    synchronized void addWaiter(Runnable waiter) {
      waiters.add(waiter);
    }

    synchronized void notifyFirstWaiter() {
      if (!waiters.isEmpty()) {
        Runnable waiter = waiters.iterator().next();
        waiters.remove(waiter);
        waiter.run();
      }
    }
  }

  final Permits senderPermits;
  final Permits receiverPermits;
  private final long bytesPerSecond;
  private final BackgroundRate backgroundRate;
  private long nextChunkNanos = Long.MIN_VALUE;
  private long nextUrgentChunkNanos = Long.MIN_VALUE;

  SnapshotThrottle(ReplicationSettings.Snapshots settings, BackgroundRate backgroundRate) {
    this.backgroundRate = backgroundRate;
    senderPermits = new Permits(settings.maxTransferCount());
    receiverPermits = new Permits(settings.maxTransferCount());
    bytesPerSecond = settings.bytesPerSecond();
  }

  /**
   * Accounts for a chunk and returns how many nanoseconds it must wait for earlier ones. An urgent
   * chunk waits only for other urgent ones, and does not yield to the log.
   */
  synchronized long reserveBytes(long sizeBytes, long nowNanos, boolean isUrgent) {
    long rate = isUrgent ? bytesPerSecond : Math.min(bytesPerSecond, backgroundRate.getBytesPerS());
    long durationNanos = sizeBytes * TimeUnit.SECONDS.toNanos(1) / rate;
    long startNanos = Math.max(nextChunkNanos, nowNanos);
    nextChunkNanos = startNanos + durationNanos;
    if (isUrgent) {
      startNanos = Math.max(nextUrgentChunkNanos, nowNanos);
      nextUrgentChunkNanos = startNanos + durationNanos;
    } else {
      backgroundRate.recordUsage(sizeBytes);
    }
    return startNanos - nowNanos;
  }
}
