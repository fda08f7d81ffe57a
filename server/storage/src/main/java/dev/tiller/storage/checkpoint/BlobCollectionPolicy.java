package dev.tiller.storage.checkpoint;

import org.rocksdb.MutableColumnFamilyOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/**
 * Enables RocksDB's blob garbage collection only while most blob bytes are garbage, or the garbage
 * is large compared with the free disk space. When enabled, every compaction copies the live blobs
 * that it meets, even those of a backlog without garbage. Blob files without a live value are
 * deleted in either state. Thread-safe.
 */
final class BlobCollectionPolicy {
  private static final int GARBAGE_PER_LIVE_BYTE = 2;
  private static final int MAX_LIVE_PER_GARBAGE_BYTE = 10;

  /** Rounding the cutoff to this many steps keeps changes of the options rare. */
  private static final double CUTOFF_STEP_COUNT = 1024;

  private final RocksDB database;

  /** The fraction of the blob files, oldest first, that compactions empty. */
  private double ageCutoff;

  BlobCollectionPolicy(RocksDB database) {
    this.database = database;
  }

  synchronized boolean isCollectionEnabled() {
    return ageCutoff > 0;
  }

  /** Switches collection on or off. One pass copies at most a third of {@code freeDiskBytes}. */
  synchronized void updateCollection(long freeDiskBytes) throws RocksDBException {
    long garbageBytes = database.getLongProperty("rocksdb.live-blob-file-garbage-size");
    long totalBytes = database.getLongProperty("rocksdb.live-blob-file-size");
    long liveBytes = totalBytes - garbageBytes;
    boolean enable =
        garbageBytes > GARBAGE_PER_LIVE_BYTE * liveBytes
            || garbageBytes > Math.max(freeDiskBytes / 4, liveBytes / MAX_LIVE_PER_GARBAGE_BYTE);
    double fraction = enable ? Math.min(1, freeDiskBytes / 3.0 / totalBytes) : 0;
    double cutoff = Math.floor(fraction * CUTOFF_STEP_COUNT) / CUTOFF_STEP_COUNT;
    if (cutoff != ageCutoff) {
      database.setOptions(
          MutableColumnFamilyOptions.builder()
              .setEnableBlobGarbageCollection(cutoff > 0)
              .setBlobGarbageCollectionAgeCutoff(cutoff)
              .build());
      ageCutoff = cutoff;
    }
  }
}
