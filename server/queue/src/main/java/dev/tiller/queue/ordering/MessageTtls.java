package dev.tiller.queue.ordering;

import dev.tiller.protocol.wire.QueueDescriptor;
import dev.tiller.queue.rows.MessageRow;
import dev.tiller.queue.rows.QueueRow;
import dev.tiller.queue.rows.TtlPauseRow;
import dev.tiller.queue.runtime.DependentTask;
import dev.tiller.queue.runtime.ShardMetadata;
import dev.tiller.queue.runtime.ShardRuntime;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.List;

/**
 * Records when messages with a TTL were stored, and decides whether one has expired. Ages are on
 * the tick clock, so a jump of a machine's clock expires nothing.
 *
 * <p>A message's own TTL runs from its arrival. Its queue's TTL runs from its arrival or from the
 * queue's {@code ttl_start_tick_ms}, whichever is later. That start exists only while the queue has
 * had a TTL ever since.
 */
public final class MessageTtls {
  private final ShardRuntime runtime;
  private final ShardMetadata metadata;
  private final QueueTable queues;
  private final TtlPauses pauses;

  /** The queues whose row has a {@code ttl_start_tick_ms}, whether or not they are in memory. */
  private final IntSet startedQueueIds = new IntOpenHashSet(0);

  /** The messages of earlier leaders have lower arrival numbers. */
  private final long leaderStartNumber;

  MessageTtls(ShardRuntime runtime, ShardMetadata metadata, KeyTable keys) {
    this.runtime = runtime;
    this.metadata = metadata;
    queues = keys.getQueues();
    leaderStartNumber = metadata.getRow().getNextNumber();
    pauses = new TtlPauses(runtime, metadata, keys);
  }

  /** Returns the lower of two TTLs, of which 0 is unlimited. */
  public static long selectShorterTtlMs(long firstTtlMs, long secondTtlMs) {
    return firstTtlMs == 0 || secondTtlMs == 0
        ? firstTtlMs + secondTtlMs
        : Math.min(firstTtlMs, secondTtlMs);
  }

  /** Returns a queue's {@code message_ttl_ms}, which is 0 if the queue is unknown. */
  public long getQueueTtlMs(int queueId) {
    QueueDescriptor queue = runtime.catalog.findQueue(queueId);
    return queue == null ? 0 : queue.getSettings().getMessageTtlMs();
  }

  /** Returns whether the own TTL of a message of {@code entry}, or its queue's, has passed. */
  public boolean isExpired(KeyEntry entry, MessageRow message) {
    if (message.getTtlMs() != 0
        && hasElapsed(entry, message.getStoredTickMs(), message.getTtlMs())) {
      return true;
    }
    QueueRow.Builder counts = entry.queue.counts;
    if (!counts.hasTtlStartTickMs()) {
      return false;
    }
    long queueTtlMs = getQueueTtlMs(entry.queue.queueId);
    long startTickMs = Math.max(message.getStoredTickMs(), counts.getTtlStartTickMs());
    return queueTtlMs != 0 && hasElapsed(entry, startTickMs, queueTtlMs);
  }

  /** Returns what is left of the own TTL of an unexpired message, or 0 if it has none. */
  public long getRemainingTtlMs(KeyEntry entry, MessageRow message) {
    return message.getTtlMs() == 0
        ? 0
        : Math.max(1, message.getTtlMs() - pauses.computeAgeMs(entry, message.getStoredTickMs()));
  }

  /** Returns false only if no message of a key that starts with {@code head} has its own TTL. */
  public boolean mayHaveOwnTtls(KeyEntry entry, StoredMessage head) {
    return head.attributes().getTtlMs() != 0
        || (entry.messageCount > 1 && mayPrecedeOwnTtl(entry.queue, head));
  }

  /** Returns false only if neither {@code message} nor a later one of its queue has its own TTL. */
  public boolean mayPrecedeOwnTtl(QueueState queue, StoredMessage message) {
    return queue.counts.getMinMessageTtlMs() != 0
        && message.getArrivalNumber() < Math.max(leaderStartNumber, queue.ttlEndNumber);
  }

