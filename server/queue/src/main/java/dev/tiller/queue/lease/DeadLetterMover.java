package dev.tiller.queue.lease;

import dev.tiller.protocol.RouteKeys;
import dev.tiller.protocol.packed.MessageView;
import dev.tiller.protocol.wire.OutgoingMessage;
import dev.tiller.protocol.wire.QueueDescriptor;
import dev.tiller.queue.enqueue.DeadLetterMessages;
import dev.tiller.queue.enqueue.GrowthLimiter;
import dev.tiller.queue.enqueue.KeyPins;
import dev.tiller.queue.enqueue.MessageWriter;
import dev.tiller.queue.ordering.KeyEditor;
import dev.tiller.queue.ordering.KeyEntry;
import dev.tiller.queue.ordering.KeyTable;
import dev.tiller.queue.ordering.MessageReader;
import dev.tiller.queue.ordering.QueueState;
import dev.tiller.queue.ordering.StoredMessage;
import dev.tiller.queue.outbox.OutboxMemory;
import dev.tiller.queue.runtime.CoalescingTimer;
import dev.tiller.queue.runtime.DependentTask;
import dev.tiller.queue.runtime.ShardComponent;
import dev.tiller.queue.runtime.ShardRuntime;
import dev.tiller.queue.runtime.WorkBudget.Reservation;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Moves the first message of each parked key to its queue's dead-letter queue, if it has one. The
 * move is atomic like a commit. Parking is its durable intent, so a new leader resumes it.
 */
public final class DeadLetterMover implements ShardComponent {
  private static final int MAX_CONCURRENT_MOVES = 16;

  /** Further keys stay outside memory until a sweep finds them. */
  private static final int MAX_WAITING_PAGES = 4;

  /** From this part of the memory for leases on, only the keys of the next moves wait. */
  private static final double MAX_USED_FRACTION = 0.75;

  private final ShardRuntime runtime;
  private final GrowthLimiter growth;
  private final OutboxMemory outboxMemory;
  private final KeyTable keys;
  private final KeyEditor editor;
  private final MessageWriter writer;
  private final MessageReader reader;
  private final CoalescingTimer timer;
  private final ArrayDeque<KeyEntry> waitingKeys = new ArrayDeque<>();

  /**
   * Queues with parked keys that the mover has not taken over. One may get a dead-letter queue, a
   * stale catalog may learn of it, or it may have room again.
   */
  private final Set<QueueState> watchedQueues = new LinkedHashSet<>();

  /** For each queue with keys that await a move, the fewest failed attempts among those keys. */
  private final Map<QueueState, Integer> minAttemptsByQueue = new LinkedHashMap<>();

  /** The queues that wait for a sweep. They take turns. */
  private final Set<QueueState> unsweptQueues = new LinkedHashSet<>();

  private boolean sweeping;
  private int moveCount;

  /** Creates a mover. */
  public DeadLetterMover(
      ShardRuntime runtime,
      KeyTable keys,
      KeyEditor editor,
      MessageWriter writer,
      GrowthLimiter growth,
      OutboxMemory outboxMemory) {
    this.runtime = runtime;
    this.growth = growth;
    this.outboxMemory = outboxMemory;
    this.keys = keys;
    this.editor = editor;
    this.writer = writer;
    reader = new MessageReader(runtime.store);
    timer = runtime.createTimer(this::startMoves);
  }

  /** Takes over a parked key if it can be moved soon. */
  public void onKeyParked(KeyEntry entry) {
    if (entry.isAwaitingOperator()) {
      return;
    }
    if (waitingKeys.size() < getMaxWaitingCount() && (canMoveKey(entry) || canUnparkKey(entry))) {
      keys.suspendKey(entry);
      waitingKeys.add(entry);
      timer.scheduleWithin(0);
    } else {
      watchedQueues.add(entry.queue);
      if (entry.isAwaitingMove()) {
        minAttemptsByQueue.merge(entry.queue, entry.getFailedAttempts(), Math::min);
      }
    }
  }

  /** Sweeps the watched queues that have a dead-letter queue, or allow further attempts. */
  @Override
  public void onTick() {
    minAttemptsByQueue
        .entrySet()
        .removeIf(
            watch -> {
              boolean allowsAttempt = isMoveCancelled(watch.getKey(), watch.getValue());
              if (allowsAttempt) {
                unsweptQueues.add(watch.getKey());
              }
              return allowsAttempt || runtime.catalog.isDeleted(watch.getKey().queueId);
            });
    watchedQueues.removeIf(
        queue -> {
          boolean hasTarget = findSourceQueue(queue) != null;
          if (hasTarget) {
            unsweptQueues.add(queue);
          }
          return hasTarget || runtime.catalog.isDeleted(queue.queueId);
        });
    if (!sweeping) {
      sweepNextQueue();
    }
  }

