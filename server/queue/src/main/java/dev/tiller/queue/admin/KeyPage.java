package dev.tiller.queue.admin;

import dev.tiller.protocol.RouteKeys;
import dev.tiller.queue.ordering.KeyEntry;
import dev.tiller.queue.ordering.KeyTable;
import dev.tiller.queue.runtime.DependentTask;
import dev.tiller.queue.runtime.ShardRuntime;
import dev.tiller.queue.runtime.TableScan;
import dev.tiller.shard.Row;
import dev.tiller.shard.RowKey;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One page of a queue's keys, acquired and therefore current. Some may have become empty.
 *
 * @param nextKey where the next page starts, or null at the end of the queue's part of the shard
 */
record KeyPage(List<KeyEntry> entries, @Nullable RowKey nextKey) {
  /** Passes the page at {@code from} to {@code callback}, which must release its keys. */
  static void acquirePage(
      ShardRuntime runtime, KeyTable keys, RowKey from, int maxCount, Consumer<KeyPage> callback) {
    int queueId = RouteKeys.getQueueId(from.routeKey());
    TableScan.scanPage(
        runtime,
        from,
        runtime.getQueueRange(queueId).end(),
        maxCount,
        page -> {
          DependentTask operation = new DependentTask();
          keys.getQueues().acquireQueue(queueId, operation);
          List<KeyEntry> entries = new ArrayList<>();
          for (Row row : page.rows()) {
            entries.add(keys.acquireKey(row.key().routeKey(), row.key().suffix(), operation));
          }
          operation.start(() -> callback.accept(new KeyPage(entries, page.nextKey())));
        });
  }
}
