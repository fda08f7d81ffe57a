package dev.tiller.queue.runtime;

import dev.tiller.shard.KeyRange;
import dev.tiller.shard.Row;
import dev.tiller.shard.RowKey;
import dev.tiller.shard.ScanResult;
import java.util.List;
import java.util.function.Consumer;

/** Reads a range of rows page by page. The handler decides when the next page is read. */
public final class TableScan {
  /** Processes one page. */
  public interface PageHandler {
    /** Processes {@code rows}, and runs {@code continuation} now or later. */
    void onPage(List<Row> rows, Runnable continuation);
  }

  private TableScan() {}

  /** Passes the rows of {@code table} within {@code range} to {@code handler}. */
  public static void scanTable(
      ShardRuntime runtime, int table, KeyRange range, PageHandler handler, Runnable onEnd) {
    scanRows(runtime, RowKey.of(table, range.start()), range.end(), handler, onEnd);
  }

  /** Passes the rows from {@code from} up to the route key {@code endKey} to {@code handler}. */
  public static void scanRows(
      ShardRuntime runtime, RowKey from, long endKey, PageHandler handler, Runnable onEnd) {
    scanPage(
        runtime,
        from,
        endKey,
        runtime.sizes.pageRows(),
        page -> {
          RowKey nextKey = page.nextKey();
          handler.onPage(
              page.rows(),
              nextKey == null ? onEnd : () -> scanRows(runtime, nextKey, endKey, handler, onEnd));
        });
  }

  /** Deletes rows, and runs {@code continuation} once that has committed, which paces a scan. */
  public static void deleteRows(ShardRuntime runtime, List<RowKey> keys, Runnable continuation) {
    if (keys.isEmpty()) {
      continuation.run();
    } else {
      keys.forEach(runtime.store::delete);
      runtime.store.afterCommit(continuation);
    }
  }

  /** Reads one page of at most {@code maxRows} rows. */
  public static void scanPage(
      ShardRuntime runtime, RowKey from, long endKey, int maxRows, Consumer<ScanResult> callback) {
    int rowCount = Math.min(maxRows, runtime.sizes.pageRows());
    runtime.store.scan(
        from, RowKey.of(from.table(), endKey), rowCount, runtime.sizes.pageBytes(), callback);
  }
}
