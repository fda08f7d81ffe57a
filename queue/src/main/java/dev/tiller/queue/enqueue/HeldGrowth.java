package dev.tiller.queue.enqueue;

import dev.tiller.protocol.wire.Hold;
import dev.tiller.queue.outbox.HoldTracker;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.HashMap;
import java.util.Map;

/** The part of each queue's growth that cannot be consumed until its commit is complete. */
final class HeldGrowth {
  private record QueueHold(int queueId, Hold hold) {}

  private final HoldTracker holds;
  private final Map<QueueHold, Long> bytesByHold = new HashMap<>();

  HeldGrowth(HoldTracker holds) {
    this.holds = holds;
  }

  void addBytes(int queueId, Hold hold, long byteCount) {
    bytesByHold.merge(new QueueHold(queueId, hold), byteCount, Long::sum);
  }

  boolean containsHold(int queueId, Hold hold) {
    return bytesByHold.containsKey(new QueueHold(queueId, hold));
  }

  /** Returns the held bytes by queue ID, without those of the source at {@code sourceStartKey}. */
  Int2LongMap sumBytesOfOtherSources(long sourceStartKey) {
    Int2LongOpenHashMap bytesByQueue = new Int2LongOpenHashMap(0);
    bytesByHold.forEach(
        (key, byteCount) -> {
          if (key.hold().getSourceStartKey() != sourceStartKey) {
            bytesByQueue.addTo(key.queueId(), byteCount);
          }
        });
    return bytesByQueue;
  }

  void removeReleasedHolds() {
    bytesByHold.keySet().removeIf(key -> !holds.isHeld(key.hold()));
  }

  void clear() {
    bytesByHold.clear();
  }
}
