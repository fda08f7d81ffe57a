package dev.tiller.queue.delivery;

import dev.tiller.protocol.WorkCost;
import dev.tiller.queue.ordering.KeyEntry;
import dev.tiller.queue.ordering.KeyStates;
import dev.tiller.queue.ordering.KeyTable;
import dev.tiller.queue.ordering.MessageReader;
import dev.tiller.queue.ordering.StoredMessage;
import dev.tiller.queue.outbox.HoldTracker;
import dev.tiller.queue.outbox.Outbox;
import dev.tiller.queue.runtime.Operation;
import dev.tiller.queue.runtime.ShardRuntime;
import dev.tiller.queue.runtime.ValueViews;
import dev.tiller.transport.buffer.SharedBuffer;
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
  private final MessageReader reader;
  private int loadingMessageCount;

  /** Creates a loader. */
  public RunLoader(
      ShardRuntime runtime, KeyTable keys, KeyStates states, Outbox outbox, HoldTracker holds) {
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
    if (messages.isEmpty() || countUnheldMessages(messages) < count || !states.findState(entry)) {
      return null;
    }
    Run run = new Run();
    run.messages = messages;
    run.state = states.getFoundState();
    chargeMemory(
        run, count * getMessageBytes(entry) + (run.state == null ? 0 : run.state.getLength()));
    chargeFlow(entry, count);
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
    chargeMemory(run, count * getMessageBytes(entry) + maxStateBytes);
    Operation stateRead = new Operation();
    stateRead.addDependency();
    states.readState(
        entry,
        state -> {
          run.state = state == null ? null : ValueViews.wrapValue(state);
          chargeMemory(run, (state == null ? 0L : state.size()) - maxStateBytes);
          stateRead.resolveDependency();
        });
    long headSequence = entry.getHeadSequence();
    readMessages(
        entry,
        count,
        stateRead,
        messages -> {
          loadingMessageCount -= count;
          subscribers.loadingMessageCount -= count;
          run.messages = entry.getHeadSequence() == headSequence ? messages : List.of();
          callback.accept(removeHeldMessages(entry, run));
        });
    chargeFlow(entry, count);
  }

  /**
   * Passes a key's first messages to {@code callback} once {@code stateRead} is ready too. Those
   * that are in memory are borrowed only then, which saves their copy.
   */
  private void readMessages(
      KeyEntry entry, int count, Operation stateRead, Consumer<List<StoredMessage>> callback) {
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
    return chooseRunLength(entry, maxRunLength) * getMessageBytes(entry) + getMaxStateBytes(entry);
  }

  private int chooseRunLength(KeyEntry entry, int maxRunLength) {
    // A message that has failed travels alone, so that it spends no other message's lease.
    long maxCount =
        entry.getFailedAttempts() > 0
            ? 1
            : Math.min(
                maxRunLength, Math.max(1, runtime.sizes.maxRunBytes() / getMessageBytes(entry)));
    return (int) Math.min(entry.getMessageCount(), maxCount);
  }

  private static long getMessageBytes(KeyEntry entry) {
    return (long) entry.getMaxMessageBytes() + MESSAGE_OVERHEAD_BYTES;
  }

  private static int getMaxStateBytes(KeyEntry entry) {
    return entry.isUnkeyed() ? 0 : entry.queue.getMaxStateBytes();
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
      holds.runWhenReleased(messages.get(0).attributes().getHold(), () -> keys.resumeKey(entry));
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

  private void chargeFlow(KeyEntry entry, int messageCount) {
    long costBytes =
        WorkCost.computeCost(messageCount, (long) messageCount * entry.getMaxMessageBytes());
    runtime.flows.getDeliveryFlow(entry.queue.queueId).chargeCost(costBytes);
  }

  private void chargeMemory(Run run, long byteCount) {
    run.heapBytes += byteCount;
    runtime.deliveryMemory.addBytes(byteCount);
  }
}
