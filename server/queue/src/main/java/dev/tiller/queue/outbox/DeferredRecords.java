package dev.tiller.queue.outbox;

import dev.tiller.protocol.RouteKeys;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * The queues for which a stream's destination lacks disk space. The stream skips their records
 * until the next retry, so that those of other queues overtake them.
 */
final class DeferredRecords {
  /** Every destination accepts this many skipped queues, even if it states no limit. */
  private static final int MIN_QUEUE_LIMIT = 16;

  /** For each deferred queue, the stream's last position at its last deferral. */
  private final Int2LongMap lastPositionsByQueue = new Int2LongOpenHashMap(0);

  private List<Integer> skippedQueueIds = List.of();
  private List<OutboxRecord> skippedRecords = new ArrayList<>();
  private long deferredBytes;
  private int deferralCount;

  boolean isEmpty() {
    return lastPositionsByQueue.isEmpty();
  }

  /** Returns whether a queue's records have been waiting ever since a deferral. */
  boolean containsQueue(int queueId) {
    return lastPositionsByQueue.containsKey(queueId);
  }

  List<Integer> getSkippedQueueIds() {
    return skippedQueueIds;
  }

  /** Returns the size of the unstored records that have been skipped at any time. */
  long getDeferredBytes() {
    return deferredBytes;
  }

  /** Returns the number of deferrals since a skipped record was last stored. */
  int getDeferralCount() {
    return deferralCount;
  }

  /**
   * Starts to skip {@code queueIds}. Returns false if the destination's {@code maxQueueCount}
   * allows no further queue.
   */
  boolean addQueues(List<Integer> queueIds, int maxQueueCount, long lastPosition) {
    int oldCount = skippedQueueIds.size();
    skippedQueueIds =
        Stream.concat(skippedQueueIds.stream(), queueIds.stream())
            .distinct()
            .limit(Math.max(MIN_QUEUE_LIMIT, maxQueueCount))
            .toList();
    for (int queueId : skippedQueueIds) {
      lastPositionsByQueue.put(queueId, lastPosition);
    }
    deferralCount++;
    return skippedQueueIds.size() > oldCount;
  }

  /** Takes over {@code record} and returns true if its queue is skipped. */
  boolean trySkipRecord(OutboxRecord record) {
    if (skippedQueueIds.isEmpty()
        || !skippedQueueIds.contains(RouteKeys.getQueueId(record.routeKey))) {
      return false;
    }
    if (!record.deferred) {
      record.deferred = true;
      deferredBytes += record.getRowBytes();
    }
    skippedRecords.add(record);
    return true;
  }

  /** Stops skipping, and returns the skipped records in no particular order. */
  List<OutboxRecord> takeSkippedRecords() {
    List<OutboxRecord> records = skippedRecords;
    skippedRecords = new ArrayList<>();
    skippedQueueIds = List.of();
    return records;
  }

  /** Forgets a record that is stored or leaves the stream. */
  void removeRecord(OutboxRecord record) {
    if (record.deferred) {
      record.deferred = false;
      deferredBytes -= record.getRowBytes();
      deferralCount = 0;
    }
  }

  /**
   * Forgets the queues that have caught up, given that no unskipped record precedes {@code
   * position}.
   */
  void removeStoredQueues(long position) {
    if (!isEmpty()) {
      lastPositionsByQueue
          .int2LongEntrySet()
          .removeIf(
              entry ->
                  entry.getLongValue() < position && !skippedQueueIds.contains(entry.getIntKey()));
    }
  }
}