  private void sweepNextQueue() {
    sweeping = !unsweptQueues.isEmpty();
    if (sweeping) {
      QueueState queue = unsweptQueues.iterator().next();
      unsweptQueues.remove(queue);
      keys.reindexParkedKeys(
          queue, () -> 2 * waitingKeys.size() >= getMaxWaitingCount(), this::sweepNextQueue);
    }
  }

  private int getMaxWaitingCount() {
    return runtime.pinnedMemory.getUsedFraction() < MAX_USED_FRACTION
        ? Math.max(MAX_CONCURRENT_MOVES, MAX_WAITING_PAGES * runtime.sizes.pageRows())
        : MAX_CONCURRENT_MOVES;
  }

  private void startMoves() {
    while (moveCount < MAX_CONCURRENT_MOVES && !waitingKeys.isEmpty()) {
      KeyEntry entry = waitingKeys.remove();
      if (!canMoveKey(entry)) {
        if (canUnparkKey(entry)) {
          editor.unparkKey(entry);
        }
        keys.resumeKey(entry);
        continue;
      }
      moveCount++;
      runtime.reserveMove(
          entry.getMaxMessageBytes(),
          reservation -> {
            int count = entry.isParked() ? 1 : 0;
            reader.readMessages(
                entry, 0, count, messages -> moveMessage(entry, messages, reservation));
          });
    }
  }

  private boolean canUnparkKey(KeyEntry entry) {
    return entry.isAwaitingMove() && isMoveCancelled(entry.queue, entry.getFailedAttempts());
  }

  /** Returns whether a queue has lost its dead-letter queue, and allows a further attempt. */
  private boolean isMoveCancelled(QueueState source, int failedAttempts) {
    QueueDescriptor queue = runtime.catalog.findQueue(source.queueId);
    if (queue == null || queue.getSettings().getDeadLetterQueueId() != 0) {
      return false;
    }
    int maxAttempts = queue.getSettings().getMaxAttempts();
    return maxAttempts == 0 || maxAttempts > failedAttempts;
  }

  /** Returns whether a key is parked, and its queue has a dead-letter queue with room for it. */
  private boolean canMoveKey(KeyEntry entry) {
    QueueDescriptor source = findSourceQueue(entry.queue);
    if (source == null || !entry.isParked()) {
      return false;
    }
    long routeKey =
        RouteKeys.ofHash(source.getSettings().getDeadLetterQueueId(), (int) entry.routeKey);
    return !growth.isOutOfSpace(routeKey)
        && !outboxMemory.isRefusingRecord(entry.getRowKey(), routeKey, 1);
  }

  private void moveMessage(KeyEntry entry, List<StoredMessage> messages, Reservation reservation) {
    QueueDescriptor source = findSourceQueue(entry.queue);
    if (source == null || messages.isEmpty() || !canMoveKey(entry)) {
      finishMove(entry, reservation);
      return;
    }
    OutgoingMessage original = messages.get(0).toOutgoingMessage(entry);
    OutgoingMessage copy =
        DeadLetterMessages.createForFailure(
            original,
            messages.get(0).storedAtMs(),
            DeadLetterMessages.listSourceNames(messages.get(0).attributes()),
            source,
            entry.getFailedAttempts(),
            entry.getLastError());

    long headSequence = entry.getHeadSequence();
    DependentTask operation = new DependentTask(runtime.batchGate);
    KeyPins pins = writer.pinKeysOfCopies(List.of(copy), operation);
    operation.start(
        () -> {
          // Either queue may have been deleted, or the setting changed, during the reads.
          if (entry.isParked()
              && entry.getHeadSequence() == headSequence
              && Objects.equals(source, findSourceQueue(entry.queue))) {
            editor.discardMessages(entry, messages);
            growth.recordRemoval(entry, messages);
            growth.recordMessage(MessageView.copyOf(copy), null);
            writer.storeCopy(copy);
            writer.forwardOutputs(entry);
            runtime.metrics.deadLetteredMessages.increment();
          }
          pins.releaseKeys();
          finishMove(entry, reservation);
        });
  }

  private void finishMove(KeyEntry entry, Reservation reservation) {
    keys.resumeKey(entry);
    runtime.store.afterCommit(
        () -> {
          reservation.release();
          moveCount--;
          timer.scheduleWithin(0);
        });
  }

  /** Returns a queue's descriptor if it has a dead-letter queue. */
  private @Nullable QueueDescriptor findSourceQueue(QueueState source) {
    QueueDescriptor queue = runtime.catalog.findQueue(source.queueId);
    return queue != null && runtime.catalog.hasDeadLetterQueue(queue) ? queue : null;
  }
}
