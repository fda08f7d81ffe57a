package dev.tiller.queue.delivery;

import dev.tiller.protocol.DecodedSize;
import dev.tiller.protocol.WorkCost;
import dev.tiller.protocol.packed.MessageContent;
import dev.tiller.queue.expiry.StaleMessages;
import dev.tiller.queue.ordering.KeyEntry;
import dev.tiller.queue.ordering.KeyStates;
import dev.tiller.queue.ordering.KeyTable;
import dev.tiller.queue.ordering.MessageReader;
import dev.tiller.queue.ordering.StoredMessage;
import dev.tiller.queue.outbox.HoldTracker;
import dev.tiller.queue.outbox.Outbox;
import dev.tiller.queue.runtime.DependentTask;
import dev.tiller.queue.runtime.ShardRuntime;
import dev.tiller.queue.runtime.ValueViews;
import dev.tiller.transport.buffer.SharedBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Reads the messages and the state that the next grant of a key carries. */
public final class RunLoader {
  /** The heap that a message in a grant needs beyond its row's size. */
  private static final int MESSAGE_OVERHEAD_BYTES = 200;

  /** The messages, in pages, that a shard reads at a time. */
  private static final int READ_AHEAD_PAGES = 4;

  private static final int QUEUE_RESERVES_PER_PAGE = 16;

  /**
   * A deliverable run, whose views are valid until the task ends or writes to the store. Its
   * receiver must release {@code heapBytes} of delivery memory.
   */
  static final class Run {
    List<StoredMessage> messages = List.of();
    @Nullable SharedBuffer state;
    long heapBytes;
  }

  private final ShardRuntime runtime;
  private final KeyTable keys;
  private final KeyStates states;
  private final Outbox outbox;
  private final HoldTracker holds;
  private final StaleMessages staleMessages;
  private final MessageReader reader;
  private int loadingMessageCount;

  /** Creates a loader. */
  public RunLoader(
      ShardRuntime runtime,
      KeyTable keys,
      KeyStates states,
      Outbox outbox,
      HoldTracker holds,
      StaleMessages staleMessages) {
    this.staleMessages = staleMessages;
    this.runtime = runtime;
    this.keys = keys;
    this.states = states;
    this.outbox = outbox;
    this.holds = holds;
    reader = new MessageReader(runtime.store);
  }

  /**
   * Returns false if more reads would only lengthen the queue of the disk. Each queue may always
   * read a few messages, so a backlog does not limit the others to one grant per read latency.
   */
  boolean canStartLoad(QueueSubscribers subscribers) {
    int pageRows = runtime.sizes.pageRows();
    return loadingMessageCount < READ_AHEAD_PAGES * pageRows
        || subscribers.loadingMessageCount <= pageRows / QUEUE_RESERVES_PER_PAGE;
  }

  /** Returns the next run of a key, or null if it needs {@link #loadRun}. */
  @Nullable Run borrowRun(KeyEntry entry, int maxRunLength) {
    if (outbox.hasRecords(entry)) {
      return null;
    }
    int count = chooseRunLength(entry, maxRunLength);
    List<StoredMessage> messages = reader.borrowMessages(entry, count);
    if (messages.isEmpty()
        || countUnheldMessages(messages) < count
        || staleMessages.countDeliverable(entry, messages) < count
        || (count < getMaxCount(entry, maxRunLength) && isUndersized(measureMessages(messages)))
        || !states.findState(entry)) {
      return null;
    }
    Run run = new Run();
    run.messages = messages;
    run.state = states.getFoundState();
    chargeMemory(
        run, count * getMessageBytes(entry) + (run.state == null ? 0 : run.state.getLength()));
    chargeGrant(entry, count);
    return run;
  }

