package dev.tiller.storage.checkpoint;

import java.util.ArrayDeque;
import java.util.List;
import org.rocksdb.LiveFileMetaData;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/**
 * Owns the most recent native batches of a database, including all that are only in its memtables.
 * Not thread-safe.
 */
final class UnflushedBatches {
  private record WrittenBatch(WriteBatch batch, long lastSequence) {}

  private final ArrayDeque<WrittenBatch> batches = new ArrayDeque<>();
  private final long releaseIntervalBytes;
  private long bytesSinceRelease;

  /**
   * Looks for flushed batches after every {@code releaseIntervalBytes}, since it lists all files.
   */
  UnflushedBatches(long releaseIntervalBytes) {
    this.releaseIntervalBytes = releaseIntervalBytes;
  }

  /** Takes ownership of the batch that was written to {@code database} last. */
  void addBatch(WriteBatch batch, RocksDB database) {
    batches.add(new WrittenBatch(batch, database.getLatestSequenceNumber()));
    bytesSinceRelease += batch.getDataSize();
    if (bytesSinceRelease >= releaseIntervalBytes) {
      releaseBatches(
          database.getLiveFilesMetaData().stream()
              .mapToLong(LiveFileMetaData::largestSeqno)
              .max()
              .orElse(0));
    }
  }

  /** Writes every batch to the reopened {@code database}, which may have the oldest already. */
  void repeatBatches(RocksDB database) throws RocksDBException {
    try (WriteOptions writeOptions = new WriteOptions()) {
      for (WrittenBatch written : List.copyOf(batches)) {
        database.write(writeOptions.setDisableWAL(true), written.batch());
        batches.removeFirst();
        batches.add(new WrittenBatch(written.batch(), database.getLatestSequenceNumber()));
      }
    }
  }

  boolean isEmpty() {
    return batches.isEmpty();
  }

  void releaseAllBatches() {
    releaseBatches(Long.MAX_VALUE);
  }

  private void releaseBatches(long flushedSequence) {
    bytesSinceRelease = 0;
    while (!batches.isEmpty() && batches.getFirst().lastSequence() <= flushedSequence) {
      batches.removeFirst().batch().close();
    }
  }
}