  /** Stops the TTLs of a key whose held first message a worker would otherwise receive now. */
  public void pauseTtls(KeyEntry entry) {
    QueueRow.Builder counts = entry.queue.counts;
    if (counts.hasTtlStartTickMs() || counts.getMinMessageTtlMs() != 0) {
      pauses.startPause(entry);
    }
  }

  /** Ends {@link #pauseTtls}. The key must stay suspended until {@code onResumed} runs. */
  public void resumeTtls(KeyEntry entry, Runnable onResumed) {
    pauses.endPause(entry, onResumed);
  }

  /** Writes the pauses that a new leader must know. It is called at each tick. */
  public void storeLongPauses() {
    pauses.storeLongPauses();
  }

  /** Starts the TTL of the messages that were stored before their queue got its current one. */
  public void startQueueTtl(QueueState queue) {
    if (!queue.counts.hasTtlStartTickMs() && getQueueTtlMs(queue.queueId) != 0) {
      queues.editCounts(queue).setTtlStartTickMs(metadata.getPreciseTickClockMs());
      startedQueueIds.add(queue.queueId);
    }
  }

  /** Records a {@code ttl_start_tick_ms} that an earlier leader has stored. */
  public void addStartedQueue(int queueId) {
    startedQueueIds.add(queueId);
  }

  /** Clears the start of each queue TTL that was removed, and then runs {@code onStopped}. */
  public void stopRemovedQueueTtls(Runnable onStopped) {
    startedQueueIds.removeIf((int queueId) -> runtime.catalog.isDeleted(queueId));
    DependentTask reads = new DependentTask();
    List<QueueState> stoppedQueues =
        startedQueueIds
            .intStream()
            .filter(queueId -> runtime.catalog.findQueue(queueId) != null)
            .filter(queueId -> getQueueTtlMs(queueId) == 0)
            .mapToObj(queueId -> queues.acquireQueue(queueId, reads))
            .toList();
    reads.start(
        () -> {
          for (QueueState queue : stoppedQueues) {
            if (!runtime.catalog.isDeleted(queue.queueId)) {
              stopQueueTtl(queue);
              runtime.store.requestCommit();
            }
          }
          onStopped.run();
        });
  }

  /** Returns the attributes of a message that joins {@code queue} now with {@code ttlMs}, or 0. */
  MessageRow recordArrival(QueueState queue, long ttlMs) {
    if (getQueueTtlMs(queue.queueId) != 0) {
      startQueueTtl(queue);
    } else if (queue.counts.hasTtlStartTickMs()) {
      stopQueueTtl(queue);
    }
    if (ttlMs == 0 && !queue.counts.hasTtlStartTickMs()) {
      return MessageRow.getDefaultInstance();
    }
    long nowMs = metadata.getPreciseTickClockMs();
    if (ttlMs != 0) {
      queue.ttlEndNumber = metadata.getRow().setHasMessageTtls(true).getNextNumber();
      QueueRow.Builder counts = queues.editCounts(queue);
      counts.setMinMessageTtlMs(selectShorterTtlMs(ttlMs, counts.getMinMessageTtlMs()));
      counts.setMaxExpiryTickMs(Math.max(nowMs + ttlMs, counts.getMaxExpiryTickMs()));
    }
    return MessageRow.newBuilder().setStoredTickMs(nowMs).setTtlMs(ttlMs).build();
  }

  /** Reports that the last message of a key has left. */
  void onKeyEmptied(KeyEntry entry) {
    entry.ttlPause = TtlPauseRow.getDefaultInstance();
  }

  private void stopQueueTtl(QueueState queue) {
    queues.editCounts(queue).clearTtlStartTickMs();
    startedQueueIds.remove(queue.queueId);
  }

  private boolean hasElapsed(KeyEntry entry, long startTickMs, long ttlMs) {
    return metadata.getPreciseTickClockMs() - startTickMs > ttlMs
        && pauses.computeAgeMs(entry, startTickMs) > ttlMs;
  }
}
