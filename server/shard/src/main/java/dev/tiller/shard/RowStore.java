package dev.tiller.shard;

import com.google.protobuf.ByteString;
import dev.tiller.transport.buffer.BufferWriter;
import dev.tiller.transport.buffer.SharedBuffer;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A leader's access to its shard's replicated rows, for one period of leadership.
 *
 * <p>Writes collect in the open batch, which a later task of the loop seals into one log entry, so
 * the writes of one task are atomic. Batches commit in order. {@link #get} and {@link #scan} see
 * only committed batches. {@link #readValue} and {@link #endLookup} also see uncommitted ones, and
 * copy nothing. Their views are valid until the task ends or anything else is written to the open
 * batch, so a value that is copied into a new row must be read immediately before the copy.
 *
 * <pre>{@code
 * BufferWriter writer = store.beginRow(table, routeKey);
 * writer.writeBytes(keySuffix);
 * store.beginValue();
 * writer.writeBytes(value);
 * long position = store.endInsert();
 * }</pre>
 *
 * <p>In a {@link RowKey#isListTable list table}, the rows of one route key form an append-only
 * list, whose values stay in the log and cost the store no work per row. A key's suffix is a list
 * position: 8 bytes, not negative. An inserted row must be above every row that the list has, and
 * should follow the last directly. A deletion trims the list: it deletes that position and all
 * lower ones. Lookups and {@link #get} may still find a trimmed row.
 *
 * <p>All methods and callbacks run on the shard's loop. No callback runs after {@link
 * ShardService#stop}.
 */
public interface RowStore {
  /** No write has this position. Positions increase with every mutation. */
  long NO_POSITION = 0;

  /** Receives the result of a point read. */
  interface ReadCallback {
    /** Receives the row's value, or null if there is no such row. */
    void onRead(@Nullable ByteString value);
  }

  /**
   * Starts a mutation in the open batch's log entry. The caller appends the key's suffix to the
   * result, and ends the mutation before it starts another.
   */
  BufferWriter beginRow(int table, long routeKey);

  /** Ends the key. What the caller appends next is the value. */
  void beginValue();

  /**
   * Ends a row that the caller knows to be absent, and returns its position. If it is deleted
   * before the next checkpoint, neither the row nor a tombstone reaches the checkpoint store.
   */
  long endInsert();

  /** Ends a row that may exist, and returns its position. */
  long endPut();

  /** Ends the key and deletes its row, which may exist. */
  void endDelete();

  /** Writes a row that the caller knows to be absent, like {@link #endInsert}. */
  default long insert(RowKey key, ByteString value) {
    writeRow(key, value);
    return endInsert();
  }

  /** Writes a row that may exist, and returns its position. */
  default long put(RowKey key, ByteString value) {
    writeRow(key, value);
    return endPut();
  }

  /** Deletes a row that may exist. */
  default void delete(RowKey key) {
    beginRow(key.table(), key.routeKey()).writeBytes(key.suffix());
    endDelete();
  }

  /**
   * Returns a view of the value that was written at {@code position}, even if it has been replaced,
   * or null if its entry has been released. No entry is released before its batch's callbacks ran.
   */
  @Nullable SharedBuffer readValue(long position);

  /** Starts a lookup in memory. The caller appends the key's suffix to the result. */
  BufferWriter beginLookup(int table, long routeKey);

  /** Finds the newest state of the row, committed or not, without reading the disk. */
  RowLookup endLookup();

  /** Returns a view of the value that the last lookup found. */
  SharedBuffer getFoundValue();

  /**
   * Makes the open batch a log entry even if it has no writes, and returns the number that {@link
   * ShardService#onBatchCommitted} will report.
   */
  long requestCommit();

  /**
   * Runs {@code task}, whose writes and actions join the open batch but need not make it a log
   * entry. The caller must ensure that something else does so soon.
   */
  default void runWithoutSealing(Runnable task) {
    task.run();
  }

  /**
   * Runs {@code action} once the open batch is committed and applied, in order of registration.
   * Even a batch without writes becomes a log entry, so the action also proves that this broker
   * still led the shard when it was registered.
   */
  void afterCommit(Runnable action);

  /**
   * Delays the replication of the open batch until {@code precondition} completes, on any thread.
   * If it fails, the leader discards that batch and all later ones, and steps down. A store that
   * does not replicate ignores it.
   */
  default void addPrecondition(CompletableFuture<?> precondition) {}

  /** Discards the batches that are not yet replicated, and ends this period of leadership. */
  void stepDown(String reason);

  /**
   * Returns whether the rows have a batch of a leader that has run while this replica did. The
   * shard has then not been restarted from copies of its disks since that batch.
   */
  default boolean hasLiveHistory() {
    return false;
  }

  /**
   * Makes the batch that is being sealed the service's last. Once its actions have run, the host
   * replaces the service. Call it in {@link ShardService#beforeSeal}.
   *
   * @return false, without any effect, during a split
   */
  default boolean tryRestartService() {
    return false;
  }

  /**
   * Does {@link #tryRestartService}, and extends the shard's range with that batch. Every shard up
   * to {@code endKey} must be retired, because brokers delete its replicas. It also returns false
   * until this broker has done so.
   */
  default boolean tryExtendRange(long endKey, long rangeVersion) {
    return false;
  }

  /** Returns the newest batch, open or not, in which this service has changed a table, or 0. */
  long getLastBatchOfTable(int table);

  /** Returns the clock that places the cuts of backups between the batches. */
  CutClock getCutClock();

  /** Returns the number of the open batch. Numbers start at 1 and increase. */
  long getOpenBatch();

  /** Returns the number of the newest committed batch, or 0. */
  long getCommittedBatch();

  /**
   * Reads a row as of some moment between this call and the callback, which runs inline if the row
   * is in memory. The disk reads of one loop iteration are batched.
   */
  void get(RowKey key, ReadCallback callback);

  /**
   * Reads like {@link #get}, but a small open batch may wait up to a millisecond for the callback,
   * so that the writes that need the row can join that batch.
   */
  default void getBeforeSeal(RowKey key, ReadCallback callback) {
    get(key, callback);
  }

  /**
   * Reads rows of one table from {@code from}, inclusive, to {@code to}, exclusive. Each row, or
   * its absence, is as of some moment between this call and the callback, which never runs inline.
   * A page ends once it has {@code maxRows} rows or at least {@code maxBytes}.
   */
  void scan(RowKey from, RowKey to, int maxRows, int maxBytes, Consumer<ScanResult> callback);

  /**
   * Returns whether the open batch has reached its target size. Work that does not come directly
   * from {@link ShardService#onCall} should then wait for the next batch, because the host cannot
   * seal one inside a task.
   */
  default boolean isBatchFull() {
    return false;
  }

  /**
   * Returns whether requests must wait until this shard's batches have committed, because those of
   * all shards exceed the broker's memory limit. Their rows can be far larger than the requests.
   */
  default boolean isBatchMemoryFull() {
    return false;
  }

  /** Counts bytes that {@link ShardService#beforeSeal} will write toward the open batch's size. */
  void reserveBytes(int byteCount);

  /** Returns whether the log, a majority or checkpoints lag so far that sends should be refused. */
  boolean isOverloaded();

  /**
   * Returns how much waits for the log, a majority or a checkpoint, whichever is most: 0 for
   * nothing, and 1 or more at that resource's limit.
   */
  double getWritePressure();

  /**
   * Returns how long a write waits behind earlier ones for the disks that commit it. The network's
   * delay does not count.
   */
  default double getWriteDelayMs() {
    return 0;
  }

  /** Returns the recent rate of the broker's log, divided among the busy shards that it leads. */
  default double getLogShareBytesPerS() {
    return 0;
  }

  /** Returns whether only the disk space reserved for draining the backlog is left. */
  default boolean isDiskFull() {
    return getDrainBytesPerMs() > 0;
  }

  /** Returns whether a voter has used half of its reserved disk space too. */
  default boolean isDiskReserveLow() {
    return getDiskReserve() != DiskReserve.SUFFICIENT;
  }

  /** Returns the reserve of the voter that has the least. */
  DiskReserve getDiskReserve();

  /**
   * Returns whether every voter can spare some of an {@link DiskReserve#EXHAUSTED} reserve for
   * outputs without which a queue cannot be consumed.
   */
  default boolean hasSpaceForBlockedOutputs() {
    return false;
  }

  /**
   * Returns the message bytes per millisecond that the shard may deliver while a voter's disk is
   * full, or 0 if none is.
   */
  long getDrainBytesPerMs();

  private void writeRow(RowKey key, ByteString value) {
    BufferWriter writer = beginRow(key.table(), key.routeKey());
    writer.writeBytes(key.suffix());
    beginValue();
    writer.writeBytes(value);
  }
}
