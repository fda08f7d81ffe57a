package dev.tiller.queue.ordering;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.tiller.queue.rows.KeyRow;
import dev.tiller.queue.rows.TtlPauseRow;
import dev.tiller.queue.runtime.DependentTask;
import dev.tiller.queue.runtime.MemoryBudget;
import dev.tiller.queue.runtime.Tables;
import dev.tiller.shard.RowKey;
import dev.tiller.shard.RowStore;
import dev.tiller.transport.buffer.BufferWriter;
import dev.tiller.transport.buffer.SharedBuffer;
import java.util.List;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * An ordering key in memory: its row and its membership of the shard's indexes. An unkeyed message
 * has a synthetic key of its own. Only this package changes an entry; others use {@link KeyEditor}.
 */
public final class KeyEntry {
  /** The heap size of an entry with its lease and index nodes, without the key's bytes. */
  static final int BASE_BYTES = 370;

  /** The size of a row with a lease, without its key and error. */
  private static final int ROW_OVERHEAD_BYTES = 80;

  public final long routeKey;

  /** The ordering key or the synthetic key. It must not be modified. */
  public final byte[] key;

  public final QueueState queue;

  /** The hash in the {@link KeyIndex}. */
  final int hash;

  // The contents of the row.
  boolean unkeyed;
  long headSequence;
  long messageCount;
  int maxMessageBytes;
  long headStoredAtMs;
  @Nullable Lease lease;
  int failedAttempts;
  long failureNumber;
  String lastError = "";
  boolean nacked;
  long retryAtMs;
  boolean parked;
  boolean awaitingOperator;
  boolean awaitingMove;
  boolean hasBodyRows;
  boolean hasStuckKeyRow;
  boolean hasTimers;
  String headTimerName = "";
  TtlPauseRow ttlPause = TtlPauseRow.getDefaultInstance();

  /** The first message's row, from its admission until its grant, if memory allows. */
  @Nullable SharedBuffer headRow;

  /** If false, {@link #headStoredAtMs} may be the time of a message that has been removed. */
  boolean headTimeExact;

  /** Non-null until the row has been read. */
  @Nullable List<DependentTask> loadWaiters;

  /** The last batch that changed the key, or 0 once that has committed. */
  long uncommittedBatch;

  /**
   * The negated {@link #getHeadTailPosition} if there is one, and otherwise {@link
   * #getLastMessagePosition}. A second field would cost 2% of the leases that fit in memory.
   */
  private long position = RowStore.NO_POSITION;

  boolean rowExists;
  int pinCount;
  boolean inReadyList;

  /** The time by which the {@link ReadyList} orders the key. */
  long readyRankMs;

  /** Excluded from delivery and eviction while it is being granted, blocked or dead-lettered. */
  boolean suspended;

  KeyTimers.@Nullable Bucket timerBucket;
  @Nullable KeyEntry previousInBucket;
  @Nullable KeyEntry nextInBucket;
  @Nullable KeyEntry previousInQueue;
  @Nullable KeyEntry nextInQueue;

  MemoryBudget.@Nullable Account chargedAccount;
  @Nullable DependentTask lastOperation;

  KeyEntry(long routeKey, byte[] key, int hash, QueueState queue) {
    this.routeKey = routeKey;
    this.key = key;
    this.hash = hash;
    this.queue = queue;
  }

  /** Returns a new view of {@link #key}. */
  public ByteString wrapKey() {
    return UnsafeByteOperations.unsafeWrap(key);
  }

  /** Returns the key of the entry's row, as a new object. */
  public RowKey getRowKey() {
    return new RowKey(Tables.KEY, routeKey, wrapKey());
  }

  /** Returns the heap size of the entry with its lease, without its error text. */
  public int getBaseBytes() {
    return BASE_BYTES + key.length;
  }

  /** Returns whether the key's row and its queue's counts have been read, or need no read. */
  public boolean isLoaded() {
    return loadWaiters == null && queue.isLoaded();
  }

  public boolean isUnkeyed() {
    return unkeyed;
  }

  /** Returns the sequence of the first message. It changes whenever that message is removed. */
  public long getHeadSequence() {
    return headSequence;
  }

  /** Returns the number of messages, without those in the queue's tail. */
  public long getMessageCount() {
    return messageCount;
  }

  /** Returns an upper bound on the decoded size of each of the key's messages. */
  public int getMaxMessageBytes() {
    return maxMessageBytes;
  }

  public @Nullable Lease getLease() {
    return lease;
  }

  public int getFailedAttempts() {
    return failedAttempts;
  }

  /** Returns a number that identifies the first message's last failed attempt, or 0. */
  public long getFailureNumber() {
    return failureNumber;
  }

  public String getLastError() {
    return lastError;
  }

  /** Returns whether {@link #getLastError} is known to come from a worker. */
  public boolean isNacked() {
    return nacked;
  }

  /** Returns the shard clock time at which the backoff ends, or 0. */
  public long getRetryAtMs() {
    return retryAtMs;
  }

  public boolean isSuspended() {
    return suspended;
  }

  /** Returns whether the messages must be read before they can be discarded. */
  public boolean needsReadToDiscard() {
    return hasBodyRows || hasTimers;
  }

  /** Returns the name of the first message if it is a timer that is known not to be cancelled. */
  public String getHeadTimerName() {
    return headTimerName;
  }

  /** Returns whether a worker parked the key, which exempts it from dead-lettering. */
  public boolean isAwaitingOperator() {
    return awaitingOperator;
  }

