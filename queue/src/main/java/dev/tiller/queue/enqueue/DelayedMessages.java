package dev.tiller.queue.enqueue;

import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import dev.tiller.protocol.RouteKeys;
import dev.tiller.protocol.wire.OutgoingMessage;
import dev.tiller.protocol.wire.TransferRecord;
import dev.tiller.queue.ordering.QueueState;
import dev.tiller.queue.ordering.QueueTable;
import dev.tiller.queue.rows.QueueRow;
import dev.tiller.queue.runtime.CoalescingTimer;
import dev.tiller.queue.runtime.Operation;
import dev.tiller.queue.runtime.RowCodec;
import dev.tiller.queue.runtime.ShardMetadata;
import dev.tiller.queue.runtime.ShardRuntime;
import dev.tiller.queue.runtime.TableScan;
import dev.tiller.queue.runtime.Tables;
import dev.tiller.shard.Row;
import dev.tiller.shard.RowKey;
import java.util.List;

/**
 * Keeps delayed messages in rows ordered by their wall clock due time, and appends each to its key
 * when due. Memory holds only the next due time. The rows stay in the left half of a split, which
 * forwards the right half's messages through its outbox.
 */
final class DelayedMessages {
  private static final long NEVER = Long.MAX_VALUE;

  /** Messages that become due within this time share a scan. */
  private static final long MIN_SCAN_INTERVAL_MS = 5;

  private final ShardRuntime runtime;
  private final ShardMetadata metadata;
  private final QueueTable queues;
  private final MessageWriter writer;
  private final CoalescingTimer timer;

  /** No committed row is due earlier, apart from those that the scan in progress covers. */
  private long minDueMs;

  private boolean scanning;

  DelayedMessages(
      ShardRuntime runtime, ShardMetadata metadata, QueueTable queues, MessageWriter writer) {
    this.runtime = runtime;
    this.metadata = metadata;
    this.queues = queues;
    this.writer = writer;
    timer = runtime.createTimer(this::scanDueRows);
  }

  void addMessage(QueueState queue, TransferRecord.Builder record) {
    OutgoingMessage message = record.getMessage();
    long dueMs = Math.max(0, runtime.loop.getWallClockMs()) + message.getDelayMs();
    record.setDelayedNumber(metadata.allocateNumber());
    record.setMessage(message.toBuilder().clearDelayMs().clearBody());
    runtime.store.insert(
        getRowKey(dueMs, record.getDelayedNumber()),
        RowCodec.encodeRow(record.build(), message.getBody()));
    QueueRow.Builder counts = queues.editCounts(queue);
    counts.setDelayedCount(counts.getDelayedCount() + 1);
    runtime.store.afterCommit(() -> scheduleScan(dueMs));
  }

  /** Counts a message as due, and returns false if a purge has deleted it. */
  boolean admitMessage(QueueState queue, long delayedNumber) {
    if (delayedNumber < queue.getCounts().getPurgeNumber()) {
      return false;
    }
    QueueRow.Builder counts = queues.editCounts(queue);
    counts.setDelayedCount(counts.getDelayedCount() - 1);
    return true;
  }

  void scanDueRows() {
    if (scanning) {
      return;
    }
    long nowMs = runtime.loop.getWallClockMs();
    if (minDueMs >= nowMs) {
      scheduleScan(NEVER);
      return;
    }
    RowKey from = getRowKey(minDueMs, 0);
    scanning = true;
    minDueMs = NEVER;
    scanPage(from, getRowKey(nowMs, 0));
  }

  private void scanPage(RowKey from, RowKey to) {
    runtime.store.scan(
        from,
        to,
        runtime.sizes.pageRows(),
        runtime.sizes.pageBytes(),
        page -> {
          RowKey nextKey = page.nextKey();
          storeRows(
              page.rows(), nextKey == null ? () -> findNextRow(to) : () -> scanPage(nextKey, to));
        });
  }

  private void storeRows(List<Row> rows, Runnable continuation) {
    if (rows.isEmpty()) {
      continuation.run();
      return;
    }
    List<TransferRecord> records =
        rows.stream().map(DelayedMessages::parseRecord).filter(this::hasLiveQueue).toList();
    Operation operation = new Operation();
    MessageWriter.Batch batch =
        writer.prepareBatch(records.stream().map(TransferRecord::getMessage).toList(), operation);
    operation.start(
        () -> {
          rows.forEach(row -> runtime.store.delete(row.key()));
          for (int index = 0; index < records.size(); index++) {
            batch.storeRecord(index, records.get(index));
          }
          batch.forwardMessages(null);
          batch.close();
          // Until the deletions commit, a scan would return the same rows again.
          runtime.store.afterCommit(continuation);
        });
  }

  private void findNextRow(RowKey from) {
    TableScan.scanPage(
        runtime,
        from,
        runtime.range.start() + 1,
        1,
        page -> {
          RowKey nextKey = page.nextKey();
          if (page.rows().isEmpty() && nextKey != null) {
            findNextRow(nextKey);
            return;
          }
          scanning = false;
          scheduleScan(
              page.rows().isEmpty() ? NEVER : Tables.getLeadingNumber(page.rows().get(0).key()));
        });
  }

  private void scheduleScan(long dueMs) {
    minDueMs = Math.min(minDueMs, dueMs);
    if (minDueMs != NEVER) {
      // The wall clock may jump, so it is read again after each tick.
      long delayMs =
          Math.min(runtime.timing.tickMs(), minDueMs + 1 - runtime.loop.getWallClockMs());
      timer.scheduleWithin(Math.max(MIN_SCAN_INTERVAL_MS, delayMs));
    }
  }

  private boolean hasLiveQueue(TransferRecord record) {
    return !runtime.catalog.isDeleted(RouteKeys.getQueueId(record.getMessage().getRouteKey()));
  }

  private RowKey getRowKey(long dueMs, long number) {
    ByteString prefix = ByteString.copyFrom(Longs.toByteArray(dueMs));
    return Tables.createKey(Tables.DELAYED, runtime.range.start(), prefix, number);
  }

  private static TransferRecord parseRecord(Row row) {
    return RowCodec.replaceBody(
        RowCodec.parseHeader(TransferRecord.parser(), row.value()), RowCodec.getBody(row.value()));
  }
}
