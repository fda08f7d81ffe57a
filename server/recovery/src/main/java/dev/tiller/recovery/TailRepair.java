package dev.tiller.recovery;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.FluentIterable;
import com.google.common.collect.Streams;
import dev.tiller.protocol.RouteKeys;
import dev.tiller.queue.ordering.TailPartition;
import dev.tiller.queue.ordering.TailRow;
import dev.tiller.queue.rows.QueueRow;
import dev.tiller.queue.rows.TailPartitionRow;
import dev.tiller.queue.runtime.RowCodec;
import dev.tiller.queue.runtime.Tables;
import dev.tiller.shard.KeyRange;
import dev.tiller.shard.Row;
import dev.tiller.shard.RowKey;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Gives a shard its part of each tail. The source of a lost split can have a partition with keys of
 * both halves, whose waiting messages are then filtered and renumbered in order. Admitted rows keep
 * their positions in both, because key rows refer to them.
 */
final class TailRepair {
  private TailRepair() {}

  /** Returns the shard's rows of {@link Tables#TAIL}. */
  static Iterable<Row> repairRows(ShardPlan shard, RowScanner rows) {
    return FluentIterable.from(
            readPartitions(rows, QueueRowRepair.getStoredRange(shard)).entrySet())
        .transformAndConcat(
            partition ->
                repairPartition(
                    shard.range,
                    rows,
                    RouteKeys.getQueueId(partition.getKey()),
                    partition.getValue()));
  }

  /** Makes the partitions and the message count of {@code queue} match {@link #repairRows}. */
  static void repairQueueRow(
      KeyRange shardRange, RowScanner rows, int queueId, QueueRow.Builder queue) {
    List<TailPartitionRow> partitions = List.copyOf(queue.getTailPartitionsList());
    queue.clearTailPartitions();
    for (TailPartitionRow partition : partitions) {
      long rowCount = Streams.stream(repairPartition(shardRange, rows, queueId, partition)).count();
      if (rowCount > 0) {
        KeyRange range = TailPartition.getRange(queueId, partition);
        long waitingCount = rowCount - partition.getAdmittedCount();
        queue
            .setMessageCount(queue.getMessageCount() + waitingCount)
            .addTailPartitions(
                partition.toBuilder()
                    .setFirstHash((int) Math.max(range.start(), shardRange.start()))
                    .setLastHash((int) (Math.min(range.end(), shardRange.end()) - 1))
                    .setWaitingCount(waitingCount));
      }
    }
  }

  /** Returns the partitions of the queues in {@code range}, by the route key of their rows. */
  static Map<Long, TailPartitionRow> readPartitions(RowScanner rows, KeyRange range) {
    Map<Long, TailPartitionRow> partitions = new TreeMap<>();
    for (Row row : rows.scanTable(Tables.QUEUE, range)) {
      int queueId = RouteKeys.getQueueId(row.key().routeKey());
      for (TailPartitionRow partition :
          RowCodec.parseRow(QueueRow.parser(), row.value()).getTailPartitionsList()) {
        partitions.put(TailPartition.getRange(queueId, partition).start(), partition);
      }
    }
    return partitions;
  }

  static long getCursor(TailPartitionRow partition) {
    return partition.getTrimPosition() + partition.getAdmittedCount();
  }

  private static Iterable<Row> repairPartition(
      KeyRange shardRange, RowScanner rows, int queueId, TailPartitionRow partition) {
    KeyRange range = TailPartition.getRange(queueId, partition);
    if (range.end() <= shardRange.start() || range.start() >= shardRange.end()) {
      return List.of();
    }
    long routeKey = Math.max(range.start(), shardRange.start());
    Iterable<Row> storedRows =
        rows.scanTable(Tables.TAIL, new KeyRange(range.start(), range.start() + 1));
    return () ->
        Streams.mapWithIndex(
                Streams.stream(storedRows)
                    .filter(
                        row ->
                            Tables.getLeadingNumber(row.key()) <= getCursor(partition)
                                || shardRange.contains(TailRow.wrapRow(row).getRouteKey())),
                (row, index) ->
                    new Row(
                        RowKey.ofListRow(
                            Tables.TAIL, routeKey, partition.getTrimPosition() + 1 + index),
                        requireNonNull(row).value()))
            .iterator();
  }
}
