package dev.tiller.recovery;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import dev.tiller.protocol.RouteKeys;
import dev.tiller.queue.enqueue.UnindexedTimers;
import dev.tiller.queue.idempotency.IdempotencyTables;
import dev.tiller.queue.ordering.TimerRows;
import dev.tiller.queue.rows.DelayIndexBuild;
import dev.tiller.queue.rows.IdempotencyQueueRow;
import dev.tiller.queue.rows.KeyRow;
import dev.tiller.queue.rows.QueueRow;
import dev.tiller.queue.rows.TimerRow;
import dev.tiller.queue.runtime.RowCodec;
import dev.tiller.queue.runtime.Tables;
import dev.tiller.shard.KeyRange;
import dev.tiller.shard.Row;
import dev.tiller.shard.RowKey;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Predicate;

/**
 * Rebuilds the counts of one shard's queues from its rows, and makes up for a split that its source
 * lacks. The parts of a queue share its counts by estimate, so either all its parts recount or
 * none.
 */
final class QueueRowRepair {
  private QueueRowRepair() {}

  /** Returns the shard's rows of {@link Tables#QUEUE}, by route key. */
  static NavigableMap<Long, QueueRow.Builder> rebuildRows(ShardPlan shard, RowScanner rows) {
    NavigableMap<Long, QueueRow.Builder> queues = readRows(shard, rows);
    for (QueueRow.Builder queue : queues.values()) {
      queue.clearMessageCount().clearLeasedCount().clearParkedKeyCount().clearDelayedCount();
      queue.clearUnindexedTimerCount().clearMinUnindexedDueMs().clearTimerIndexEndNumber();
      queue.setMessageCountError(0);
    }
    queues.forEach(
        (routeKey, queue) ->
            TailRepair.repairQueueRow(shard.range, rows, RouteKeys.getQueueId(routeKey), queue));
    for (Row row : rows.scanTable(Tables.KEY, shard.range)) {
      KeyRow key = RowCodec.parseRow(KeyRow.parser(), row.value());
      QueueRow.Builder queue = getQueue(shard, queues, row.key().routeKey());
      long leasedCount = (long) key.getLease().getTokenCount() - key.getLease().getCommittedCount();
      queue
          .setMessageCount(queue.getMessageCount() + key.getMessageCount())
          .setLeasedCount(queue.getLeasedCount() + leasedCount)
          .setParkedKeyCount(queue.getParkedKeyCount() + (key.getParked() ? 1 : 0));
    }
    for (Row row : rows.scanTable(Tables.DELAYED_MESSAGE, shard.range)) {
      QueueRow.Builder queue = getQueue(shard, queues, row.key().routeKey());
      queue.setDelayedCount(queue.getDelayedCount() + 1);
    }
    for (Row row : rows.scanTable(Tables.TIMER, shard.range)) {
      TimerRow timer = RowCodec.parseRow(TimerRow.parser(), row.value());
      if (timer.hasRecord()) {
        UnindexedTimers.countTimer(getQueue(shard, queues, row.key().routeKey()), timer.getDueMs());
      }
    }
    return queues;
  }

  /** Undoes {@link #rebuildRows} for the queues of which a kept shard has a part. */
  static void restoreSharedRows(
      ShardLayout layout, ShardPlan shard, RowScanner rows, Map<Long, QueueRow.Builder> queues) {
    Predicate<Long> isShared =
        routeKey ->
            layout.listShardsOfQueue(RouteKeys.getQueueId(routeKey)).stream()
                .anyMatch(part -> part.isKept);
    queues.keySet().removeIf(isShared);
    queues.putAll(Maps.filterKeys(readRows(shard, rows), isShared::test));
  }

  /** Sets {@link ShardPlan#parkedKeyCountError}. */
  static void inspectCounts(ShardPlan shard, RowScanner rows) {
    shard.parkedKeyCountError =
        shard.getRow().getParkedKeyCount() - sumParkedKeys(readRows(shard, rows));
  }

  static long sumParkedKeys(Map<Long, QueueRow.Builder> queues) {
    return queues.values().stream().mapToLong(QueueRow.Builder::getParkedKeyCount).sum();
  }

  /**
   * Returns the shard's idempotency horizons. One that is cut from its parent inherits the first.
   */
  static Iterable<Row> readHorizons(ShardPlan shard, RowScanner rows) {
    int table = IdempotencyTables.QUEUES.id();
    return Iterables.transform(
        rows.scanTable(table, getStoredRange(shard)),
        row -> {
          if (shard.range.contains(row.key().routeKey())) {
            return row;
          }
          IdempotencyQueueRow.Builder horizon =
              RowCodec.parseRow(IdempotencyQueueRow.parser(), row.value()).toBuilder();
          return new Row(
              RowKey.of(table, shard.range.start()),
              horizon.clearSweepRouteKey().setHasRecords(true).build().toByteString());
        });
  }

  /** Returns the route keys under which the shard's source has the rows of the shard's queues. */
  static KeyRange getStoredRange(ShardPlan shard) {
    long firstQueueStart = RouteKeys.getQueueStart(RouteKeys.getQueueId(shard.range.start()));
    return new KeyRange(
        Math.max(firstQueueStart, shard.getSourceRange().start()), shard.range.end());
  }

  private static NavigableMap<Long, QueueRow.Builder> readRows(ShardPlan shard, RowScanner rows) {
    KeyRange range = shard.range;
    NavigableMap<Long, QueueRow.Builder> queues = new TreeMap<>();
    for (Row row : rows.scanTable(Tables.QUEUE, getStoredRange(shard))) {
      QueueRow.Builder queue = RowCodec.parseRow(QueueRow.parser(), row.value()).toBuilder();
      long routeKey = row.key().routeKey();
      if (routeKey < range.start()) {
        convertToChildRow(shard, queue);
      } else if (range.end() < shard.getSourceRange().end()
          && range.end() < RouteKeys.getQueueEnd(RouteKeys.getQueueId(routeKey))) {
        queue.setDelayIndexNeedsTrim(true);
        TimerRows.requestIndexing(queue, shard.getRow().getNextNumber());
      }
      queues.put(Math.max(routeKey, range.start()), queue);
    }
    return queues;
  }

  /** The totals and the delay index stay with the parent. */
  private static void convertToChildRow(ShardPlan shard, QueueRow.Builder queue) {
    TimerRows.requestIndexing(queue, shard.getRow().getNextNumber());
    queue
        .clearStoredTotal()
        .clearCommittedTotal()
        .clearFailedAttemptTotal()
        .clearExpiredTotal()
        .clearLegacyDelayedCount()
        .clearScanRouteKey()
        .clearDelayIndexRowCount()
        .clearDelayIndexNeedsTrim()
        .setDelayIndexBuild(
            DelayIndexBuild.newBuilder()
                .setEndNumber(shard.getRow().getNextNumber())
                .setCursorRouteKey(shard.range.start()));
  }

  private static QueueRow.Builder getQueue(
      ShardPlan shard, Map<Long, QueueRow.Builder> queues, long routeKey) {
    long queueStart = RouteKeys.getQueueStart(RouteKeys.getQueueId(routeKey));
    return queues.computeIfAbsent(
        Math.max(queueStart, shard.range.start()), unused -> QueueRow.newBuilder());
  }
}
