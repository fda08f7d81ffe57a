package dev.tiller.queue.enqueue;

import dev.tiller.protocol.wire.Hold;
import dev.tiller.queue.outbox.HoldTracker;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.HashMap;
import java.util.Map;

/** The part of each queue's growth that cannot be consumed until its commit is complete. */
final class HeldGrowth {
  private record QueueHold(int queueId, Hold hold) {}

  /** Held bytes, in total and by the start key of their source. */
  private static final class SourceBytes {
    final Long2LongOpenHashMap bytesBySource = new Long2LongOpenHashMap(0);
    long totalBytes;

    void addBytes(long sourceStartKey, long byteCount) {
      bytesBySource.addTo(sourceStartKey, byteCount);
      totalBytes += byteCount;
    }

    long getBytesOfOtherSources(long sourceStartKey) {
      return totalBytes - bytesBySource.get(sourceStartKey);
    }
  }

  private final HoldTracker holds;
  private final Map<QueueHold, Long> bytesByHold = new HashMap<>();
  private final Map<Integer, SourceBytes> bytesByQueue = new HashMap<>();
  private SourceBytes shardBytes = new SourceBytes();

  HeldGrowth(HoldTracker holds) {
    this.holds = holds;
  }

  void addBytes(int queueId, Hold hold, long byteCount) {
    QueueHold key = new QueueHold(queueId, hold);
    bytesByHold.merge(key, byteCount, Long::sum);
    addToSums(key, byteCount);
  }

  boolean containsHold(int queueId, Hold hold) {
    return bytesByHold.containsKey(new QueueHold(queueId, hold));
  }

  /** Returns the shard's held bytes, without those of the source at {@code sourceStartKey}. */
  long getShardBytesOfOtherSources(long sourceStartKey) {
    return shardBytes.getBytesOfOtherSources(sourceStartKey);
  }

  /** Like {@link #getShardBytesOfOtherSources}, for one queue. */
  long getQueueBytesOfOtherSources(int queueId, long sourceStartKey) {
    SourceBytes queueBytes = bytesByQueue.get(queueId);
    return queueBytes == null ? 0 : queueBytes.getBytesOfOtherSources(sourceStartKey);
  }

  void removeReleasedHolds() {
    if (bytesByHold.keySet().removeIf(key -> !holds.isHeld(key.hold()))) {
      recomputeSums();
    }
  }

  void clear() {
    if (!bytesByHold.isEmpty()) {
      bytesByHold.clear();
      recomputeSums();
    }
  }

  private void recomputeSums() {
    bytesByQueue.clear();
    shardBytes = new SourceBytes();
    bytesByHold.forEach(this::addToSums);
  }

  private void addToSums(QueueHold key, long byteCount) {
    long sourceStartKey = key.hold().getSourceStartKey();
    shardBytes.addBytes(sourceStartKey, byteCount);
    bytesByQueue
        .computeIfAbsent(key.queueId(), unused -> new SourceBytes())
        .addBytes(sourceStartKey, byteCount);
  }
}
