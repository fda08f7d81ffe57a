package dev.tiller.queue.quota;

import dev.tiller.shard.RowKey;
import org.jspecify.annotations.Nullable;

/**
 * The bytes of one queue in this shard. Recorded changes keep the estimate current, and a scan of
 * the queue's rows replaces it.
 */
final class QueueUsage {
  final int queueId;
  final QuotaAccount account;
  long usedBytes;

  /** The value in the queue's {@link UsageRow}, or 0 if there is none. */
  long storedBytes;

  /** The estimate may be far off, so a scan is urgent. */
  boolean outdated = true;

  /** The stored row has been read, or found absent, so it must not be added again. */
  boolean started;

  boolean changedSinceScan;
  long scannedAtMs;

  /** Null unless a scan is running. Its tables ascend. */
  @Nullable RowKey scanCursor;

  /** The current size of the rows before the cursor. */
  long scannedBytes;

  QueueUsage(int queueId, QuotaAccount account) {
    this.queueId = queueId;
    this.account = account;
  }

  void recordChange(int table, long routeKey, long addedBytes) {
    changedSinceScan = true;
    setUsedBytes(usedBytes + addedBytes);
    if (scanCursor != null && isScanned(scanCursor, table, routeKey, addedBytes)) {
      scannedBytes += addedBytes;
    }
  }

  void setUsedBytes(long newBytes) {
    account.localBytes += Math.max(0, newBytes) - usedBytes;
    usedBytes = Math.max(0, newBytes);
  }

  /** Within the cursor's key, messages leave before the cursor and arrive after it. */
  private static boolean isScanned(RowKey cursor, int table, long routeKey, long addedBytes) {
    if (table != cursor.table()) {
      return table < cursor.table();
    }
    return routeKey < cursor.routeKey() || (routeKey == cursor.routeKey() && addedBytes < 0);
  }
}
