package dev.tiller.replication.store;

import dev.tiller.shard.KeyRange;
import dev.tiller.shard.RowKey;
import dev.tiller.shard.mutation.RowKeys;
import dev.tiller.storage.checkpoint.CheckpointBatch;
import dev.tiller.storage.checkpoint.CheckpointStore;

/** Operations on the stored rows of a route key range, which occupy one key range per table. */
public final class StoredRanges {
  /** A split by size must leave each half at least this fraction of the bytes. */
  private static final double MIN_HALF_FRACTION = 0.1;

  /**
   * The middle of a range's bytes.
   *
   * @param isDivider whether a split at {@code routeKey} divides them; otherwise the rows of that
   *     one key have most of them
   */
  public record Median(long routeKey, boolean isDivider) {}

  private StoredRanges() {}

  /** Adds the deletion of every row in {@code range} to {@code batch}. */
  public static void deleteRows(CheckpointBatch batch, KeyRange range) {
    for (int table = 1; table <= RowKey.MAX_TABLE; table++) {
      batch.deleteRange(
          RowKeys.encodeBound(table, range.start()), RowKeys.encodeBound(table, range.end()));
    }
  }

  /** Frees the disk space of the deleted rows in {@code range}. It blocks. */
  public static void reclaimSpace(CheckpointStore store, KeyRange range) {
    for (int table = 1; table <= RowKey.MAX_TABLE; table++) {
      store.reclaimSpace(
          RowKeys.encodeBound(table, range.start()), RowKeys.encodeBound(table, range.end()));
    }
  }

  /** Returns the approximate size of the rows in {@code range}. It blocks. */
  public static long estimateBytes(CheckpointStore store, KeyRange range) {
    long sizeBytes = 0;
    for (int table = 1; table <= RowKey.MAX_TABLE; table++) {
      sizeBytes +=
          store.estimateRangeBytes(
              RowKeys.encodeBound(table, range.start()), RowKeys.encodeBound(table, range.end()));
    }
    return sizeBytes;
  }

  /** Returns the route key that divides the bytes most evenly. It blocks. */
  public static Median findMedian(CheckpointStore store, KeyRange range) {
    long totalBytes = estimateBytes(store, range);
    long lowKey = range.start();
    long lowBytes = 0;
    long highKey = range.end();
    long highBytes = totalBytes;
    while (highKey - lowKey > 1) {
      long middleKey = lowKey + (highKey - lowKey) / 2;
      long middleBytes = estimateBytes(store, new KeyRange(range.start(), middleKey));
      if (2 * middleBytes < totalBytes) {
        lowKey = middleKey;
        lowBytes = middleBytes;
      } else {
        highKey = middleKey;
        highBytes = middleBytes;
      }
    }
    long upperBytes = totalBytes - highBytes;
    if (Math.max(lowBytes, upperBytes) <= MIN_HALF_FRACTION * totalBytes) {
      return new Median(lowKey, false);
    }
    return new Median(lowBytes > upperBytes ? lowKey : highKey, true);
  }
}
