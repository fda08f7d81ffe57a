package dev.tiller.queue.ordering;

import dev.tiller.protocol.wire.QueueDescriptor;
import dev.tiller.queue.rows.MessageRow;
import dev.tiller.queue.rows.QueueRow;
import dev.tiller.queue.runtime.ShardMetadata;
import dev.tiller.shard.Catalog;

/**
 * Records when messages with a TTL were stored, and decides whether one has expired. Ages are on
 * the tick clock, so a jump of a machine's clock expires nothing.
 */
public final class MessageTtls {
  private final Catalog catalog;
  private final ShardMetadata metadata;
  private final QueueTable queues;

  MessageTtls(Catalog catalog, ShardMetadata metadata, QueueTable queues) {
    this.catalog = catalog;
    this.metadata = metadata;
    this.queues = queues;
  }

  /** Returns the lower of two TTLs, of which 0 is unlimited. */
  public static long selectShorterTtlMs(long firstTtlMs, long secondTtlMs) {
    return firstTtlMs == 0 || secondTtlMs == 0
        ? firstTtlMs + secondTtlMs
        : Math.min(firstTtlMs, secondTtlMs);
  }

  /** Returns a queue's {@code message_ttl_ms}, which is 0 if the queue is unknown. */
  public long getQueueTtlMs(int queueId) {
    QueueDescriptor queue = catalog.findQueue(queueId);
    return queue == null ? 0 : queue.getSettings().getMessageTtlMs();
  }

  /** Returns whether the message's own TTL or its queue's current one has passed. */
  public boolean isExpired(QueueState queue, MessageRow message) {
    if (!message.hasStoredTickMs() && !queue.counts.hasTtlStartTickMs()) {
      return false;
    }
    long storedTickMs =
        message.hasStoredTickMs() ? message.getStoredTickMs() : queue.counts.getTtlStartTickMs();
    long ttlMs = selectShorterTtlMs(message.getTtlMs(), getQueueTtlMs(queue.queueId));
    return ttlMs != 0 && metadata.getPreciseTickClockMs() - storedTickMs > ttlMs;
  }

  /** Starts the TTL of the messages that were stored while their queue had none. */
  public void startQueueTtl(QueueState queue) {
    if (!queue.counts.hasTtlStartTickMs() && getQueueTtlMs(queue.queueId) != 0) {
      queues.editCounts(queue).setTtlStartTickMs(metadata.getPreciseTickClockMs());
    }
  }

  /** Returns the attributes of a message that joins {@code queue} now with {@code ttlMs}, or 0. */
  MessageRow recordArrival(QueueState queue, long ttlMs) {
    if (ttlMs == 0 && getQueueTtlMs(queue.queueId) == 0) {
      if (queue.counts.hasTtlStartTickMs()) {
        queues.editCounts(queue).clearTtlStartTickMs();
      }
      return MessageRow.getDefaultInstance();
    }
    long nowMs = metadata.getPreciseTickClockMs();
    if (ttlMs != 0) {
      metadata.getRow().setHasMessageTtls(true);
      QueueRow.Builder counts = queues.editCounts(queue);
      counts.setMinMessageTtlMs(selectShorterTtlMs(ttlMs, counts.getMinMessageTtlMs()));
      counts.setMaxExpiryTickMs(Math.max(nowMs + ttlMs, counts.getMaxExpiryTickMs()));
    }
    return MessageRow.newBuilder().setStoredTickMs(nowMs).setTtlMs(ttlMs).build();
  }
}
