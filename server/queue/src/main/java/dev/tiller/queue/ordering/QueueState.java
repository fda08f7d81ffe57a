package dev.tiller.queue.ordering;

import dev.tiller.protocol.Limits;
import dev.tiller.protocol.RouteKeys;
import dev.tiller.queue.flow.LeaseDurationEstimator;
import dev.tiller.queue.rows.QueueRow;
import dev.tiller.queue.rows.QueueRowOrBuilder;
import dev.tiller.queue.runtime.DependentTask;
import dev.tiller.shard.KeyRange;
import dev.tiller.shard.RowKey;
import dev.tiller.shard.RowStore;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** One queue's part of the shard: its counts, its ready keys and the state of its paging. */
public final class QueueState {
  static final long NEVER = Long.MAX_VALUE;

  public final int queueId;

  /** The queue's route keys within this shard. */
  public final KeyRange range;

  public final QueueRate rate = new QueueRate();

  /** The heap of the queue's leases in memory. */
  public long leaseBytes;

  /** The number of those leases. */
  public long leaseCount;

  public final LeaseDurationEstimator leaseDuration = new LeaseDurationEstimator();

  /** The heap of the keys that wait in memory, such as for a hold or their own outputs. */
  public long suspendedBytes;

  final ReadyList readyKeys;
  final AgeCutoff ageCutoff = new AgeCutoff();
  final QueueRow.Builder counts = QueueRow.newBuilder();

  /** Non-null until the counts have been read. */
  @Nullable List<DependentTask> loadWaiters = new ArrayList<>();

  boolean dirty;

  /** The start of the linked list of the queue's keys in memory. */
  @Nullable KeyEntry firstResidentKey;

  /** Null while every key row is in memory. */
  @Nullable SpilledKeyTimes spilledKeyTimes;

  /** Null until the queue's statistics are first requested. */
  @Nullable SpilledKeyCount spilledKeyCount;

  /** Non-null while the error that a split left in the message count is being measured. */
  @Nullable MessageRecount recount;

  /** Where the current scan cycle continues, or null between cycles. */
  @Nullable RowKey scanCursor;

  /** The shard clock time at which a key that is not in memory may be ready. */
  long nextCycleMs;

  /** The keys whose rows are being read. The queue may become fully resident meanwhile. */
  int loadingKeyCount;

  boolean pageRequested;
  boolean spilledInCycle;

  /** A worker has subscribed. Until then, the tail stays where it is. */
  boolean subscribed;

  /** Keys whose first message is a timer stay outside the ready list, and cause no scan. */
  boolean skipsTimers;

  /** {@link IdleKeyEvictor} has found the queue idle, and it has made no grant since. */
  boolean idle;

  /** The message count from which the queue needs its keys for sends. */
  long maxIdleMessageCount;

  /** The ticks in which that evictor has seen ready keys, since the last grant. */
  int ticksWithoutGrant;

  /** The monotonic time at which a ready key was last taken for a grant. */
  long lastGrantMs = Long.MIN_VALUE;

  /** The grants after which a page is read even if many keys are ready. */
  long grantsUntilPage;

  /** Null until it is needed, which for most queues is never. */
  private @Nullable QueueTail tail;

  /** Above the arrival number of each message with its own TTL that this leader has stored. */
  long ttlEndNumber;

  QueueState(int queueId, KeyRange range, LongSupplier wallClock) {
    this.queueId = queueId;
    this.range = range;
    readyKeys = new ReadyList(wallClock);
    spilledKeyTimes = new SpilledKeyTimes(range, SpilledKeyTimes.Bound.UNKNOWN);
  }

  /** Returns whether the counts have been read. */
  public boolean isLoaded() {
    return loadWaiters == null;
  }

  public QueueRowOrBuilder getCounts() {
    return counts;
  }

  /** Returns the number of messages in this shard, leased and delayed ones included. */
  public long getDepth() {
    return counts.getMessageCount() - counts.getMessageCountError() + getDelayedDepth();
  }

  /** Returns the part of {@link #getDepth} that is not yet due. */
  public long getDelayedDepth() {
    return counts.getDelayIndexRowCount() + counts.getUnindexedTimerCount();
  }

  /** Returns false only if no message of this shard is in its key's order. */
  public boolean mayHaveDueMessages() {
    boolean isEstimate = getRangeShare() < 1 && !counts.hasMessageCountError();
    return isEstimate ? !hasNoKeys() : getDepth() > getDelayedDepth();
  }

  /** Returns the fraction of the queue's route keys that this shard has. */
  public double getRangeShare() {
    return (double) (range.end() - range.start()) / RouteKeys.getQueueEnd(0);
  }

  /** Returns an upper bound on the size of each key's state. */
  public int getMaxStateBytes() {
    return counts.getHasStates() && !counts.hasMaxStateBytes()
        ? Limits.MAX_STATE_BYTES
        : counts.getMaxStateBytes();
  }

