package dev.tiller.queue.quota;

import dev.tiller.shard.RowKey;
import java.util.List;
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

  /**
   * Null unless a page is being read: the changes after the cursor, which it may or may not show.
   */
  @Nullable List<Change> concurrentChanges;

  /** By how much such changes may have made {@link #scannedBytes} too low, and too high. */
  long maxMissedBytes;

  long maxSurplusBytes;

  /** The batch of the last recorded change. */
  long lastChangedBatch;

  record Change(int table, long routeKey, long addedBytes) {}

  QueueUsage(int queueId, QuotaAccount account) {
    this.queueId = queueId;
    this.account = account;
  }

  void recordChange(int table, long routeKey, long addedBytes) {
    changedSinceScan = true;
    setUsedBytes(usedBytes + addedBytes);
    if (scanCursor != null && isScanned(scanCursor, table, routeKey, addedBytes)) {
      scannedBytes += addedBytes;
    } else if (concurrentChanges != null) {
      concurrentChanges.add(new Change(table, routeKey, addedBytes));
    }
  }

  /** Widens the scan's error bounds by those {@code changes} that the cursor has just passed. */
  void addScanErrors(List<Change> changes) {
    for (Change change : changes) {
      if (scanCursor == null
          || isScanned(scanCursor, change.table(), change.routeKey(), change.addedBytes())) {
        maxMissedBytes += Math.max(0, change.addedBytes());
        maxSurplusBytes += Math.max(0, -change.addedBytes());
      }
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
