package dev.tiller.queue.admin;

import dev.tiller.protocol.RouteKeys;
import dev.tiller.queue.ordering.KeyEntry;
import dev.tiller.queue.ordering.KeyTable;
import dev.tiller.queue.ordering.QueueState;
import dev.tiller.queue.ordering.TailPartition;
import dev.tiller.queue.ordering.TailSnapshot;
import dev.tiller.queue.runtime.DependentTask;
import dev.tiller.queue.runtime.ShardRuntime;
import dev.tiller.queue.runtime.TableScan;
import dev.tiller.shard.RowKey;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One page of a queue's keys, acquired and therefore current. Some may have become empty.
 *
 * @param nextKey where the next page starts, or null at the end of the queue's part of the shard
 */
record KeyPage(List<KeyEntry> entries, @Nullable RowKey nextKey) {
  /**
   * Passes the keys that have a row in the table of {@code from} to {@code callback}, which must
   * release them.
   */
  static void acquirePage(
      ShardRuntime runtime, KeyTable keys, RowKey from, int maxCount, Consumer<KeyPage> callback) {
    long endKey = runtime.getQueueRange(RouteKeys.getQueueId(from.routeKey())).end();
    acquirePage(runtime, keys, from, endKey, maxCount, List.of(), callback);
  }

  /** Does the same for the route keys below {@code endKey}, and adds {@code tailKeys}. */
  static void acquirePage(
      ShardRuntime runtime,
      KeyTable keys,
      RowKey from,
      long endKey,
      int maxCount,
      List<RowKey> tailKeys,
      Consumer<KeyPage> callback) {
    int queueId = RouteKeys.getQueueId(from.routeKey());
    TableScan.scanPage(
        runtime,
        from,
        endKey,
        maxCount,
        page -> {
          RowKey nextKey = page.nextKey();
          if (nextKey == null && endKey < runtime.getQueueRange(queueId).end()) {
            nextKey = RowKey.of(from.table(), endKey);
          }
          TreeSet<RowKey> rowKeys = new TreeSet<>(tailKeys);
          page.rows().forEach(row -> rowKeys.add(row.key()));
          if (nextKey != null) {
            rowKeys.tailSet(nextKey).clear();
          }
          while (rowKeys.size() > maxCount) {
            nextKey = rowKeys.pollLast();
          }
          DependentTask operation = new DependentTask();
          keys.getQueues().acquireQueue(queueId, operation);
          List<KeyEntry> entries = new ArrayList<>();
          for (RowKey rowKey : rowKeys) {
            entries.add(keys.acquireKey(rowKey.routeKey(), rowKey.suffix(), operation));
          }
          KeyPage result = new KeyPage(entries, nextKey);
          operation.start(() -> callback.accept(result));
        });
  }

  /**
   * Does {@link #acquirePage} for all keys that have messages, in the tail or not. The tail is read
   * first, because messages only move from it to their keys.
   */
  static void acquirePageWithTail(
      ShardRuntime runtime, KeyTable keys, RowKey from, int maxCount, Consumer<KeyPage> callback) {
    DependentTask load = new DependentTask();
    QueueState queue = keys.getQueues().acquireQueue(RouteKeys.getQueueId(from.routeKey()), load);
    BiConsumer<List<RowKey>, Long> addKeyRows =
        (tailKeys, endKey) ->
            queue.awaitAdmittedKeys(
                runtime.store,
                () -> acquirePage(runtime, keys, from, endKey, maxCount, tailKeys, callback));
    load.start(
        () -> {
          Optional<TailPartition> partition =
              queue.getTail().listWaitingPartitions().stream()
                  .filter(candidate -> candidate.range.end() > from.routeKey())
                  .findFirst();
          if (partition.isEmpty()) {
            addKeyRows.accept(List.of(), queue.range.end());
            return;
          }
          TailSnapshot snapshot = new TailSnapshot(runtime, partition.get());
          snapshot.listKeys(
              from,
              maxCount,
              (tailKeys, endKey) -> {
                snapshot.close();
                addKeyRows.accept(tailKeys, endKey);
              });
        });
  }
}
