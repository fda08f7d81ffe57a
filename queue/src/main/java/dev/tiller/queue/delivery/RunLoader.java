package dev.tiller.queue.delivery;

import com.google.protobuf.ByteString;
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

  /** A deliverable run. Its receiver must release {@code heapBytes} of delivery memory. */
  static final class Run {
    List<StoredMessage> messages = List.of();
    @Nullable ByteString state;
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
    if (outbox.hasRecords(entry.getRowKey())) {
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
    Operation operation = new Operation();
    operation.addDependency();
    states.readState(
        entry,
        state -> {
          run.state = state;
          chargeMemory(run, (state == null ? 0L : state.size()) - maxStateBytes);
          operation.resolveDependency();
        });
    long headSequence = entry.getHeadSequence();
    reader.readMessages(
        entry,
        0,
        count,
        messages ->
            operation.start(
                () -> {
                  loadingMessageCount -= count;
                  subscribers.loadingMessageCount -= count;
                  run.messages = entry.getHeadSequence() == headSequence ? messages : List.of();
                  callback.accept(removeHeldMessages(entry, run));
                }));
    long costBytes = WorkCost.computeCost(count, (long) count * entry.getMaxMessageBytes());
    runtime.flows.getDeliveryFlow(entry.queue.queueId).chargeCost(costBytes);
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
    int count = 0;
    while (count < messages.size() && !holds.isHeld(messages.get(count).header())) {
      count++;
    }
    if (count > 0) {
      run.messages = count < messages.size() ? messages.subList(0, count) : messages;
      return run;
    }
    runtime.deliveryMemory.releaseBytes(run.heapBytes);
    if (messages.isEmpty()) {
      keys.resumeKey(entry);
    } else {
      runtime.metrics.heldKeys.increment();
      holds.runWhenReleased(messages.get(0).header().getHold(), () -> keys.resumeKey(entry));
    }
    return null;
  }

  private void chargeMemory(Run run, long byteCount) {
    run.heapBytes += byteCount;
    runtime.deliveryMemory.addBytes(byteCount);
  }
}
