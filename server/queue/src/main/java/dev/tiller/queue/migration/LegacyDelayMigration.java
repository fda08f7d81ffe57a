package dev.tiller.queue.migration;

import dev.tiller.protocol.RouteKeys;
import dev.tiller.protocol.wire.TransferRecord;
import dev.tiller.queue.enqueue.DelayedRows;
import dev.tiller.queue.enqueue.KeyPins;
import dev.tiller.queue.enqueue.MessageWriter;
import dev.tiller.queue.outbox.Outbox;
import dev.tiller.queue.runtime.DependentTask;
import dev.tiller.queue.runtime.ShardRuntime;
import dev.tiller.queue.runtime.TableScan;
import dev.tiller.queue.runtime.Tables;
import dev.tiller.shard.Row;
import dev.tiller.shard.RowKey;
import java.util.List;

/**
 * Rewrites the delayed messages of data format 1, in order of due time. Splits left those rows in
 * the left half, so the messages of other shards go through the outbox.
 */
final class LegacyDelayMigration {
  private final ShardRuntime runtime;
  private final MessageWriter writer;
  private final Outbox outbox;
  private final RowKey owner;

  LegacyDelayMigration(ShardRuntime runtime, MessageWriter writer, Outbox outbox) {
    this.runtime = runtime;
    this.writer = writer;
    this.outbox = outbox;
    owner = RowKey.of(Tables.LEGACY_DELAYED, runtime.range.start());
  }

  /** Runs {@code onFinished} once all messages are stored, those of earlier leaders included. */
  void startMigration(Runnable onFinished) {
    TableScan.scanTable(
        runtime,
        Tables.LEGACY_DELAYED,
        runtime.range,
        this::migratePage,
        () -> outbox.runWhenStored(owner, onFinished));
  }

  private void migratePage(List<Row> rows, Runnable continuation) {
    if (rows.isEmpty()) {
      continuation.run();
      return;
    }
    List<TransferRecord> records = rows.stream().map(LegacyDelayMigration::parseRecord).toList();
    DependentTask operation = new DependentTask();
    KeyPins pins =
        writer.pinKeysOfCopies(
            records.stream().map(TransferRecord::getMessage).toList(), operation);
    operation.start(
        () -> {
          for (int index = 0; index < records.size(); index++) {
            runtime.store.delete(rows.get(index).key());
            long routeKey = records.get(index).getMessage().getRouteKey();
            if (!runtime.catalog.isDeleted(RouteKeys.getQueueId(routeKey))) {
              writer.storeRecord(records.get(index));
            }
          }
          writer.forwardMessages(owner);
          pins.releaseKeys();
          runtime.store.afterCommit(() -> outbox.runWhenStored(owner, continuation));
        });
  }

  private static TransferRecord parseRecord(Row row) {
    return DelayedRows.parseRecord(row.value()).toBuilder()
        .setDueAtMs(Tables.getLeadingNumber(row.key()))
        .build();
  }
}
