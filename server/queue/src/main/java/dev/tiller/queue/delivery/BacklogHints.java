package dev.tiller.queue.delivery;

import dev.tiller.queue.runtime.CoalescingTimer;
import dev.tiller.queue.runtime.ShardRuntime;
import java.util.ArrayList;
import java.util.List;

/**
 * Tells assigned workers without credit on this shard that keys are waiting. The first round
 * reaches at most one worker per key, and each further round twice as many, for as long as the keys
 * wait.
 */
final class BacklogHints {
  private static final long ROUND_INTERVAL_MS = 2;
  private static final int MAX_FIRST_ROUND_SIZE = 4;
  private static final int MAX_ROUND_SIZE = 1 << 12;

  private final DeliveryResponder responder;
  private final CoalescingTimer timer;
  private final StandbyHints standbyHints;
  private List<QueueSubscribers> starvedQueues = new ArrayList<>();

  BacklogHints(ShardRuntime runtime, DeliveryResponder responder) {
    this.responder = responder;
    timer = runtime.createTimer(this::sendNextRounds);
    standbyHints = new StandbyHints(runtime.store, responder, runtime::createTimer);
  }

  /** Reports that a queue has ready keys and no subscription with credit. */
  void onQueueStarved(QueueSubscribers subscribers) {
    standbyHints.onQueueStarved(subscribers);
    if (subscribers.nextHintCount == 0) {
      sendRound(
          subscribers,
          (int) Math.min(MAX_FIRST_ROUND_SIZE, subscribers.queue.estimateAvailableKeyCount()));
    }
  }

  private void sendNextRounds() {
    List<QueueSubscribers> queues = starvedQueues;
    starvedQueues = new ArrayList<>();
    for (QueueSubscribers subscribers : queues) {
      int hintCount = subscribers.nextHintCount;
      subscribers.nextHintCount = 0;
      if (subscribers.queue.getReadyKeyCount() > 0) {
        sendRound(subscribers, hintCount);
      }
    }
    responder.sendDueResponses();
  }

  private void sendRound(QueueSubscribers subscribers, int hintCount) {
    int remainingCount = hintCount;
    while (remainingCount > 0 && !subscribers.hintCandidates.isEmpty()) {
      Subscription subscription = subscribers.hintCandidates.removeFirst().subscription;
      if (subscription.credit == 0 && !subscription.hinted && !subscription.isStandby()) {
        responder.requestResponse(subscription);
        remainingCount--;
      }
    }
    if (!subscribers.hintCandidates.isEmpty()) {
      subscribers.nextHintCount = Math.min(MAX_ROUND_SIZE, 2 * hintCount);
      starvedQueues.add(subscribers);
      timer.scheduleWithin(ROUND_INTERVAL_MS);
    }
  }
}
