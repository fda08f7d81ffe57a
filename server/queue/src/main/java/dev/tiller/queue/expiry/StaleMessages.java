package dev.tiller.queue.expiry;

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
import dev.tiller.queue.ordering.MessageTtls;
import dev.tiller.queue.ordering.StoredMessage;
import dev.tiller.queue.ordering.TimerRows;
import dev.tiller.queue.outbox.HoldTracker;
import dev.tiller.queue.outbox.OutboxMemory;
import dev.tiller.queue.runtime.DependentTask;
import dev.tiller.queue.runtime.ShardRuntime;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps expired messages and cancelled timers from being delivered. Both stay in their key's order
 * until they are its first message, and are recognized by their own attributes then.
 */
public final class StaleMessages {
  /** What {@link #resolveHeads} did with one key. */
  public enum Outcome {
    /** Its first message has not expired. */
    UNCHANGED,
    /** Its first message was removed or confirmed, and the next decision needs another read. */
    CHANGED,
    /**
     * Its first message has expired, but is leased, is held or does not fit its dead-letter queue.
     */
    BLOCKED
  }

  /** The first messages of a key that its creator keeps in memory. */
  public static final class Head {
    final KeyEntry entry;
    final int maxCount;
    private long sequence;
    private List<StoredMessage> messages = List.of();
    private List<OutgoingMessage> deadLetters = List.of();
    private TimerRows.@Nullable Pin timer;
    private Outcome outcome = Outcome.UNCHANGED;

    /** The result of {@link MessageTtls#mayHaveOwnTtls} when the messages were read. */
    boolean mayHaveOwnTtls;

    /** Covers at most {@code maxCount} messages. */
    public Head(KeyEntry entry, int maxCount) {
      this.entry = entry;
      this.maxCount = maxCount;
    }

    public Outcome getOutcome() {
      return outcome;
    }
  }

  private static final String EXPIRY_ERROR = "the message expired before it was processed";

  private final ShardRuntime runtime;
  private final KeyTable keys;
  private final KeyEditor editor;
  private final MessageWriter writer;
  private final GrowthLimiter growth;
  private final OutboxMemory outboxMemory;
  private final HoldTracker holds;
  private final MessageReader reader;

  /** Creates an instance. */
  public StaleMessages(
      ShardRuntime runtime,
      KeyTable keys,
      KeyEditor editor,
      MessageWriter writer,
      GrowthLimiter growth,
      OutboxMemory outboxMemory,
      HoldTracker holds) {
    this.runtime = runtime;
    this.keys = keys;
    this.editor = editor;
    this.writer = writer;
    this.growth = growth;
    this.outboxMemory = outboxMemory;
    this.holds = holds;
    reader = new MessageReader(runtime.store);
  }

  public MessageTtls getTtls() {
    return editor.getTtls();
  }

  /**
   * Returns how many of a key's first {@code messages} can be leased without {@link #resolveHeads}.
   * A timer only starts a run, because the commit of an earlier message could cancel it.
   */
  public int countDeliverable(KeyEntry entry, List<StoredMessage> messages) {
    int count = 0;
    while (count < messages.size()
        && !mayBeCancelled(entry, messages, count)
        && !getTtls().isExpired(entry, messages.get(count).attributes())) {
      count++;
    }
    return count;
  }

  /**
   * Confirms or discards a timer at the head of each key, or else removes its leading expired
   * messages. All keys belong to one queue, and change in one task.
   */
  public void resolveHeads(List<Head> heads, Runnable onResolved) {
    DependentTask reads = new DependentTask();
    for (Head head : heads) {
      keys.acquireKey(head.entry.routeKey, head.entry.wrapKey(), reads);
      head.sequence = head.entry.getHeadSequence();
      reads.addDependency();
      reader.readMessages(
          head.entry,
          0,
          (int) Math.min(head.maxCount, head.entry.getMessageCount()),
          messages -> {
            head.messages = messages;
            head.mayHaveOwnTtls =
                !messages.isEmpty() && getTtls().mayHaveOwnTtls(head.entry, messages.get(0));
            reads.resolveDependency();
          });
    }
    reads.start(() -> pinRows(heads, onResolved));
  }

  /** Returns whether a key's expired message would have to wait for room as a dead letter. */
  public boolean isDeadLetterQueueFull(KeyEntry entry) {
    QueueDescriptor queue = runtime.catalog.findQueue(entry.queue.queueId);
    return queue != null
        && runtime.catalog.hasDeadLetterQueue(queue)
        && isRefusingDeadLetters(
            entry,
            RouteKeys.ofHash(queue.getSettings().getDeadLetterQueueId(), (int) entry.routeKey),
            1);
  }

