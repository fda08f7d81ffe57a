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
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Moves the first message of each parked key to its queue's dead-letter queue, if it has one. The
 * move is atomic like a commit. Parking is its durable intent, so a new leader resumes it.
 */
public final class DeadLetterMover implements ShardComponent {
  /** Bounds the message bodies in memory. */
  private static final int MAX_CONCURRENT_MOVES = 16;

  private final ShardRuntime runtime;
  private final GrowthLimiter growth;
  private final OutboxMemory outboxMemory;
  private final KeyTable keys;
  private final KeyEditor editor;
  private final MessageWriter writer;
  private final MessageReader reader;
  private final CoalescingTimer timer;
  private final ArrayDeque<KeyEntry> waitingKeys = new ArrayDeque<>();

  /** They wait for the next tick without delaying the moves of other queues. */
  private final List<KeyEntry> refusedKeys = new ArrayList<>();

  /**
   * Queues with parked keys. One may get a dead-letter queue, or a stale catalog may learn of it.
   */
  private final Set<QueueState> watchedQueues = new LinkedHashSet<>();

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

  /** Takes over a parked key if its queue has a dead-letter queue. */
  public void onKeyParked(KeyEntry entry) {
    if (entry.isAwaitingOperator()) {
      return;
    }
    if (findSourceQueue(entry.queue) != null) {
      keys.suspendKey(entry);
      waitingKeys.add(entry);
      timer.scheduleWithin(0);
    } else {
      watchedQueues.add(entry.queue);
    }
  }

  /** Takes over the parked keys of the queues that have got a dead-letter queue. */
  @Override
  public void onTick() {
    if (!refusedKeys.isEmpty()) {
      waitingKeys.addAll(refusedKeys);
      refusedKeys.clear();
      timer.scheduleWithin(0);
    }
    watchedQueues.removeIf(
        queue -> {
          boolean hasTarget = findSourceQueue(queue) != null;
          if (hasTarget) {
            keys.reindexParkedKeys(queue);
          }
          return hasTarget || runtime.catalog.isDeleted(queue.queueId);
        });
  }

  private void startMoves() {
    while (moveCount < MAX_CONCURRENT_MOVES && !waitingKeys.isEmpty()) {
      KeyEntry entry = waitingKeys.remove();
      if (entry.isParked() && isOutboxFull(entry)) {
        refusedKeys.add(entry);
        continue;
      }
      moveCount++;
      int count = entry.isParked() ? 1 : 0;
      reader.readMessages(entry, 0, count, messages -> moveMessage(entry, messages));
    }
  }

  private boolean isOutboxFull(KeyEntry entry) {
    QueueDescriptor source = outboxMemory.isNearlyFull() ? findSourceQueue(entry.queue) : null;
    return source != null
        && outboxMemory.isRefusingRecord(
            entry.getRowKey(),
            RouteKeys.ofHash(source.getSettings().getDeadLetterQueueId(), (int) entry.routeKey),
            1);
  }

  private void moveMessage(KeyEntry entry, List<StoredMessage> messages) {
    QueueDescriptor source = findSourceQueue(entry.queue);
    if (source == null || messages.isEmpty()) {
      finishMove(entry);
      return;
    }
    OutgoingMessage original = messages.get(0).toOutgoingMessage(entry);
    OutgoingMessage copy =
        DeadLetterMessages.createForFailure(
            original,
            DeadLetterMessages.listSourceNames(messages.get(0).attributes()),
            source,
            entry.getFailedAttempts(),
            entry.getLastError());
    if (growth.isOutOfSpace(copy.getRouteKey())) {
      runtime.scheduleTask(runtime.timing.tickMs(), () -> finishMove(entry));
      return;
    }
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
          finishMove(entry);
        });
  }

  private void finishMove(KeyEntry entry) {
    keys.resumeKey(entry);
    runtime.store.afterCommit(
        () -> {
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
