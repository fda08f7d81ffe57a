package dev.tiller.queue.collection;

import dev.tiller.protocol.RouteKeys;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenCustomHashMap;
import it.unimi.dsi.fastutil.ints.IntHash;

/**
 * Hash maps by queue ID. The IDs differ only in their high bits, so the default hash function puts
 * the first 127 queues into one slot.
 */
public final class QueueMaps {
  private static final IntHash.Strategy BY_QUEUE_NUMBER =
      new IntHash.Strategy() {
        @Override
        public int hashCode(int queueId) {
          return RouteKeys.toQueueNumber(queueId);
        }

        @Override
        public boolean equals(int firstId, int secondId) {
          return firstId == secondId;
        }
      };

  private QueueMaps() {}

  /** Returns an empty map. */
  public static <V> Int2ObjectMap<V> createMap() {
    return new Int2ObjectOpenCustomHashMap<>(BY_QUEUE_NUMBER);
  }
}
