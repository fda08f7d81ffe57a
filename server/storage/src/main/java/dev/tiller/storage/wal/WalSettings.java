package dev.tiller.storage.wal;

import com.google.common.primitives.Longs;
import dev.tiller.settings.Setting;
import dev.tiller.settings.SettingDefaults;

/** Sizes of a write-ahead log. {@code sectorBytes} and {@code blockBytes} are fixed at creation. */
public record WalSettings(
    @Setting(
            name = "sector-bytes",
            defaultValue = "512 B",
            min = "32",
            max = "64 MiB",
            description = "The unit that the disk writes atomically: a power of two.")
        int sectorBytes,
    @Setting(
            name = "block-bytes",
            defaultValue = "4 KiB",
            min = "32",
            max = "64 MiB",
            description = "The alignment of every read and write: a multiple of `sector-bytes`.")
        int blockBytes,
    @Setting(
            name = "buffer-bytes",
            defaultValue = "1 MiB",
            min = "32",
            max = "64 MiB",
            description = "The size of one I/O buffer, and so of the largest single write.")
        int bufferBytes,
    @Setting(
            name = "min-segment-bytes",
            defaultValue = "2 MiB",
            description =
                "The size of the first segment. Later segments double the log's capacity.")
        int minSegmentBytes,
    @Setting(
            name = "max-segment-bytes",
            defaultValue = "64 MiB",
            description = "The size at which segments stop growing.")
        int maxSegmentBytes,
    @Setting(
            name = "max-spare-bytes",
            defaultValue = "1280 MiB",
            description =
                "The unwritten capacity above which released segments are deleted. It "
                    + "exceeds what one checkpoint releases, so that every segment is reused.")
        long maxSpareBytes,
    @Setting(
            name = "max-pending-bytes",
            defaultValue = "32 MiB",
            description = "The unflushed bytes at which the log signals back-pressure.")
        long maxPendingBytes) {
  private static final int MIN_SECTOR_BYTES = 32;
  private static final int MIN_SEGMENTS_PER_VOLUME = 128;
  private static final int SPARE_CAPACITY_DIVISOR = 6;

  public static final WalSettings DEFAULTS = SettingDefaults.createDefaults(WalSettings.class);

  public WalSettings {
    if (sectorBytes < MIN_SECTOR_BYTES || Integer.bitCount(sectorBytes) != 1) {
      throw new IllegalArgumentException(
          "sectorBytes must be a power of two and at least 32, but is " + sectorBytes);
    }
    requireMultiple("blockBytes", blockBytes, sectorBytes);
    requireMultiple("bufferBytes", bufferBytes, blockBytes);
    requireMultiple("minSegmentBytes", minSegmentBytes, blockBytes);
    requireMultiple("maxSegmentBytes", maxSegmentBytes, blockBytes);
    requireAtLeast("maxSegmentBytes", maxSegmentBytes, minSegmentBytes);
    requireAtLeast("maxSpareBytes", maxSpareBytes, minSegmentBytes);
    requireAtLeast("maxPendingBytes", maxPendingBytes, 1);
  }

  /** Shrinks the segments and the spare capacity to what suits a small volume. */
  public WalSettings scaleToVolume(long volumeBytes) {
    long segmentBytes = volumeBytes / MIN_SEGMENTS_PER_VOLUME / blockBytes * blockBytes;
    return new WalSettings(
        sectorBytes,
        blockBytes,
        bufferBytes,
        minSegmentBytes,
        (int) Longs.constrainToRange(segmentBytes, minSegmentBytes, maxSegmentBytes),
        Longs.constrainToRange(
            volumeBytes / SPARE_CAPACITY_DIVISOR, minSegmentBytes, maxSpareBytes),
        maxPendingBytes);
  }

  private static void requireMultiple(String name, int value, int unit) {
    if (value <= 0 || value % unit != 0) {
      throw new IllegalArgumentException(
          name + " must be a positive multiple of " + unit + ", but is " + value);
    }
  }

  private static void requireAtLeast(String name, long value, long minimum) {
    if (value < minimum) {
      throw new IllegalArgumentException(
          name + " must be at least " + minimum + ", but is " + value);
    }
  }
}
