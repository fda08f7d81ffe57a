package dev.tiller.queue.ordering;

import dev.tiller.queue.runtime.QueueServiceSettings;
import dev.tiller.queue.runtime.StateFilter;
import dev.tiller.queue.runtime.Tables;
import dev.tiller.shard.KeyRange;
import dev.tiller.shard.Row;
import dev.tiller.shard.RowKey;
import dev.tiller.shard.RowStore;
import dev.tiller.shard.ScanResult;

/**
 * Proves without a read that a key has no state, for one period of leadership.
 *
 * <p>Every written state enters the loop's {@link StateFilter}, and a scan adds the stored ones, so
 * the filter is complete below the scan's cursor. Only cache misses for absent states advance the
 * scan, each by about the work of a point read. A shard whose keys all have a state never scans.
 */
final class AbsentStateDetector {
  /** A point read costs about as much as this many rows of a scan. */
  private static final int ROWS_PER_READ = 16;

  private static final int SLOWDOWN_FACTOR = 4;
  private static final int MAX_SLOWDOWN = 1024;

  private final RowStore store;
  private final StateFilter filter;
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

  AbsentStateDetector(
      RowStore store, KeyRange range, StateFilter filter, QueueServiceSettings.Sizes sizes) {
    this.store = store;
    this.filter = filter;
    this.sizes = sizes;
    startKey = RowKey.of(Tables.STATE, range.start());
    endKey = RowKey.of(Tables.STATE, range.end());
    cursor = endKey;
  }

  /** Returns true only if no key with {@code routeKey} has a state, committed or not. */
  boolean isAbsent(long routeKey) {
    return routeKey < cursor.routeKey()
        && generation == filter.getGeneration()
        && !filter.mayContainKey(routeKey);
  }

  void onStateWritten(long routeKey) {
    filter.addKey(routeKey);
  }

  /** Records a cache miss for a key without a state. */
  void onAbsentStateRead() {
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
      filter.addKey(row.key().routeKey());
    }
    RowKey nextKey = page.nextKey();
    cursor = nextKey == null ? endKey : nextKey;
    scanning = false;
  }
}
