package dev.tiller.queue.runtime;

import dev.tiller.shard.KeyRange;
import dev.tiller.shard.Row;
import dev.tiller.shard.RowKey;
import dev.tiller.shard.RowStore;
import dev.tiller.shard.ScanResult;
import java.util.function.ToLongFunction;

/**
 * Proves without a read that a row of one table does not exist, for one period of leadership.
 *
 * <p>Every written row enters the loop's {@link RowFilter}, and a scan adds the stored ones, so the
 * filter is complete below the scan's cursor. Only lookups of absent rows advance the scan, each by
 * about the work of a point read. A shard that finds all the rows that it looks up never scans.
 */
public final class AbsentRowDetector {
  /** A point read costs about as much as this many rows of a scan. */
  private static final int ROWS_PER_READ = 16;

  private static final int SLOWDOWN_FACTOR = 4;
  private static final int MAX_SLOWDOWN = 1024;

  private final RowStore store;
  private final ToLongFunction<RowKey> filterKeys;
  private final RowFilter filter;
  private final QueueServiceSettings.Sizes sizes;
  private final RowKey startKey;
  private final RowKey endKey;
  private RowKey cursor;

  /** The filter's generation to which {@code cursor} applies. */
  private long generation = -1;

  /** Grows while the filter saturates before scans end, as it does if the keys do not fit. */
  private long slowdown = 1;

  private long rowsUntilPage;
  private boolean scanning;

  /** Creates a detector for which {@code filterKeys} maps a row to its key in {@code filter}. */
  public AbsentRowDetector(
      RowStore store,
      KeyRange range,
      int table,
      ToLongFunction<RowKey> filterKeys,
      RowFilter filter,
      QueueServiceSettings.Sizes sizes) {
    this.filterKeys = filterKeys;
    this.store = store;
    this.filter = filter;
    this.sizes = sizes;
    startKey = RowKey.of(table, range.start());
    endKey = RowKey.of(table, range.end());
    cursor = endKey;
  }

  /** Returns the filter key of a table that has several rows per route key. */
  public static long hashRowKey(RowKey rowKey) {
    return Long.rotateLeft(rowKey.routeKey(), Integer.SIZE) ^ rowKey.suffix().hashCode();
  }

  /** Returns true only if no row has these keys, committed or not. */
  public boolean isAbsent(long routeKey, long filterKey) {
    return routeKey < cursor.routeKey()
        && generation == filter.getGeneration()
        && !filter.mayContainKey(filterKey);
  }

  /** Records a write to the open batch. */
  public void onRowWritten(long filterKey) {
    filter.addKey(filterKey);
  }

  /** Records the lookup of an absent row. */
  public void onAbsentRowRead() {
    rowsUntilPage -= ROWS_PER_READ;
    if (scanning || rowsUntilPage > 0) {
      return;
    }
    filter.clearIfSaturated();
    if (generation != filter.getGeneration()) {
      generation = filter.getGeneration();
      slowdown = cursor.equals(endKey) ? 1 : Math.min(MAX_SLOWDOWN, SLOWDOWN_FACTOR * slowdown);
      cursor = startKey;
      scanning = true;
      // A scan sees only committed rows, and a cleared filter has lost the uncommitted ones.
      store.afterCommit(this::scanPage);
    } else if (!cursor.equals(endKey)) {
      scanning = true;
      scanPage();
    }
    rowsUntilPage = slowdown * sizes.pageRows();
  }

  private void scanPage() {
    store.scan(cursor, endKey, sizes.pageRows(), sizes.pageBytes(), this::onPageScanned);
  }

  private void onPageScanned(ScanResult page) {
    for (Row row : page.rows()) {
      filter.addKey(filterKeys.applyAsLong(row.key()));
    }
    RowKey nextKey = page.nextKey();
    cursor = nextKey == null ? endKey : nextKey;
    scanning = false;
  }
}
