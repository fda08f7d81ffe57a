package dev.tiller.queue.delivery;

import it.unimi.dsi.fastutil.objects.Object2IntLinkedOpenHashMap;

/**
 * Remembers the last sequence of workers whose subscription has ended, so that a late copy of an
 * earlier one gets no grants that nobody receives. A worker is added only once it has reconnected,
 * because otherwise it has no unanswered request.
 */
final class EndedSubscriptions {
  private static final int MAX_WORKER_COUNT = 512;

  private final Object2IntLinkedOpenHashMap<WorkerKey> lastSequences =
      new Object2IntLinkedOpenHashMap<>(0);

  void recordEnd(Subscription subscription) {
    WorkerKey worker = subscription.getWorkerKey();
    if (subscription.reconnecting || lastSequences.containsKey(worker)) {
      lastSequences.putAndMoveToLast(worker, subscription.sequence);
      if (lastSequences.size() > MAX_WORKER_COUNT) {
        lastSequences.removeFirstInt();
      }
    }
  }

  /** Returns whether the subscription with {@code sequence}, or a later one, has ended. */
  boolean hasEnded(WorkerKey worker, int sequence) {
    return lastSequences.containsKey(worker) && lastSequences.getInt(worker) - sequence >= 0;
  }
}
