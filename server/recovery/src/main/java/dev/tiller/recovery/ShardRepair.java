package dev.tiller.recovery;

import com.google.common.collect.Iterables;
import dev.tiller.queue.idempotency.IdempotencyTables;
import dev.tiller.queue.quota.QuotaTracker;
import dev.tiller.queue.rows.QueueRow;
import dev.tiller.queue.rows.ShardRow;
import dev.tiller.queue.runtime.ShardMetadata;
import dev.tiller.queue.runtime.Tables;
import dev.tiller.shard.Row;
import dev.tiller.shard.RowKey;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Gives one queue shard's rows as they go into the backup. Tables without a rule are unchanged. */
final class ShardRepair {
  private final ShardLayout layout;
  private final ShardPlan shard;
  private final MessageGaps gaps;
  private final RowScanner rows;

  /** Null if the stored rows are right. */
  private final @Nullable NavigableMap<Long, QueueRow.Builder> queueRows;

  ShardRepair(ShardLayout layout, ShardPlan shard, RowScanner storedRows) {
    this.layout = layout;
    this.shard = shard;
    gaps =
        shard.source != null && shard.source.isIncomplete()
            ? MessageGaps.findGaps(storedRows, shard.range)
            : MessageGaps.NONE;
    rows = gaps.closeGaps(storedRows);
    queueRows =
        layout.getQueueShards().stream().anyMatch(ShardPlan::needsRecount)
            ? QueueRowRepair.rebuildRows(shard, rows)
            : null;
    if (queueRows != null) {
      QueueRowRepair.restoreSharedRows(layout, shard, rows, queueRows);
    }
  }

  /** Returns the rows of all tables in key order. */
  Iterable<Row> scanTables() {
    List<Integer> tables = IntStream.rangeClosed(1, RowKey.MAX_TABLE).boxed().toList();
    return Iterables.concat(Iterables.transform(tables, this::scanTable));
  }

  private Iterable<Row> scanTable(int table) {
    if (table == IdempotencyTables.QUEUES.id()) {
      return QueueRowRepair.readHorizons(shard, rows);
    }
    if (table == QuotaTracker.USAGE.id() && queueRows != null) {
      // The estimates cover the stored ranges and rows. A leader without them measures its queues.
      return List.of();
    }
    return switch (table) {
      case Tables.SHARD -> repairShardRow();
      case Tables.QUEUE ->
          queueRows == null ? rows.scanTable(table, shard.range) : encodeRows(queueRows);
      case Tables.OUTBOX ->
          TransferRepair.repairOutbox(
              shard, rows, key -> shard.range.contains(key.routeKey()) && !gaps.hasGap(key));
      case Tables.WATERMARK -> TransferRepair.repairWatermarks(layout, shard, rows);
      case Tables.TAIL -> TailRepair.repairRows(shard, rows);
      // Positions may have changed, and a leader reads the messages of a chunk without this row.
      case Tables.TAIL_INDEX -> queueRows == null ? rows.scanTable(table, shard.range) : List.of();
      case Tables.EARLIER_WATERMARKS -> List.of();
      default -> rows.scanTable(table, shard.range);
    };
  }

  private List<Row> repairShardRow() {
    ShardRow.Builder row =
        shard.storedRow == null ? ShardMetadata.createFirstRow() : shard.storedRow.toBuilder();
    TransferRepair.raisePositions(shard, row);
    HoldRepair.claimRetiredKeys(shard, row);
    if (queueRows != null) {
      row.setParkedKeyCount(QueueRowRepair.sumParkedKeys(queueRows) - getKeptParkedKeyError());
    }
    return List.of(
        new Row(ShardMetadata.getRowKey(shard.range.start()), row.build().toByteString()));
  }

  /** Only the sum over all shards is exact, so the first rebuilt one offsets the kept ones. */
  private long getKeptParkedKeyError() {
    return shard == Iterables.find(layout.getQueueShards(), other -> !other.isKept)
        ? layout.getQueueShards().stream()
            .filter(other -> other.isKept)
            .mapToLong(other -> other.parkedKeyCountError)
            .sum()
        : 0;
  }

  private static List<Row> encodeRows(Map<Long, QueueRow.Builder> queues) {
    return queues.entrySet().stream()
        .map(
            entry ->
                new Row(
                    RowKey.of(Tables.QUEUE, entry.getKey()),
                    entry.getValue().build().toByteString()))
        .toList();
  }
}
