package dev.tiller.shard;

import com.google.protobuf.ByteString;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A leader's access to its shard's replicated rows, for one period of leadership.
 *
 * <p>Writes collect in the open batch, which a later task of the loop seals into one log entry, so
 * the writes of one task are atomic. Batches commit in order. Reads see only committed batches: a
 * service keeps what it wrote in memory until {@link #getCommittedBatch} reaches that batch.
 *
 * <p>All methods and callbacks run on the shard's loop. No callback runs after {@link
 * ShardService#stop}.
 */
public interface RowStore {
  /** Receives the result of a point read. */
  interface ReadCallback {
    /** Receives the row's value, or null if there is no such row. */
    void onRead(@Nullable ByteString value);
  }

  /**
   * Writes a row that the caller knows to be absent. If it is deleted before the next checkpoint,
   * neither the row nor a tombstone reaches the checkpoint store.
   */
  void insert(RowKey key, ByteString value);

  /** Writes a row that may exist. */
  void put(RowKey key, ByteString value);

  /** Deletes a row that may exist. */
  void delete(RowKey key);

  /**
   * Runs {@code action} once the open batch is committed and applied, in order of registration.
   * Even a batch without writes becomes a log entry, so the action also proves that this broker
   * still led the shard when it was registered.
   */
  void afterCommit(Runnable action);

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
   * Reads rows of one table from {@code from}, inclusive, to {@code to}, exclusive. Each row, or
   * its absence, is as of some moment between this call and the callback, which never runs inline.
   * A page ends once it has {@code maxRows} rows or at least {@code maxBytes}.
   */
  void scan(RowKey from, RowKey to, int maxRows, int maxBytes, Consumer<ScanResult> callback);

  /** Returns whether the log, a majority or checkpoints lag so far that sends should be refused. */
  boolean isOverloaded();

  /**
   * Returns how much waits for the log, a majority or a checkpoint, whichever is most: 0 for
   * nothing, and 1 or more at that resource's limit.
   */
  double getWritePressure();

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
   * Returns the message bytes per millisecond that the shard may deliver while a voter's disk is
   * full, or 0 if none is.
   */
  long getDrainBytesPerMs();
}
