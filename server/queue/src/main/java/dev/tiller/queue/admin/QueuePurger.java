package dev.tiller.queue.admin;

import dev.tiller.protocol.RouteKeys;
import dev.tiller.queue.enqueue.DelayedMessages;
import dev.tiller.queue.enqueue.GrowthLimiter;
import dev.tiller.queue.lease.LeaseTable;
import dev.tiller.queue.ordering.KeyEditor;
import dev.tiller.queue.ordering.KeyEntry;
import dev.tiller.queue.ordering.KeyTable;
import dev.tiller.queue.ordering.MessageReader;
import dev.tiller.queue.ordering.QueueState;
import dev.tiller.queue.ordering.StoredMessage;
import dev.tiller.queue.ordering.TailPartition;
import dev.tiller.queue.outbox.Outbox;
import dev.tiller.queue.outbox.WaiterList;
import dev.tiller.queue.runtime.DependentTask;
import dev.tiller.queue.runtime.ShardRuntime;
import dev.tiller.queue.runtime.Tables;
import dev.tiller.queue.runtime.WorkBudget.Reservation;
import dev.tiller.shard.RowKey;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Deletes a queue's messages, a bounded number at a time. */
public final class QueuePurger {
  private static final int PAGES_PER_STEP = 8;

  /** The caller of {@link #purgePage}. */
  interface Step extends DelayedMessages.PurgeCallback {
    /** Runs {@code action} after all {@code decisions}, or else {@code cleanup}. */
    default void awaitDecisions(List<WaiterList> decisions, Runnable action, Runnable cleanup) {
      DependentTask operation = new DependentTask();
      for (WaiterList decision : decisions) {
        operation.addDependency();
        decision.addWaiter(operation::resolveDependency);
      }
      operation.start(action);
    }

    /** Is called after the last wait. If it returns false, the step ends without a result. */
    default boolean tryStartDeleting() {
      return true;
    }
  }

  private final ShardRuntime runtime;
  private final DelayedMessages delayedMessages;
  private final KeyTable keys;
  private final KeyEditor editor;
  private final LeaseTable leases;
  private final GrowthLimiter growth;
  private final Outbox outbox;
  private final MessageReader reader;
  private final TailPurger tailPurger;

  /** Creates a purger. */
  public QueuePurger(
      ShardRuntime runtime,
      DelayedMessages delayedMessages,
      KeyTable keys,
      KeyEditor editor,
      LeaseTable leases,
      GrowthLimiter growth,
      Outbox outbox) {
    this.runtime = runtime;
    this.delayedMessages = delayedMessages;
    this.keys = keys;
    this.editor = editor;
    this.leases = leases;
    this.growth = growth;
    this.outbox = outbox;
    reader = new MessageReader(runtime.store);
    tailPurger = new TailPurger(runtime, editor.getTails());
  }

  /**
   * Purges timers, delayed messages or keys, depending on the table of {@code from}. The messages
   * that arrived at or after the shard's counter {@code cutoff} stay.
   */
  void purgePage(RowKey from, long cutoff, Step step) {
    int queueId = RouteKeys.getQueueId(from.routeKey());
    growth.recordPurge(queueId);
    if (from.table() != Tables.KEY) {
      delayedMessages.purgePage(from, PAGES_PER_STEP, cutoff, step::tryStartDeleting, step);
    } else {
      DependentTask load = new DependentTask();
      QueueState queue = keys.getQueues().acquireQueue(queueId, load);
      load.start(() -> purgeMessages(queue, from, cutoff, step));
    }
  }

  /** Deletes the garbage rows of a deleted queue's tail, and then runs {@code onDeleted}. */
  void deleteTail(int queueId, Runnable onDeleted) {
    if (editor.getTails().tryDeletePartitions(keys.getQueues().getQueue(queueId))) {
      onDeleted.run();
    } else {
      runtime.scheduleTask(runtime.timing.tickMs(), () -> deleteTail(queueId, onDeleted));
    }
  }

  /** Messages only move from the tail to their keys, so a partition goes before its keys. */
  private void purgeMessages(QueueState queue, RowKey from, long cutoff, Step step) {
    for (TailPartition partition : queue.getTail().listWaitingPartitions()) {
      int order = RowKey.of(Tables.KEY, partition.range.start()).compareTo(from);
      if (order == 0) {
        tailPurger.purgePage(queue, partition, cutoff, step);
        return;
      } else if (order > 0) {
        purgeKeys(queue, from, partition.range.start(), cutoff, step);
        return;
      }
    }
    purgeKeys(queue, from, queue.range.end(), cutoff, step);
  }

  private void purgeKeys(QueueState queue, RowKey from, long endKey, long cutoff, Step step) {
    Consumer<KeyPage> onAcquired =
        page ->
            step.awaitDecisions(
                outbox.getPrepares().listPendingDecisions(queue.queueId),
                () ->
                    runtime.reserveMove(
                        estimateReadBytes(page, cutoff),
                        reservation -> readKeys(page, cutoff, step, reservation)),
                () -> page.entries().forEach(keys::releaseKey));
    int maxCount = runtime.sizes.pageRows();
    queue.awaitAdmittedKeys(
        runtime.store,
        () -> KeyPage.acquirePage(runtime, keys, from, endKey, maxCount, List.of(), onAcquired));
  }

