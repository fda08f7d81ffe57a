package dev.tiller.queue.delivery;

import dev.tiller.queue.flow.Backlog;
import dev.tiller.queue.runtime.ShardRuntime;

/** Describes the backlog of a queue that has workers to its flows. */
record QueueBacklog(ShardRuntime runtime, RunLoader loader, QueueSubscribers subscribers)
    implements Backlog {
  /** An overload alone builds no tail this old, because it limits the sends from its start. */
  private static final long STANDING_TAIL_AGE_MS = 3000;

  /**
   * A younger backlog limits no sends. A busy queue waits for most rounds, and limiting its sends
   * then would leave loops idle. See journal/steady-tail.md.
   */
  private static final long MIN_AGE_MS = 30;

  @Override
  public boolean isWaitingForBroker() {
    if (subscribers.queue.getReadyKeyCount() == 0 || isYoung()) {
      return false;
    }
    return subscribers.availableAttachments.isEmpty()
        ? runtime.flows.isLeaseDelayedByLoop(getLeaseNanos())
        : subscribers.awaitingTurn || !loader.canStartLoad(subscribers);
  }

  @Override
  public boolean isStanding() {
    return subscribers.queue.hasTail()
        && subscribers.queue.getTailAgeMs(runtime.loop.getWallClockMs()) >= STANDING_TAIL_AGE_MS;
  }

  /**
   * Returns how long the oldest ready key has waited, or 0 if its workers are slow or its backlog
   * is standing.
   */
  long computeGrantDelayMs() {
    if (isYoung()) {
      return 0;
    }
    long delayMs =
        Math.min(
            runtime.loop.getMonotonicMs() - subscribers.backlogStartMs,
            runtime.loop.getWallClockMs() - subscribers.queue.getOldestStoredAtMs());
    return delayMs > 0 && !isStanding() && isLeaseDelayedByBroker() ? delayMs : 0;
  }

  private boolean isLeaseDelayedByBroker() {
    long leaseNanos = getLeaseNanos();
    return runtime.flows.isLeaseDelayedByLoop(leaseNanos)
        || runtime.flows.isLeaseDelayedByDisk(leaseNanos);
  }

  private long getLeaseNanos() {
    return subscribers.queue.leaseDuration.getDurationNanos(runtime.loop);
  }

  private boolean isYoung() {
    return !subscribers.queue.hasTail()
        && subscribers.backlogStartMs > runtime.loop.getMonotonicMs() - MIN_AGE_MS;
  }
}
