package dev.tiller.queue.quota;

import static java.util.Objects.requireNonNull;

import dev.tiller.queue.ordering.QueueState;
import dev.tiller.queue.ordering.QueueTable;
import dev.tiller.queue.ordering.TailPartition;
import dev.tiller.queue.runtime.ShardRuntime;
import dev.tiller.queue.runtime.TableDescriptor;
import dev.tiller.queue.runtime.TableScan;
import dev.tiller.queue.runtime.Tables;
import dev.tiller.shard.Row;
import dev.tiller.shard.RowKey;
import dev.tiller.shard.ScanResult;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;

/**
 * Measures queues by reading their rows, one page at a time. It finds what no recorded change
 * covers: the rows that precede a quota or a split, and those that a purge or a TTL has deleted.
 */
final class UsageScanner {
  /** Approximates the indexes and key rows that go with a row. */
  static final int ROW_OVERHEAD_BYTES = 100;

  /** A routine scan keeps a reader busy for a tenth of the time. */
  private static final int PAUSE_PER_READ_TIME = 9;

  private static final long ACTIVE_INTERVAL_MS = 5000;
  private static final long IDLE_INTERVAL_MS = TimeUnit.MINUTES.toMillis(10);

  private final ShardRuntime runtime;
  private final QueueTable queues;
  private final NavigableSet<Integer> tables =
      new TreeSet<>(List.of(Tables.MESSAGE, Tables.DELAYED_MESSAGE, Tables.TAIL));
  private final ArrayDeque<QueueUsage> urgentScans = new ArrayDeque<>();
  private final ArrayDeque<QueueUsage> routineScans = new ArrayDeque<>();
  private boolean reading;

  UsageScanner(ShardRuntime runtime, QueueTable queues) {
    this.queues = queues;
    this.runtime = runtime;
  }

  /** Also measures those of {@code descriptors} whose rows belong to keys. */
  void addTables(List<TableDescriptor> descriptors) {
    descriptors.stream()
        .filter(table -> table.scope() == TableDescriptor.Scope.KEY)
        .forEach(table -> tables.add(table.id()));
  }

  void startScanIfDue(QueueUsage usage) {
    long intervalMs =
        usage.changedSinceScan || usage.account.isFull() ? ACTIVE_INTERVAL_MS : IDLE_INTERVAL_MS;
    if (usage.outdated) {
      // A running scan may have passed the rows that have changed.
      cancelScan(usage);
      startScan(usage, urgentScans);
    } else if (usage.scanCursor == null
        && runtime.loop.getMonotonicMs() - usage.scannedAtMs >= intervalMs) {
      startScan(usage, routineScans);
    }
  }

  /** Ends the scan of a queue that is no longer measured. */
  void cancelScan(QueueUsage usage) {
    if (usage.scanCursor != null) {
      routineScans.remove(usage);
      urgentScans.remove(usage);
      usage.scanCursor = null;
    }
  }

  private void startScan(QueueUsage usage, ArrayDeque<QueueUsage> scans) {
    usage.outdated = false;
    usage.changedSinceScan = false;
    usage.scannedBytes = 0;
    usage.maxMissedBytes = 0;
    usage.maxSurplusBytes = 0;
    usage.scanCursor = RowKey.of(tables.first(), runtime.getQueueRange(usage.queueId).start());
    scans.add(usage);
    if (!reading) {
      readPage();
    }
  }

  private void readPage() {
    ArrayDeque<QueueUsage> scans = urgentScans.isEmpty() ? routineScans : urgentScans;
    QueueUsage usage = scans.peek();
    reading = usage != null;
    if (usage == null) {
      return;
    }
    RowKey cursor = requireNonNull(usage.scanCursor);
    List<QueueUsage.Change> changes = new ArrayList<>();
    usage.concurrentChanges = changes;
    // A scan sees only committed rows.
    if (usage.lastChangedBatch > runtime.store.getCommittedBatch()) {
      runtime.store.afterCommit(() -> scanPage(scans, usage, cursor, changes));
    } else {
      scanPage(scans, usage, cursor, changes);
    }
  }

  @SuppressWarnings("ReferenceEquality") // A restarted scan has an equal cursor.
  private void scanPage(
      ArrayDeque<QueueUsage> scans,
      QueueUsage usage,
      RowKey cursor,
      List<QueueUsage.Change> changes) {
    long startNanos = runtime.loop.getMonotonicNanos();
    TableScan.scanReservedPage(
        runtime,
        cursor,
        RowKey.of(cursor.table(), runtime.getQueueRange(usage.queueId).end()),
        1,
        (page, reservation) -> {
          reservation.release();
          usage.concurrentChanges = null;
          if (usage.scanCursor == cursor) {
            scans.remove();
            addPage(usage, cursor.table(), page, changes);
            if (usage.scanCursor != null) {
              scans.add(usage);
            }
          }
          long readNanos = runtime.loop.getMonotonicNanos() - startNanos;
          long pauseMs = 1 + TimeUnit.NANOSECONDS.toMillis(PAUSE_PER_READ_TIME * readNanos);
          runtime.scheduleTask(
              urgentScans.isEmpty() ? Math.min(pauseMs, runtime.timing.tickMs()) : 0,
              this::readPage);
        });
  }

  /** The rows of committed messages stay until a trim, and a new leader takes them for live. */
  private boolean isLiveTailRow(QueueUsage usage, RowKey rowKey) {
    QueueState queue = queues.getQueue(usage.queueId);
    TailPartition partition = queue.getTail().findPartition(rowKey.routeKey());
    long position = Tables.getLeadingNumber(rowKey);
    usage.changedSinceScan |= partition == null || position <= partition.getCursor();
    return partition == null ? !queue.isLoaded() : partition.isLive(position);
  }

  private void addPage(
      QueueUsage usage, int table, ScanResult page, List<QueueUsage.Change> changes) {
    for (Row row : page.rows()) {
      if (table != Tables.TAIL || isLiveTailRow(usage, row.key())) {
        usage.scannedBytes += ROW_OVERHEAD_BYTES + row.key().suffix().size() + row.value().size();
      }
    }
    Integer nextTable = tables.higher(table);
    usage.scanCursor = page.nextKey();
    if (page.nextKey() == null && nextTable != null) {
      usage.scanCursor = RowKey.of(nextTable, runtime.getQueueRange(usage.queueId).start());
    }
    usage.addScanErrors(changes);
    // Within the scan's error bounds, the recorded changes are the better estimate.
    long estimateBytes = Math.max(usage.usedBytes, usage.scannedBytes - usage.maxSurplusBytes);
    if (usage.scanCursor == null) {
      estimateBytes = Math.min(estimateBytes, usage.scannedBytes + usage.maxMissedBytes);
      usage.scannedAtMs = runtime.loop.getMonotonicMs();
    }
    usage.changedSinceScan |= estimateBytes != usage.usedBytes;
    usage.setUsedBytes(estimateBytes);
  }
}