  /** Returns the number of ready keys in memory. */
  public int getReadyKeyCount() {
    return readyKeys.size();
  }

  /** Returns whether more ready keys may be about to be read. */
  public boolean isLoadingKeys() {
    return loadWaiters != null || pageRequested || hasTail();
  }

  /** Returns whether messages wait in the tail. */
  public boolean hasTail() {
    return getTailLength() > 0;
  }

  /** Returns the number of messages in the tail. */
  public long getTailLength() {
    return tail == null ? 0 : tail.waitingCount;
  }

  /** Returns an upper bound on the age of the tail's messages, or 0 if it has none. */
  public long getTailAgeMs(long wallClockMs) {
    long ageMs = 0;
    for (TailPartition partition : getPartitions()) {
      if (partition.getWaitingCount() > 0) {
        ageMs = Math.max(ageMs, wallClockMs - partition.headStoredAtMs);
      }
    }
    return ageMs;
  }

  /** Returns about how many keys workers could take now, those in the tail included. */
  public long estimateAvailableKeyCount() {
    return readyKeys.size() + getTailLength();
  }

  /** Runs {@code action}, possibly inline, once scans see the keys of all admitted messages. */
  public void awaitAdmittedKeys(RowStore store, Runnable action) {
    if (tail != null && tail.lastAdmissionBatch > store.getCommittedBatch()) {
      store.afterCommit(action);
    } else {
      action.run();
    }
  }

  /** Returns whether the ready list is limited to one key. */
  boolean isIdle() {
    return idle && !needsKeysForSends();
  }

  /** Returns whether many messages have arrived, which join their keys now or soon. */
  boolean needsKeysForSends() {
    boolean keepsTail = tail != null && hasTail() && tail.countedKeys == null && !tail.admitsAll;
    return !keepsTail && counts.getMessageCount() >= maxIdleMessageCount;
  }

  boolean isTailPinned() {
    return tail != null && tail.pinCount > 0;
  }

  boolean needsAdmission() {
    return tail != null && (tail.waitingCount > 0 || !tail.pageRequests.isEmpty());
  }

  List<TailPartition> listStoredPartitions() {
    return tail == null ? List.of() : tail.listStoredPartitions();
  }

  List<TailPartition> getPartitions() {
    return tail == null ? List.of() : tail.partitions;
  }

  /** Returns the tail, which may have no partitions. */
  public QueueTail getTail() {
    if (tail == null) {
      tail = new QueueTail();
    }
    return tail;
  }

  /**
   * Returns about when the next message to be delivered was stored, or Long.MAX_VALUE if there is
   * none.
   */
  public long getOldestStoredAtMs() {
    KeyEntry entry = readyKeys.peekFirst();
    return entry == null ? NEVER : entry.headStoredAtMs;
  }

  /** Returns whether every key row is in memory, so that any other key needs no read. */
  boolean isFullyResident() {
    return spilledKeyTimes == null;
  }

  boolean hasNoKeys() {
    return isFullyResident() && firstResidentKey == null && !hasTail();
  }

  void linkResidentKey(KeyEntry entry) {
    entry.nextInQueue = firstResidentKey;
    if (firstResidentKey != null) {
      firstResidentKey.previousInQueue = entry;
    }
    firstResidentKey = entry;
  }

  void unlinkResidentKey(KeyEntry entry) {
    if (entry.previousInQueue == null) {
      firstResidentKey = entry.nextInQueue;
    } else {
      entry.previousInQueue.nextInQueue = entry.nextInQueue;
    }
    if (entry.nextInQueue != null) {
      entry.nextInQueue.previousInQueue = entry.previousInQueue;
    }
    entry.previousInQueue = null;
    entry.nextInQueue = null;
  }

  /** Records that a key with messages has left memory. */
  void recordSpilledKey(KeyEntry entry) {
    if (spilledKeyTimes == null) {
      spilledKeyTimes = new SpilledKeyTimes(range, SpilledKeyTimes.Bound.EMPTY);
    }
    spilledKeyTimes.recordKey(entry.getRowKey(), entry.headStoredAtMs);
    spilledInCycle = true;
  }

  /** Returns a lower bound on the wall clock times at which the due messages were stored. */
  long getMinStoredAtMs() {
    // The count of a part of a queue is an estimate.
    return counts.getMessageCount() == 0 && getRangeShare() == 1
        ? NEVER
        : counts.getMinStoredAtMs();
  }

  /** Reports that a key has gained {@code delta} messages. */
  void recordCountChange(KeyEntry entry, long delta) {
    if (recount != null) {
      recount.recordChange(entry, delta);
    }
  }

  /** If the queue is known to be empty, learns its count's error and resets its time bound. */
  void calibrateDepth() {
    if (hasNoKeys()) {
      if (getRangeShare() < 1) {
        counts.setMessageCountError(counts.getMessageCount());
      }
      counts.setMinStoredAtMs(NEVER);
    }
  }
}
