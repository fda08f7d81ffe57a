package dev.tiller.shard;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Converts the rows of one queue shard in a backup to its first rows in a new cluster. Every
 * replica gets the same result. Not thread-safe.
 */
public interface RowRewriter {
  /**
   * What a restore decides for all shards.
   *
   * @param restoredAtMs not before {@code backupCreatedAtMs}
   */
  record Parameters(long backupCreatedAtMs, long restoredAtMs, long secretHigh, long secretLow) {
    /** Returns a value above those that a counter has reached since the backup. */
    public long raiseCounter(long storedValue) {
      return CounterClock.extrapolateValue(storedValue, backupCreatedAtMs, restoredAtMs);
    }
  }

  /** Creates the rewriter of the shard with {@code range}. */
  interface Factory {
    RowRewriter createRewriter(KeyRange range, Parameters parameters);
  }

  /** Returns the row to store, or null for none. */
  @Nullable Row rewriteRow(Row row);

  /** Returns the further rows to store, once all rows of the backup have been rewritten. */
  List<Row> createMissingRows();
}
