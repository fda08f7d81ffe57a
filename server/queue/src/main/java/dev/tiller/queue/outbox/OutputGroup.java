package dev.tiller.queue.outbox;

import dev.tiller.protocol.waits.WaitSampler;
import dev.tiller.shard.RowKey;
import org.jspecify.annotations.Nullable;

/**
 * The outbox records of one commit or send. It is complete once their destinations have stored them
 * and the previous group of the same owner is complete.
 */
sealed class OutputGroup permits PreparedGroup {
  /** What a stream may do with the records. Only a {@link PreparedGroup} changes its state. */
  enum State {
    /** They have rows, and may be sent in any number of transfers. */
    WRITTEN,
    /** They are only in memory, and must be sent in one transfer. */
    PREPARED,
    /** Neither they nor later records of their streams may be sent. */
    BLOCKING,
    /** They are stored or dropped, so a stream skips them. */
    FINISHED
  }

  /** The position of the first record. */
  final long position;

  /** The number of records if they must become visible together, and otherwise 0. */
  final int atomicCount;

  final @Nullable RowKey owner;
  final WaiterList waiters = new WaiterList();
  int dependencyCount;

  /** What {@link OutboxMemory} has charged for the records. */
  int heapBytes;

  State state = State.WRITTEN;

  /** A wait for this group has timed out, so later ones end at once. */
  boolean overdue;

  @Nullable OutputGroup successor;

  /** When the first record was committed and passed to the sender. */
  long transferStartMs = WaitSampler.NOT_WAITING;

  /** The head of the list that {@link OutboxRecord#previousInGroup} links. */
  @Nullable OutboxRecord lastRecord;

  OutputGroup(long position, int atomicCount, @Nullable RowKey owner) {
    this.position = position;
    this.atomicCount = atomicCount;
    this.owner = owner;
  }

  /** Returns a record that is not stored, in amortized constant time, or null. */
  @Nullable OutboxRecord findUnstoredRecord() {
    while (lastRecord != null && lastRecord.stored) {
      lastRecord = lastRecord.previousInGroup;
    }
    return lastRecord;
  }

  /** Runs {@code action} once the group is complete, which may be now. */
  void runWhenComplete(Runnable action) {
    if (dependencyCount == 0) {
      action.run();
    } else {
      waiters.addWaiter(action);
    }
  }
}
