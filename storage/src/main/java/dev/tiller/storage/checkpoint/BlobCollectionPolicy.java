package dev.tiller.storage.checkpoint;

import org.rocksdb.MutableColumnFamilyOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/**
 * Enables RocksDB's blob garbage collection only while most blob bytes are garbage. When enabled,
 * every compaction copies the live blobs that it meets, even those of a backlog without garbage.
 * Blob files without a live value are deleted in either state. Thread-safe.
 */
final class BlobCollectionPolicy {
  private static final int GARBAGE_PER_LIVE_BYTE = 2;
  private static final int FREE_PER_LIVE_BYTE = 2;

  private final RocksDB database;
  private boolean collectionEnabled;

  BlobCollectionPolicy(RocksDB database) {
    this.database = database;
  }

  /** Switches collection on or off. It needs {@code freeDiskBytes} for a copy of the live blobs. */
  synchronized void updateCollection(long freeDiskBytes) throws RocksDBException {
    long garbageBytes = database.getLongProperty("rocksdb.live-blob-file-garbage-size");
    long liveBytes = database.getLongProperty("rocksdb.live-blob-file-size") - garbageBytes;
    boolean enable =
        garbageBytes > GARBAGE_PER_LIVE_BYTE * liveBytes
            && freeDiskBytes > FREE_PER_LIVE_BYTE * liveBytes;
    if (enable != collectionEnabled) {
      database.setOptions(
          MutableColumnFamilyOptions.builder().setEnableBlobGarbageCollection(enable).build());
      collectionEnabled = enable;
    }
  }
}
