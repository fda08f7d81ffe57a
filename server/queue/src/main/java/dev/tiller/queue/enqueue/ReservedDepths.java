package dev.tiller.queue.enqueue;

import dev.tiller.transport.EventLoop;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;

/**
 * The messages that other shards are about to forward to this one's queues. They are only in this
 * leader's memory. See {@link DepthReservation} for the source's part.
 */
final class ReservedDepths {
  /** Ends the reservations of a source that has lost its leadership. */
  static final long VALIDITY_MS = 3000;

  private record Entry(int queueId, int messageCount, long expiryMs) {}

  private final EventLoop loop;

  /** By reservation ID, in order of expiry. */
  private final Long2ObjectLinkedOpenHashMap<Entry> entries = new Long2ObjectLinkedOpenHashMap<>(0);

  private final Int2LongOpenHashMap countsByQueue = new Int2LongOpenHashMap(0);

  ReservedDepths(EventLoop loop) {
    this.loop = loop;
  }

  long getMessageCount(int queueId) {
    return countsByQueue.get(queueId);
  }

  /** {@code reservationId} must not be in use. */
  void addReservation(long reservationId, int queueId, int messageCount) {
    entries.put(
        reservationId, new Entry(queueId, messageCount, loop.getMonotonicMs() + VALIDITY_MS));
    countsByQueue.addTo(queueId, messageCount);
  }

  /** Does nothing for an unknown {@code reservationId}. */
  void removeReservation(long reservationId) {
    Entry entry = entries.remove(reservationId);
    if (entry != null
        && countsByQueue.addTo(entry.queueId(), -entry.messageCount()) == entry.messageCount()) {
      countsByQueue.remove(entry.queueId());
    }
  }

  void removeExpiredReservations() {
    while (!entries.isEmpty()
        && entries.get(entries.firstLongKey()).expiryMs() <= loop.getMonotonicMs()) {
      removeReservation(entries.firstLongKey());
    }
  }
}