  /**
   * Passes the next run of a suspended key to {@code callback}, which may run inline and must
   * resume the key. If the key has nothing deliverable, the loader passes null instead, and resumes
   * the key itself when that changes.
   */
  void loadRun(
      QueueSubscribers subscribers,
      KeyEntry entry,
      int maxRunLength,
      Consumer<@Nullable Run> callback) {
    if (outbox.hasRecords(entry)) {
      outbox.runWhenStored(entry.getRowKey(), () -> keys.resumeKey(entry));
      callback.accept(null);
      return;
    }
    int count = chooseRunLength(entry, maxRunLength);
    int maxStateBytes = getMaxStateBytes(entry);
    loadingMessageCount += count;
    subscribers.loadingMessageCount += count;
    Run run = new Run();
    long reservedBytes = estimateMessageBytes(entry, maxRunLength);
    chargeMemory(run, reservedBytes + maxStateBytes);
    DependentTask stateRead = new DependentTask();
    stateRead.addDependency();
    states.readState(
        entry,
        state -> {
          run.state = state == null ? null : ValueViews.wrapValue(state);
          chargeMemory(run, (state == null ? 0L : state.size()) - maxStateBytes);
          stateRead.resolveDependency();
        });
    long headSequence = entry.getHeadSequence();
    Consumer<List<StoredMessage>> onRead =
        messages -> {
          loadingMessageCount -= count;
          subscribers.loadingMessageCount -= count;
          run.messages = entry.getHeadSequence() == headSequence ? messages : List.of();
          chargeMemory(run, measureMessages(run.messages) - reservedBytes);
          chargeFlow(entry, Math.max(0, messages.size() - count), 0);
          finishRun(entry, run, callback);
        };
    int maxCount = getMaxCount(entry, maxRunLength);
    if (count < maxCount) {
      new SizedRead(entry, maxCount, messages -> stateRead.start(() -> onRead.accept(messages)))
          .readMessages();
    } else {
      readMessages(entry, count, stateRead, onRead);
    }
    chargeGrant(entry, count);
  }

  /**
   * Passes a key's first messages to {@code callback} once {@code stateRead} is ready too. Those
   * that are in memory are borrowed only then, which saves their copy.
   */
  private void readMessages(
      KeyEntry entry, int count, DependentTask stateRead, Consumer<List<StoredMessage>> callback) {
    if (reader.borrowMessages(entry, count).isEmpty()) {
      reader.readMessages(
          entry, 0, count, messages -> stateRead.start(() -> callback.accept(messages)));
      return;
    }
    long headSequence = entry.getHeadSequence();
    stateRead.start(
        () -> {
          boolean removed = entry.getHeadSequence() != headSequence;
          List<StoredMessage> messages = removed ? List.of() : reader.borrowMessages(entry, count);
          if (removed || !messages.isEmpty()) {
            callback.accept(messages);
          } else {
            reader.readMessages(entry, 0, count, callback);
          }
        });
  }

  /** Returns an upper bound on the heap of the run that {@link #loadRun} would read. */
  long estimateRunBytes(KeyEntry entry, int maxRunLength) {
    return estimateMessageBytes(entry, maxRunLength) + getMaxStateBytes(entry);
  }

  private long estimateMessageBytes(KeyEntry entry, int maxRunLength) {
    long messageBytes = getMessageBytes(entry);
    return Math.min(
        getMaxCount(entry, maxRunLength) * messageBytes,
        Math.max(messageBytes, runtime.sizes.maxRunBytes()));
  }

  /** Returns the number of messages that fit in a run even if each is as large as the largest. */
  private int chooseRunLength(KeyEntry entry, int maxRunLength) {
    return Math.min(getMaxCount(entry, maxRunLength), countFittingMessages(entry, 0));
  }

  private int countFittingMessages(KeyEntry entry, long usedBytes) {
    return (int) Math.max(1, (runtime.sizes.maxRunBytes() - usedBytes) / getMessageBytes(entry));
  }

  /** A message that has failed travels alone, so that it spends no other message's lease. */
  private static int getMaxCount(KeyEntry entry, int maxRunLength) {
    return (int)
        Math.min(entry.getMessageCount(), entry.getFailedAttempts() > 0 ? 1 : maxRunLength);
  }

  /** Returns whether a run of {@code runBytes} is worth another read. */
  private boolean isUndersized(long runBytes) {
    return runBytes < runtime.sizes.maxRunBytes() / 2;
  }

  private static long measureMessages(List<StoredMessage> messages) {
    long byteCount = 0;
    for (int index = 0; index < messages.size(); index++) {
      MessageContent content = messages.get(index).content();
      byteCount +=
          MESSAGE_OVERHEAD_BYTES
              + content.bytes().getLength()
              + (long) content.getHeaderCount() * DecodedSize.HEADER_BYTES;
    }
    return byteCount;
  }

  private static long getMessageBytes(KeyEntry entry) {
    return (long) entry.getMaxMessageBytes() + MESSAGE_OVERHEAD_BYTES;
  }

  private static int getMaxStateBytes(KeyEntry entry) {
    return entry.isUnkeyed() ? 0 : entry.queue.getMaxStateBytes();
  }

