package dev.tiller.queue.ordering;

import dev.tiller.shard.KeyRange;
import it.unimi.dsi.fastutil.longs.LongArrayList;

/**
 * The entries of a partition's index for a range of route keys, in order of position. Consecutive
 * pages of a peek, a listing or a sweep share it, so that only one of many reads the whole index.
 * It does not change once its partition has it.
 */
final class TailIndexCache {
  /** A cache whose range has this many times the expected entries is not kept. */
  private static final int MAX_SIZE_FACTOR = 4;

  final KeyRange range;

  /** The cache is complete from the partition's cursor up to this position. */
  final long lastPosition;

  private final TailPartition partition;
  private final int expectedCount;
  private final LongArrayList positions = new LongArrayList();
  private final LongArrayList fingerprints = new LongArrayList();

  private TailIndexCache(
      TailPartition partition, KeyRange range, long lastPosition, int expectedCount) {
    this.partition = partition;
    this.range = range;
    this.expectedCount = expectedCount;
    this.lastPosition = lastPosition;
  }

  /** Returns an empty cache for about {@code expectedCount} messages from {@code startKey} on. */
  static TailIndexCache create(
      TailPartition partition, long startKey, long lastPosition, int expectedCount) {
    double fraction = (double) expectedCount / Math.max(expectedCount, partition.getWaitingCount());
    long width = 1 + (long) (fraction * (partition.range.end() - partition.range.start()));
    long endKey = startKey + Math.min(width, partition.range.end() - startKey);
    return new TailIndexCache(
        partition, new KeyRange(startKey, endKey), lastPosition, expectedCount);
  }

  /** Returns an empty cache for the same range. */
  TailIndexCache createSuccessor(long nextLastPosition) {
    return new TailIndexCache(partition, range, nextLastPosition, expectedCount);
  }

  /** Records an entry if it is in the range. */
  void addEntry(long position, long fingerprint) {
    if (range.contains(TailIndex.getRouteKey(partition, fingerprint)) && !hasOverflowed()) {
      positions.add(position);
      fingerprints.add(fingerprint);
    }
  }

  boolean hasOverflowed() {
    return positions.size() > MAX_SIZE_FACTOR * expectedCount;
  }

  /** Visits the entries of the messages that still wait. */
  void visitEntries(TailSnapshot.Visitor visitor) {
    for (int index = 0; index < positions.size(); index++) {
      if (positions.getLong(index) > partition.cursor) {
        visitor.visitMessage(positions.getLong(index), fingerprints.getLong(index));
      }
    }
  }

  long getHeapBytes() {
    return 2L * Long.BYTES * positions.elements().length;
  }
}
