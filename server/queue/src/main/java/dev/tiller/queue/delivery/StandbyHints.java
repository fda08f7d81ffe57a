package dev.tiller.queue.delivery;

import dev.tiller.queue.runtime.CoalescingTimer;
import dev.tiller.shard.RowStore;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/**
 * Asks the workers of a queue's other shards for credit while this shard's own workers have none.
 *
 * <p>While the shard still makes grants, it asks in proportion to the time that its backlog would
 * take. Each answer takes credit from another shard, which would then ask too.
 *
 * <p>Otherwise rounds grow until every worker knows of the backlog. Each waits for a log entry,
 * which takes about as long as a worker's answer, so a slow network does not multiply the hints,
 * and a shard that cannot commit attracts no credit. Afterwards one worker per interval gets the
 * hint again, with the current age, so that a shard is served even if all workers have older
 * backlogs.
 */
final class StandbyHints {
  private static final long TICK_MS = 4;

  /** The ticks before the first round, and before each repeated hint. */
  private static final int INTERVAL_TICKS = 5;

  private static final int FIRST_ROUND_SIZE = 2;
  private static final int ROUND_GROWTH_FACTOR = 4;

  /** A served shard hints one worker for each this many intervals that its backlog would take. */
  private static final int BACKLOG_INTERVALS_PER_HINT = 2;

  private static final int MAX_SERVED_ROUND_SIZE = 64;

  private static final class Progress {
    int remainingTicks = INTERVAL_TICKS;
    int roundSize = FIRST_ROUND_SIZE;
    boolean awaitingCommit;

    /** The queue's count at the previous round. */
    long grantCount;

    Progress(long grantCount) {
      this.grantCount = grantCount;
    }
  }

  private final RowStore store;
  private final DeliveryResponder responder;
  private final CoalescingTimer timer;
  private final Map<QueueSubscribers, Progress> starvedQueues = new LinkedHashMap<>();

  StandbyHints(
      RowStore store,
      DeliveryResponder responder,
      Function<Runnable, CoalescingTimer> timerFactory) {
    this.store = store;
    this.responder = responder;
    timer = timerFactory.apply(this::onTick);
  }

  /** Reports that a queue has ready keys and no subscription with credit. */
  void onQueueStarved(QueueSubscribers subscribers) {
    if (!subscribers.unassignedSubscriptions.isEmpty() && !starvedQueues.containsKey(subscribers)) {
      starvedQueues.put(subscribers, new Progress(subscribers.grantCount));
      timer.scheduleWithin(TICK_MS);
    }
  }

  private void onTick() {
    starvedQueues.keySet().removeIf(subscribers -> !needsHints(subscribers));
    starvedQueues.forEach(
        (subscribers, progress) -> {
          if (--progress.remainingTicks <= 0 && !progress.awaitingCommit) {
            sendRound(subscribers, progress);
          }
        });
    if (!starvedQueues.isEmpty()) {
      timer.scheduleWithin(TICK_MS);
    }
    responder.sendDueResponses();
  }

  private void sendRound(QueueSubscribers subscribers, Progress progress) {
    long grantCount = subscribers.grantCount - progress.grantCount;
    progress.grantCount = subscribers.grantCount;
    if (grantCount == 0) {
      sendGrowingRound(subscribers, progress);
      return;
    }
    progress.remainingTicks = INTERVAL_TICKS;
    progress.roundSize = FIRST_ROUND_SIZE;
    long backlogIntervals = subscribers.queue.getReadyKeyCount() / grantCount;
    int roundSize =
        (int) Math.min(MAX_SERVED_ROUND_SIZE, backlogIntervals / BACKLOG_INTERVALS_PER_HINT);
    if (roundSize > 0 && sendHints(subscribers, roundSize, false) == 0) {
      sendHints(subscribers, 1, true);
    }
  }

  private void sendGrowingRound(QueueSubscribers subscribers, Progress progress) {
    int hintCount = sendHints(subscribers, progress.roundSize, false);
    if (hintCount == progress.roundSize) {
      progress.roundSize *= ROUND_GROWTH_FACTOR;
      progress.awaitingCommit = true;
      store.afterCommit(() -> progress.awaitingCommit = false);
    } else {
      progress.remainingTicks = INTERVAL_TICKS;
      if (hintCount == 0) {
        sendHints(subscribers, 1, true);
      }
    }
  }

  /** Hints up to {@code maxCount} workers in rotation, and returns their number. */
  private int sendHints(QueueSubscribers subscribers, int maxCount, boolean repeated) {
    List<Subscription> candidates = subscribers.unassignedSubscriptions;
    int hintCount = 0;
    for (int count = 0; count < candidates.size() && hintCount < maxCount; count++) {
      subscribers.nextUnassignedIndex %= candidates.size();
      Subscription candidate = candidates.get(subscribers.nextUnassignedIndex++);
      if (!candidate.closed
          && candidate.isStandby()
          && candidate.credit == 0
          && candidate.hinted == repeated) {
        responder.requestResponse(candidate);
        hintCount++;
      }
    }
    return hintCount;
  }

  private static boolean needsHints(QueueSubscribers subscribers) {
    return subscribers.queue.getReadyKeyCount() > 0
        && subscribers.availableAttachments.isEmpty()
        && !subscribers.unassignedSubscriptions.isEmpty();
  }
}
