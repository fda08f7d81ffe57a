package dev.tiller.queue.delivery;

import dev.tiller.queue.flow.Backlog;
import dev.tiller.queue.runtime.ShardRuntime;

/** Describes the backlog of a queue that has workers to its flows. */
record QueueBacklog(ShardRuntime runtime, RunLoader loader, QueueSubscribers subscribers)
    implements Backlog {
  /** An overload alone builds no tail this old, because it limits the sends from its start. */
  private static final long STANDING_TAIL_AGE_MS = 3000;

  @Override
  public boolean isWaitingForBroker() {
    if (subscribers.queue.getReadyKeyCount() == 0) {
      return false;
    }
    return subscribers.availableAttachments.isEmpty()
        ? runtime.flows.isLeaseDelayedByLoop(
            subscribers.leaseDuration.getDurationNanos(runtime.loop))
        : subscribers.awaitingTurn || !loader.canStartLoad(subscribers);
  }

  @Override
  public boolean isStanding() {
    return subscribers.queue.hasTail()
        && subscribers.queue.getTailAgeMs(runtime.loop.getWallClockMs()) >= STANDING_TAIL_AGE_MS;
  }
}