  private long estimateReadBytes(KeyPage page, long cutoff) {
    long byteCount = 0;
    for (KeyEntry entry : page.entries()) {
      if (entry.needsReadToDiscard()) {
        byteCount += entry.getMessageCount() * entry.getMaxMessageBytes();
      } else if (editor.getRecentArrivals().mayHaveArrivalSince(entry, cutoff)) {
        byteCount += entry.getMaxMessageBytes();
      }
    }
    return Math.min(byteCount, (long) runtime.sizes.pageBytes() * PAGES_PER_STEP);
  }

  private void readKeys(KeyPage page, long cutoff, Step step, Reservation reservation) {
    DependentTask operation = new DependentTask(runtime.batchGate);
    List<KeyDeletion> deletions = new ArrayList<>();
    long remainingCount = (long) runtime.sizes.pageRows() * PAGES_PER_STEP;
    long remainingBytes = (long) runtime.sizes.pageBytes() * PAGES_PER_STEP;
    for (KeyEntry entry : page.entries()) {
      int count = (int) Math.min(entry.getMessageCount(), remainingBytes > 0 ? remainingCount : 0);
      long messageBytes = entry.getMaxMessageBytes();
      if (entry.needsReadToDiscard() && count > 0) {
        count = (int) Math.min(count, 1 + remainingBytes / (1 + messageBytes));
      }
      KeyDeletion deletion = new KeyDeletion(entry, count);
      if (entry.needsReadToDiscard()) {
        deletion.readMessages(count, cutoff, operation);
        remainingBytes -= count * messageBytes;
      } else if (editor.getRecentArrivals().mayHaveArrivalSince(entry, cutoff)) {
        deletion.searchCutoff(0, deletion.endSequence - 1, cutoff, operation);
        remainingBytes -= messageBytes;
      }
      deletions.add(deletion);
      remainingCount -= count;
    }
    operation.start(
        () -> {
          reservation.release();
          deleteMessages(page, deletions, step);
        });
  }

  private void deleteMessages(KeyPage page, List<KeyDeletion> deletions, Step step) {
    if (!step.tryStartDeleting()) {
      page.entries().forEach(keys::releaseKey);
      return;
    }
    long purgedCount = 0;
    for (KeyDeletion deletion : deletions) {
      purgedCount += deletion.deleteMessages();
    }
    RowKey nextKey =
        deletions.stream()
            .filter(deletion -> !deletion.isComplete())
            .map(deletion -> deletion.entry.getRowKey())
            .findFirst()
            .orElse(page.nextKey());
    keys.releasePurgedKeys(page.entries());
    step.onPurged(purgedCount, nextKey);
  }

  /** The first messages of one key, which workers may consume while the step waits. */
  private final class KeyDeletion {
    private final KeyEntry entry;

    /** The messages with lower sequences are deleted. */
    private long endSequence;

    /** The messages that precede {@link #endSequence}, if they were read. */
    private List<StoredMessage> messages = List.of();

    /** The message at {@link #endSequence} arrived at or after the cutoff. */
    private boolean reachedCutoff;

    KeyDeletion(KeyEntry entry, int count) {
      this.entry = entry;
      endSequence = entry.getHeadSequence() + count;
    }

    void readMessages(int count, long cutoff, DependentTask operation) {
      operation.addDependency();
      reader.readRemainingMessages(
          entry,
          0,
          count,
          result -> {
            messages =
                result.stream().takeWhile(message -> message.getArrivalNumber() < cutoff).toList();
            endSequence -= result.size() - messages.size();
            reachedCutoff = messages.size() < result.size();
            operation.resolveDependency();
          });
    }

    /**
     * Lowers {@link #endSequence} to the first message from {@code cutoff} on, by bisection. Those
     * below {@code minSequence} are known to precede it, and {@code probeSequence} is read next.
     */
    void searchCutoff(long minSequence, long probeSequence, long cutoff, DependentTask operation) {
      if (Math.max(minSequence, entry.getHeadSequence()) >= endSequence) {
        return;
      }
      long sequence = Math.max(probeSequence, entry.getHeadSequence());
      long startSequence = Math.max(minSequence, entry.getHeadSequence());
      operation.addDependency();
      reader.readRemainingMessages(
          entry,
          sequence - entry.getHeadSequence(),
          1,
          result -> {
            boolean precedesCutoff = result.isEmpty() || result.get(0).getArrivalNumber() < cutoff;
            if (!precedesCutoff) {
              endSequence = sequence;
              reachedCutoff = true;
            }
            long nextMinSequence = precedesCutoff ? sequence + 1 : startSequence;
            searchCutoff(nextMinSequence, (nextMinSequence + endSequence) / 2, cutoff, operation);
            operation.resolveDependency();
          });
    }

    /** Returns the number of deleted messages. */
    int deleteMessages() {
      // The next step returns to a key that has been prepared or has got a body row or timer
      // meanwhile, or whose deletions do not fit in the batch.
      if (endSequence <= entry.getHeadSequence()
          || runtime.store.isBatchFull()
          || entry.isPrepared()
          || (entry.needsReadToDiscard() && messages.isEmpty())) {
        return 0;
      }
      int count = (int) (endSequence - entry.getHeadSequence());
      if (entry.getLease() != null) {
        leases.revokeLease(entry);
      }
      int deletedCount = 0;
      do {
        if (messages.isEmpty()) {
          editor.discardMessages(entry, 1);
        } else {
          editor.discardMessages(
              entry, List.of(messages.get(messages.size() - count + deletedCount)));
        }
      } while (++deletedCount < count && !runtime.store.isBatchFull());
      return deletedCount;
    }

    boolean isComplete() {
      return entry.getMessageCount() == 0
          || (reachedCutoff && entry.getHeadSequence() >= endSequence);
    }
  }
}