  /** Passes the deliverable part of a run that has been read to {@code callback}. */
  private void finishRun(KeyEntry entry, Run run, Consumer<@Nullable Run> callback) {
    int count = staleMessages.countDeliverable(entry, run.messages);
    if (count > 0 || run.messages.isEmpty() || countUnheldMessages(run.messages) == 0) {
      run.messages = count > 0 ? run.messages.subList(0, count) : run.messages;
      callback.accept(removeHeldMessages(entry, run));
      return;
    }
    StaleMessages.Head head = new StaleMessages.Head(entry, run.messages.size());
    // The credit stays reserved meanwhile, so that a receive without a wait time gets the next run.
    staleMessages.resolveHeads(
        List.of(head),
        () -> {
          runtime.deliveryMemory.releaseBytes(run.heapBytes);
          if (head.getOutcome() == StaleMessages.Outcome.BLOCKED) {
            runtime.scheduleTask(runtime.timing.tickMs(), () -> keys.resumeKey(entry));
          } else {
            keys.resumeKey(entry);
          }
          callback.accept(null);
        });
  }

  /** Returns the run up to its first held message, or null if that leaves nothing. */
  private @Nullable Run removeHeldMessages(KeyEntry entry, Run run) {
    List<StoredMessage> messages = run.messages;
    int count = countUnheldMessages(messages);
    if (count > 0) {
      run.messages = count < messages.size() ? messages.subList(0, count) : messages;
      return run;
    }
    runtime.deliveryMemory.releaseBytes(run.heapBytes);
    if (messages.isEmpty()) {
      keys.resumeKey(entry);
    } else {
      runtime.metrics.heldKeys.increment();
      staleMessages.getTtls().pauseTtls(entry);
      holds.resumeKeyWhenReleased(
          entry.queue.queueId,
          messages.get(0).attributes().getHold(),
          () -> staleMessages.getTtls().resumeTtls(entry, () -> keys.resumeKey(entry)));
    }
    return null;
  }

  private int countUnheldMessages(List<StoredMessage> messages) {
    int count = 0;
    while (count < messages.size() && !holds.isHeld(messages.get(count).attributes())) {
      count++;
    }
    return count;
  }

  private void chargeGrant(KeyEntry entry, int messageCount) {
    long byteCount = (long) messageCount * entry.getMaxMessageBytes();
    runtime.flows.chargeGrant(entry.queue.queueId, messageCount, byteCount);
  }

  private void chargeFlow(KeyEntry entry, int messageCount, long byteCount) {
    long costBytes = WorkCost.computeCost(messageCount, byteCount);
    runtime.flows.getDeliveryFlow(entry.queue.queueId).chargeCost(costBytes);
  }

  private void chargeMemory(Run run, long byteCount) {
    run.heapBytes += byteCount;
    runtime.deliveryMemory.addBytes(byteCount);
  }

  /**
   * Reads a run in steps, and sizes it by the rows that it finds. The key's bound on its messages
   * can be far too high, because it stays after the largest one has left.
   */
  private final class SizedRead {
    private final KeyEntry entry;
    private final long headSequence;
    private final Consumer<List<StoredMessage>> callback;
    private final List<StoredMessage> messages = new ArrayList<>();
    private final int maxCount;
    private long runBytes;
    private boolean reading;
    private boolean suspended;

    SizedRead(KeyEntry entry, int maxCount, Consumer<List<StoredMessage>> callback) {
      this.entry = entry;
      this.maxCount = maxCount;
      this.callback = callback;
      headSequence = entry.getHeadSequence();
    }

    /** Loops instead of recursing while the reads finish inline. */
    void readMessages() {
      while (messages.size() < maxCount
          && (messages.isEmpty() || isUndersized(runBytes))
          && entry.getHeadSequence() == headSequence) {
        int count = Math.min(maxCount - messages.size(), countFittingMessages(entry, runBytes));
        reading = true;
        reader.readMessages(entry, messages.size(), count, this::onMessagesRead);
        if (reading) {
          suspended = true;
          return;
        }
      }
      callback.accept(messages);
    }

    /** Only a step of one message can exceed the run's size. */
    private void onMessagesRead(List<StoredMessage> stepMessages) {
      runBytes += measureMessages(stepMessages);
      if (messages.isEmpty() || runBytes <= runtime.sizes.maxRunBytes()) {
        messages.addAll(stepMessages);
      }
      reading = false;
      if (suspended) {
        suspended = false;
        readMessages();
      }
    }
  }
}