  private static boolean mayBeCancelled(KeyEntry entry, List<StoredMessage> messages, int index) {
    return !messages.get(index).attributes().getTimerName().isEmpty()
        && (index > 0 || entry.getHeadTimerName().isEmpty());
  }

  private void pinRows(List<Head> heads, Runnable onResolved) {
    int queueId = heads.get(0).entry.queue.queueId;
    QueueDescriptor queue = runtime.catalog.findQueue(queueId);
    DependentTask operation = new DependentTask(runtime.batchGate);
    List<OutgoingMessage> deadLetters = new ArrayList<>();
    for (Head head : heads) {
      if (queue == null) {
        head.outcome = Outcome.BLOCKED;
        head.messages = List.of();
      } else if (!head.messages.isEmpty() && mayBeCancelled(head.entry, head.messages, 0)) {
        String name = head.messages.get(0).attributes().getTimerName();
        head.timer = editor.getTimerRows().pinRow(TimerRows.createKey(head.entry, name), operation);
      } else {
        selectExpiredMessages(head, queue);
        deadLetters.addAll(head.deadLetters);
      }
    }
    KeyPins pins = writer.pinKeysOfCopies(deadLetters, operation);
    operation.start(
        () -> {
          boolean settingsChanged = !Objects.equals(queue, runtime.catalog.findQueue(queueId));
          heads.forEach(head -> resolveHead(head, settingsChanged));
          keys.releasePurgedKeys(heads.stream().map(head -> head.entry).toList());
          pins.releaseKeys();
          onResolved.run();
        });
  }

  private void selectExpiredMessages(Head head, QueueDescriptor queue) {
    int count = 0;
    for (StoredMessage message : head.messages) {
      if (mayBeCancelled(head.entry, head.messages, count)
          || !getTtls().isExpired(head.entry, message.attributes())) {
        break;
      }
      if (holds.isHeld(message.attributes())) {
        // A dead letter would reveal part of a commit. The query releases it for the next attempt.
        holds.requestReleases(List.of(message.attributes().getHold()));
        head.outcome = Outcome.BLOCKED;
        break;
      }
      count++;
    }
    head.messages = head.messages.subList(0, count);
    if (runtime.catalog.hasDeadLetterQueue(queue)) {
      head.deadLetters =
          IntStream.range(0, count)
              .mapToObj(index -> createDeadLetter(head, index, queue))
              .toList();
    }
  }

  private static OutgoingMessage createDeadLetter(Head head, int index, QueueDescriptor queue) {
    StoredMessage message = head.messages.get(index);
    return DeadLetterMessages.createForFailure(
        message.toOutgoingMessage(head.entry),
        message.storedAtMs(),
        DeadLetterMessages.listSourceNames(message.attributes()),
        queue,
        index == 0 ? head.entry.getFailedAttempts() : 0,
        EXPIRY_ERROR);
  }

  private void resolveHead(Head head, boolean settingsChanged) {
    KeyEntry entry = head.entry;
    if (entry.getHeadSequence() != head.sequence || settingsChanged) {
      head.outcome = Outcome.CHANGED;
    } else if (!head.messages.isEmpty()) {
      if (entry.getLease() != null || isRefused(head)) {
        head.outcome = Outcome.BLOCKED;
      } else {
        head.outcome = Outcome.CHANGED;
        changeHead(head);
      }
    }
    if (head.timer != null) {
      head.timer.releaseRow();
    }
  }

  private boolean isRefused(Head head) {
    if (head.deadLetters.isEmpty()) {
      return false;
    }
    return isRefusingDeadLetters(
        head.entry, head.deadLetters.get(0).getRouteKey(), head.deadLetters.size());
  }

  private boolean isRefusingDeadLetters(KeyEntry entry, long routeKey, int count) {
    return growth.isOutOfSpace(routeKey)
        || outboxMemory.isRefusingRecord(entry.getRowKey(), routeKey, count);
  }

  private void changeHead(Head head) {
    KeyEntry entry = head.entry;
    StoredMessage first = head.messages.get(0);
    if (head.timer == null) {
      growth.recordRemoval(entry, head.messages);
      editor.expireMessages(entry, head.messages);
      for (OutgoingMessage deadLetter : head.deadLetters) {
        growth.recordMessage(MessageView.copyOf(deadLetter), null);
        writer.storeCopy(deadLetter);
        runtime.metrics.deadLetteredMessages.increment();
      }
      writer.forwardOutputs(entry);
    } else if (head.timer.isCurrent(first)) {
      editor.confirmHeadTimer(entry, first.attributes().getTimerName());
    } else {
      growth.recordRemoval(entry, List.of(first));
      editor.discardMessages(entry, List.of(first));
    }
  }
}
