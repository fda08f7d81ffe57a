package dev.tiller.storage.wal;

import com.google.common.primitives.Longs;

/**
 * Sizes of a write-ahead log. {@code sectorBytes} and {@code blockBytes} are fixed at creation.
 *
 * @param sectorBytes the unit that the disk writes atomically; a power of two, at least 32
 * @param blockBytes the alignment of every read and write; a multiple of {@code sectorBytes}
 * @param bufferBytes the size of one I/O buffer, and so of the largest single write
 * @param minSegmentBytes the size of the first segment; later segments double the log's capacity
 * @param maxSegmentBytes the size at which segments stop growing
 * @param maxSpareBytes the unwritten capacity above which released segments are deleted
 * @param maxPendingBytes the unflushed bytes at which the log signals back-pressure
 */
public record WalSettings(
    int sectorBytes,
    int blockBytes,
    int bufferBytes,
    int minSegmentBytes,
    int maxSegmentBytes,
    long maxSpareBytes,
    long maxPendingBytes) {
  private static final int MIN_SECTOR_BYTES = 32;
  private static final int MIB = 1 << 20;
  private static final int MIN_SEGMENTS_PER_VOLUME = 128;
  private static final int SPARE_CAPACITY_DIVISOR = 6;

  /** The spare capacity exceeds what one checkpoint releases, so that every segment is reused. */
  public static final WalSettings DEFAULTS =
      new WalSettings(512, 4096, MIB, 2 * MIB, 64 * MIB, 1280L * MIB, 32L * MIB);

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