  /** Returns whether max_attempts has parked the key for a move to the dead-letter queue. */
  public boolean isAwaitingMove() {
    return awaitingMove;
  }

  public boolean isParked() {
    return parked;
  }

  /** Orders {@code operation} after those passed here before. The entry must be acquired. */
  public void appendOperation(DependentTask operation) {
    operation.runAfter(lastOperation);
    lastOperation = operation;
  }

  /**
   * Makes {@code operation}, which must be appended next, wait until {@code wait} runs its second
   * argument. That starts with the key's row key once the earlier operations have run.
   */
  public void appendWait(DependentTask operation, BiConsumer<RowKey, Runnable> wait) {
    DependentTask barrier = new DependentTask();
    appendOperation(barrier);
    operation.addDependency();
    barrier.start(() -> wait.accept(getRowKey(), operation::resolveDependency));
  }

  /** Returns whether the key has a prepared commit that is undecided. */
  public boolean isPrepared() {
    return lease != null && lease.prepared;
  }

  /** Returns whether the key may be prepared once its appended operations have run. */
  public boolean mayBecomePrepared() {
    return isPrepared() || (lastOperation != null && !lastOperation.isFinished());
  }

  /** Returns whether the first message has failed. */
  public boolean isStuck() {
    return failedAttempts > 0;
  }

  /** Returns about the size of the key's row. A character of the error takes up to three bytes. */
  int estimateRowBytes() {
    return ROW_OVERHEAD_BYTES + key.length + 3 * lastError.length() + headTimerName.length();
  }

  /** Returns the position of the tail's row that holds the first message, or 0. */
  long getHeadTailPosition() {
    return Math.max(0, -position);
  }

  void setHeadTailPosition(long tailPosition) {
    position = -tailPosition;
  }

  /** Returns the position of the last message's row in the log, if this entry remembers it. */
  long getLastMessagePosition() {
    return Math.max(RowStore.NO_POSITION, position);
  }

  void setLastMessagePosition(long logPosition) {
    if (getHeadTailPosition() == 0) {
      position = logPosition;
    }
  }

  /** Returns the partition that has the row at {@link #getHeadTailPosition}. */
  TailPartition getTailPartition() {
    return requireNonNull(queue.getTail().findPartition(routeKey));
  }

  boolean isReady() {
    return messageCount > 0 && lease == null && retryAtMs == 0 && !parked && !suspended;
  }

  /** Returns whether the key is ready, but only for a worker that its queue does not have. */
  boolean isSkipped() {
    return queue.skipsTimers && !headTimerName.isEmpty() && isReady();
  }

  /** Returns whether the key belongs in the ready list and is not in it. */
  boolean canJoinReadyList() {
    return isReady() && !inReadyList && !isSkipped();
  }

  /** Moves the entry's size to {@code account}, or releases it if that is null. */
  void chargeMemory(MemoryBudget.@Nullable Account account) {
    if (account == chargedAccount) {
      return;
    }
    long sizeBytes = getBaseBytes() + 2L * lastError.length();
    if (chargedAccount != null) {
      chargedAccount.releaseBytes(sizeBytes);
    }
    if (account != null) {
      account.addBytes(sizeBytes);
    }
    chargedAccount = account;
  }

  /** Replaces {@link #headRow}, whose size {@code account} carries. */
  void cacheHeadRow(@Nullable SharedBuffer row, MemoryBudget.Account account) {
    if (headRow != null) {
      account.releaseBytes(headRow.getLength());
    }
    if (row != null) {
      account.addBytes(row.getLength());
    }
    headRow = row;
  }

  void setLastError(String error) {
    MemoryBudget.Account account = chargedAccount;
    chargeMemory(null);
    lastError = error;
    chargeMemory(account);
  }

  void applyRow(KeyRow row) {
    rowExists = true;
    unkeyed = row.getUnkeyed();
    headSequence = row.getHeadSequence();
    messageCount = row.getMessageCount();
    maxMessageBytes = row.getMaxMessageBytes();
    headStoredAtMs = row.getHeadStoredAtMs();
    lease = row.hasLease() ? new Lease(row.getLease()) : null;
    failedAttempts = row.getFailedAttempts();
    failureNumber = row.getFailureNumber();
    setLastError(row.getLastError());
    nacked = row.getNacked();
    retryAtMs = row.getRetryAtMs();
    parked = row.getParked();
    awaitingOperator = row.getAwaitingOperator();
    awaitingMove = row.getAwaitingMove();
    hasBodyRows = row.getHasBodyRows();
    hasStuckKeyRow = row.getHasStuckKeyRow();
    hasTimers = row.getHasTimers();
    headTimerName = row.getHeadTimerName();
    ttlPause = row.getTtlPause();
    setHeadTailPosition(row.getHeadTailPosition());
  }

  /** Starts a mutation of {@code table} whose key's suffix starts with {@link #key}. */
  BufferWriter beginRow(RowStore store, int table) {
    BufferWriter writer = store.beginRow(table, routeKey);
    writer.writeBytes(key, 0, key.length);
    return writer;
  }

  /** Starts a lookup in {@code table} whose key's suffix starts with {@link #key}. */
  BufferWriter beginLookup(RowStore store, int table) {
    BufferWriter writer = store.beginLookup(table, routeKey);
    writer.writeBytes(key, 0, key.length);
    return writer;
  }
}
