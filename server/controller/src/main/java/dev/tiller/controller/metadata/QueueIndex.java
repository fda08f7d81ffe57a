package dev.tiller.controller.metadata;

import dev.tiller.protocol.RouteKeys;
import dev.tiller.protocol.wire.QueueDescriptor;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * The queues by ID, which every message looks up several times, and by name. One thread writes, and
 * any may read.
 */
final class QueueIndex {
  /** Queue IDs differ only in their high bits, so they would collide in this map. */
  private final Map<Integer, QueueDescriptor> queuesByNumber = new ConcurrentHashMap<>();

  private final Map<String, QueueDescriptor> queuesByName = new ConcurrentHashMap<>();

  /** For each dead-letter queue, how many queues name it. */
  private final Map<Integer, Integer> sourceCountsByNumber = new ConcurrentHashMap<>();

  /**
   * Has one of the queues whose numbers end in each index, and spares its lookup the map's nodes.
   */
  private volatile AtomicReferenceArray<@Nullable QueueDescriptor> slots =
      new AtomicReferenceArray<>(1);

  @Nullable QueueDescriptor findQueue(int queueId) {
    AtomicReferenceArray<@Nullable QueueDescriptor> currentSlots = slots;
    QueueDescriptor queue = currentSlots.get(getSlotIndex(currentSlots, queueId));
    if (queue != null && queue.getQueueId() == queueId) {
      return queue;
    }
    // A negative ID has the number of a valid one.
    return queueId < 0 ? null : queuesByNumber.get(RouteKeys.toQueueNumber(queueId));
  }

  @Nullable QueueDescriptor findQueueByName(String name) {
    return queuesByName.get(name);
  }

  boolean isDeadLetterQueue(int queueId) {
    return sourceCountsByNumber.containsKey(RouteKeys.toQueueNumber(queueId));
  }

  void putQueue(QueueDescriptor queue) {
    countSource(queue, 1);
    queuesByName.put(queue.getName(), queue);
    countSource(queuesByNumber.put(RouteKeys.toQueueNumber(queue.getQueueId()), queue), -1);
    slots.set(getSlotIndex(slots, queue.getQueueId()), queue);
    if (queuesByNumber.size() > slots.length()) {
      AtomicReferenceArray<@Nullable QueueDescriptor> newSlots =
          new AtomicReferenceArray<>(2 * slots.length());
      for (QueueDescriptor other : queuesByNumber.values()) {
        newSlots.set(getSlotIndex(newSlots, other.getQueueId()), other);
      }
      slots = newSlots;
    }
  }

  void removeQueue(int queueId) {
    QueueDescriptor queue = queuesByNumber.remove(RouteKeys.toQueueNumber(queueId));
    slots.compareAndSet(getSlotIndex(slots, queueId), queue, null);
    countSource(queue, -1);
    if (queue != null) {
      queuesByName.remove(queue.getName(), queue);
    }
  }

  private void countSource(@Nullable QueueDescriptor source, int delta) {
    int targetId = source == null ? 0 : source.getSettings().getDeadLetterQueueId();
    if (targetId != 0) {
      sourceCountsByNumber.merge(
          RouteKeys.toQueueNumber(targetId),
          delta,
          (count, change) -> count + change == 0 ? null : count + change);
    }
  }

  private static int getSlotIndex(AtomicReferenceArray<?> array, int queueId) {
    return RouteKeys.toQueueNumber(queueId) & (array.length() - 1);
  }
}
