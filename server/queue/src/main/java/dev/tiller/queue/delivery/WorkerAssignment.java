package dev.tiller.queue.delivery;

import dev.tiller.protocol.RouteKeys;
import dev.tiller.queue.runtime.CoalescingTimer;
import dev.tiller.shard.KeyRange;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;

/**
 * Selects this shard's workers among those of a queue that spans several shards.
 *
 * <p>Every worker subscribes to every shard of its queues, so all shards see the same workers and
 * need no coordination: a shard with the second tenth of a queue's hashes takes the second tenth of
 * the workers, ordered by ID. The workers of one client have consecutive IDs, and so share shards.
 */
final class WorkerAssignment {
  /** With only one, messages would often wait for {@link StandbyHints}. */
  private static final int MIN_ASSIGNED_WORKERS = 2;

  /** Subscriptions change in bursts, such as after a failover. */
  private static final long UPDATE_DELAY_MS = 50;

  private static final double HASH_COUNT = 0x1p32;

  private final KeyRange range;
  private final DeliveryResponder responder;
  private final Dispatcher dispatcher;
  private final CoalescingTimer timer;

  /** Has at most two queues: those at the ends of the range. */
  private final Map<QueueSubscribers, Set<Attachment>> workersByQueue = new LinkedHashMap<>();

  WorkerAssignment(
      KeyRange range,
      DeliveryResponder responder,
      Dispatcher dispatcher,
      Function<Runnable, CoalescingTimer> timerFactory) {
    this.range = range;
    this.responder = responder;
    this.dispatcher = dispatcher;
    timer = timerFactory.apply(this::updateAssignments);
  }

  /** Adds a worker of a queue. It counts as assigned until the next update. */
  void addAttachment(Attachment attachment) {
    int queueId = attachment.subscribers.queue.queueId;
    boolean wholeQueue = toFraction(range.end(), queueId) - toFraction(range.start(), queueId) == 1;
    if (!wholeQueue && !attachment.subscription.polling) {
      workersByQueue
          .computeIfAbsent(
              attachment.subscribers,
              unused ->
                  new TreeSet<>(
                      Comparator.comparing(
                          each -> each.subscription.getWorkerKey(), WorkerKey.ID_ORDER)))
          .add(attachment);
      timer.scheduleWithin(UPDATE_DELAY_MS);
    }
  }

  void removeAttachment(Attachment attachment) {
    Set<Attachment> workers = workersByQueue.get(attachment.subscribers);
    if (workers != null && workers.remove(attachment)) {
      timer.scheduleWithin(UPDATE_DELAY_MS);
    }
  }

  private void updateAssignments() {
    workersByQueue.forEach(this::assignWorkers);
    workersByQueue.values().removeIf(Set::isEmpty);
    responder.sendDueResponses();
  }

  private void assignWorkers(QueueSubscribers subscribers, Set<Attachment> workers) {
    int queueId = subscribers.queue.queueId;
    int firstIndex = (int) (toFraction(range.start(), queueId) * workers.size());
    int endIndex = (int) Math.ceil(toFraction(range.end(), queueId) * workers.size());
    int assignedCount = Math.max(MIN_ASSIGNED_WORKERS, endIndex - firstIndex);
    subscribers.unassignedSubscriptions.clear();
    int index = 0;
    for (Attachment attachment : workers) {
      Subscription subscription = attachment.subscription;
      boolean wasStandby = subscription.isStandby();
      attachment.setAssigned(Math.floorMod(index++ - firstIndex, workers.size()) < assignedCount);
      if (!attachment.isAssigned()) {
        subscribers.unassignedSubscriptions.add(subscription);
      }
      if (subscription.answered && subscription.isStandby() != wasStandby) {
        responder.requestResponse(subscription);
      }
    }
    // Each shard starts with the workers that follow its own, so that shards ask different ones.
    subscribers.nextUnassignedIndex = firstIndex;
    dispatcher.activateQueue(subscribers);
  }

  /** Returns the fraction of a queue's route keys that are below {@code routeKey}. */
  private static double toFraction(long routeKey, int queueId) {
    return Math.max(0, Math.min(1, (routeKey - RouteKeys.getQueueStart(queueId)) / HASH_COUNT));
  }
}
