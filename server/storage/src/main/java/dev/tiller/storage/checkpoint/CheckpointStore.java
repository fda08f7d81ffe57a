package dev.tiller.storage.checkpoint;

import com.google.protobuf.ByteString;
import dev.tiller.storage.CorruptionException;
import dev.tiller.storage.OutOfSpaceException;
import dev.tiller.storage.StorageException;
import java.util.List;
import java.util.function.Consumer;

/**
 * An ordered key-value store for rows that outlive the write-ahead log. Keys that start with the
 * byte 0xfd or 0xff are reserved. No damaged row makes keys on both sides of 0xfd unreadable.
 *
 * <p>Methods are thread-safe and block, so event loops must not call them. They throw {@link
 * CorruptionException} for damaged data, {@link OutOfSpaceException} on a full volume, and {@link
 * StorageException} for any other failure. A crash leaves a prefix of the written batches that
 * includes every flushed batch.
 */
public interface CheckpointStore extends CheckpointReader, AutoCloseable {
  /** Applies a batch atomically. It is visible at once and durable after {@link #flush}. */
  void write(CheckpointBatch batch);

  /** Starts a batch for loading many rows. By default it is an ordinary batch in memory. */
  default BulkBatch createBulkBatch() {
    CheckpointBatch batch = new CheckpointBatch();
    return new BulkBatch() {
      @Override
      public void put(ByteString key, ByteString value) {
        batch.put(key, value);
      }

      @Override
      public void finish() {}

      @Override
      public void write() {
        CheckpointStore.this.write(batch);
      }

      @Override
      public void close() {}
    };
  }

  /** Makes every batch written before this call durable. */
  void flush();

  /**
   * Opens a view of the batches written before this call. Its reads throw {@link
   * SnapshotExpiredException} once the store has recovered from a compaction of damaged rows.
   */
  CheckpointSnapshot openSnapshot();

  /** Returns the approximate size of the keys and values of the live rows in a range. */
  long estimateRangeBytes(ByteString startKey, ByteString endKey);

  /** Returns the space that the store occupies, deleted rows included. */
  StoreUsage getUsage();

  /**
   * Frees the disk space of deleted rows in a range, in time proportional to the range's size. The
   * store also does this in the background wherever deletions are dense.
   */
  void reclaimSpace(ByteString startKey, ByteString endKey);

  /** Scans like {@link #scan}, for a reader that needs the rows once, so nothing is cached. */
  default ScanResult scanOnce(ByteString startKey, ByteString endKey, long maxBytes) {
    return scan(startKey, endKey, Integer.MAX_VALUE, maxBytes);
  }

  /**
   * Scans like {@link #scanOnce}, but also through blocks with one flipped bit, or with damaged
   * values of which {@code references} have copies. That is slow. A wrong correction passes in
   * about one of 100,000 blocks, so the caller must confirm the rows.
   *
   * @param onDamagedBytes receives the bytes around the first damaged block, which stores with the
   *     same rows can use as a reference
   */
  ScanResult scanWithCorrection(
      ByteString startKey,
      ByteString endKey,
      long maxBytes,
      List<ByteString> references,
      Consumer<ByteString> onDamagedBytes);

  /**
   * Returns whether this or an earlier process has found damage. The store then still reads its
   * intact rows and takes writes, but frees no space, so its owner must replace it.
   */
  boolean isDamaged();

  /**
   * Returns a number that changes while a flush or compaction advances, however slowly. It does not
   * block. A store whose calls never wait for such work returns a constant.
   */
  default long getWriteProgress() {
    return 0;
  }

  /**
   * Limits flushes and compactions to {@code bytesPerS}, or to the store's own limit if that is
   * lower, and returns the bytes that they have written so far. It does not block.
   */
  default long limitWriteRate(long bytesPerS) {
    return 0;
  }

  /** Returns the space available to this process on the store's volume. */
  long getFreeDiskBytes();

  /** Waits for running calls and closes open snapshots. Unflushed batches may be lost. */
  @Override
  void close();
}
