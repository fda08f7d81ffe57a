package dev.tiller.queue.runtime;

import dev.tiller.protocol.Limits;
import dev.tiller.shard.KeyRange;
import dev.tiller.shard.Row;
import dev.tiller.shard.RowKey;
import dev.tiller.shard.ScanResult;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** Reads a range of rows page by page. The handler decides when the next page is read. */
public final class TableScan {
  /** Processes one page. */
  public interface PageHandler {
    /** Processes {@code rows}, and runs {@code continuation} now or later. */
    void onPage(List<Row> rows, Runnable continuation);
  }

  /** The heap of a row beyond its bytes: its objects, and the entry of a key that it loads. */
  private static final int ROW_OVERHEAD_BYTES = 400;

  /** A key's row has an error of up to three bytes per character. */
  private static final int MAX_KEY_ROW_BYTES = Limits.MAX_KEY_BYTES + 4096;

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

  /**
   * Reads {@code pageCount} pages of rows at once for background work, when the broker's budget has
   * room. {@code callback} must release the reservation when it no longer needs the rows.
   */
  public static void scanReservedPage(
      ShardRuntime runtime,
      RowKey from,
      RowKey to,
      int pageCount,
      BiConsumer<ScanResult, WorkBudget.Reservation> callback) {
    scanReservedRows(
        runtime,
        runtime.pageMemory,
        from,
        to,
        pageCount * runtime.sizes.pageRows(),
        pageCount * runtime.sizes.pageBytes(),
        callback);
  }

  /** Does {@link #scanReservedPage} with the budget of {@code memory} and a page of any size. */
  public static void scanReservedRows(
      ShardRuntime runtime,
      WorkBudget.Account memory,
      RowKey from,
      RowKey to,
      int maxRows,
      int maxBytes,
      BiConsumer<ScanResult, WorkBudget.Reservation> callback) {
    long rowBytes = getMaxRowBytes(from.table());
    memory.reserveBytes(
        Math.min(maxRows * rowBytes, maxBytes + rowBytes),
        reservation ->
            runtime.store.scan(
                from,
                to,
                maxRows,
                maxBytes,
                page -> {
                  reservation.resize(page.rows().stream().mapToLong(TableScan::measureRow).sum());
                  callback.accept(page, reservation);
                }));
  }

  private static long getMaxRowBytes(int table) {
    return (long) ROW_OVERHEAD_BYTES
        + switch (table) {
          case Tables.DELAY_INDEX -> Limits.MAX_KEY_BYTES;
          case Tables.KEY -> MAX_KEY_ROW_BYTES;
          case Tables.STATE -> Limits.MAX_STATE_BYTES;
          default -> Limits.MAX_BODY_BYTES;
        };
  }

  private static long measureRow(Row row) {
    return (long) ROW_OVERHEAD_BYTES + row.key().suffix().size() + row.value().size();
  }

  /** Reads one page of at most {@code maxRows} rows. */
  public static void scanPage(
      ShardRuntime runtime, RowKey from, long endKey, int maxRows, Consumer<ScanResult> callback) {
    int rowCount = Math.min(maxRows, runtime.sizes.pageRows());
    runtime.store.scan(
        from, RowKey.of(from.table(), endKey), rowCount, runtime.sizes.pageBytes(), callback);
  }
}
