package dev.tiller.queue.delivery;

import dev.tiller.protocol.waits.WaitSampler;
import dev.tiller.protocol.wire.Wait;
import dev.tiller.queue.runtime.ShardRuntime;
import java.util.ArrayDeque;

/**
 * Samples how long the next messages of subscribed queues have waited for a grant. It examines the
 * queues with ready keys in rotation, so its cost does not depend on their number.
 */
final class GrantProbe {
  private static final int QUEUES_PER_SAMPLE = 16;

  /** Further queues are tracked when they next have a ready key or a subscriber. */
  private static final int MAX_TRACKED_QUEUES = 1024;

  private final ShardRuntime runtime;
  private final ArrayDeque<QueueSubscribers> trackedQueues = new ArrayDeque<>();

  GrantProbe(ShardRuntime runtime) {
    this.runtime = runtime;
    runtime.waits.addTask(this::pollQueues);
  }

  /** Tracks a queue for as long as it has ready keys and subscriptions. */
  void trackQueue(QueueSubscribers subscribers) {
    if (!subscribers.tracked && trackedQueues.size() < MAX_TRACKED_QUEUES) {
      subscribers.tracked = true;
      trackedQueues.add(subscribers);
    }
  }

  void onKeyTaken(QueueSubscribers subscribers) {
    if (subscribers.queue.getReadyKeyCount() == 0) {
      subscribers.backlogStartMs = WaitSampler.NOT_WAITING;
    }
  }

  private void pollQueues(long nowMs) {
    long clockOffsetMs = nowMs - runtime.loop.getWallClockMs();
    int sampleCount = 0;
    for (int count = trackedQueues.size(); count > 0 && sampleCount < QUEUES_PER_SAMPLE; count--) {
      QueueSubscribers subscribers = trackedQueues.remove();
      subscribers.tracked = false;
      if (subscribers.queue.getReadyKeyCount() > 0 && subscribers.subscriptionCount > 0) {
        // The age of a message also includes its wait for the earlier messages of its key.
        subscribers.backlogStartMs = Math.min(subscribers.backlogStartMs, nowMs);
        runtime.waits.recordWait(
            subscribers.availableAttachments.isEmpty() ? Wait.Stage.CREDIT : Wait.Stage.DISPATCH,
            Math.max(
                subscribers.backlogStartMs,
                subscribers.queue.getOldestStoredAtMs() + clockOffsetMs));
        trackQueue(subscribers);
        sampleCount++;
      } else {
        subscribers.backlogStartMs = WaitSampler.NOT_WAITING;
      }
    }
  }
}
