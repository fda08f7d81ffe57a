package dev.tiller.storage.checkpoint;

import dev.tiller.settings.Setting;
import dev.tiller.settings.SettingDefaults;

/**
 * Resource limits of a {@link RocksDbCheckpointStore}. Its native memory is at most {@code
 * cacheBytes} plus three memtables and a copy of their batches, plus a few MiB for each background
 * job.
 */
public record RocksDbSettings(
    @Setting(
            name = "cache-bytes",
            defaultValue = "128 MiB",
            min = "1 MiB",
            isPublic = true,
            description =
                "The cache outside the heap. Raise it if state or backlog is often read "
                    + "from disk.")
        long cacheBytes,
    @Setting(
            name = "memtable-bytes",
            defaultValue = "64 MiB",
            min = "1 MiB",
            description = "The size at which a memtable is flushed.")
        long memtableBytes,
    @Setting(
            name = "min-blob-bytes",
            defaultValue = "1 KiB",
            min = "1",
            description =
                "The size from which values are stored in blob files, outside compaction.")
        int minBlobBytes,
    @Setting(
            name = "background-job-count",
            defaultValue = "4",
            max = "256",
            description = "Concurrent flushes and compactions.")
        int backgroundJobCount,
    @Setting(
            name = "max-write-bytes-per-s",
            defaultValue = "384 MiB",
            min = "1 MiB",
            max = "64 GiB",
            isPublic = true,
            description =
                "The highest rate of checkpoints and compactions. They slow down by themselves while they delay the log.")
        long maxWriteBytesPerS) {
  public static final RocksDbSettings DEFAULTS =
      SettingDefaults.createDefaults(RocksDbSettings.class);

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
