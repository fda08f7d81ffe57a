package dev.tiller.storage.checkpoint;

/**
 * Resource limits of a {@link RocksDbCheckpointStore}. Its native memory is at most {@code
 * cacheBytes} plus three memtables and a copy of their batches, plus a few MiB for each background
 * job.
 *
 * @param cacheBytes the capacity of the cache of data, index and filter blocks
 * @param memtableBytes the size at which a memtable is flushed
 * @param minBlobBytes the size from which values are stored in blob files, outside compaction
 * @param backgroundJobCount the number of concurrent flushes and compactions
 * @param maxWriteBytesPerS the limit on their write rate
 */
public record RocksDbSettings(
    long cacheBytes,
    long memtableBytes,
    int minBlobBytes,
    int backgroundJobCount,
    long maxWriteBytesPerS) {
  public static final RocksDbSettings DEFAULTS =
      new RocksDbSettings(128L << 20, 64L << 20, 1024, 4, 384L << 20);

  private static final int MIN_MEMTABLES_PER_VOLUME = 512;

  public RocksDbSettings {
    if (cacheBytes <= 0 || memtableBytes <= 0 || minBlobBytes <= 0 || backgroundJobCount <= 0) {
      throw new IllegalArgumentException(
          "cacheBytes=%d, memtableBytes=%d, minBlobBytes=%d, backgroundJobCount=%d must be positive"
              .formatted(cacheBytes, memtableBytes, minBlobBytes, backgroundJobCount));
    }
    if (maxWriteBytesPerS < 1L << 20 || maxWriteBytesPerS > 1L << 36) {
      throw new IllegalArgumentException(
          "maxWriteBytesPerS=" + maxWriteBytesPerS + " must be from 1 MiB to 64 GiB");
    }
  }

  /** Shrinks the memtables, and so flushes and compactions, to fit a small volume's reserve. */
  public RocksDbSettings scaleToVolume(long volumeBytes) {
    long maxBytes = Math.max(1 << 20, volumeBytes / MIN_MEMTABLES_PER_VOLUME);
    return new RocksDbSettings(
        cacheBytes,
        Math.min(memtableBytes, maxBytes),
        minBlobBytes,
        backgroundJobCount,
        maxWriteBytesPerS);
  }
}
