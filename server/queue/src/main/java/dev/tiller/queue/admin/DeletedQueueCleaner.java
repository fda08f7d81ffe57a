package dev.tiller.queue.admin;

import dev.tiller.protocol.RouteKeys;
import dev.tiller.queue.delivery.Subscriptions;
import dev.tiller.queue.ordering.QueueTable;
import dev.tiller.queue.rows.ShardRow;
import dev.tiller.queue.runtime.ShardComponent;
import dev.tiller.queue.runtime.ShardMetadata;
import dev.tiller.queue.runtime.ShardRuntime;
import dev.tiller.queue.runtime.TableDescriptor;
import dev.tiller.queue.runtime.TableScan;
import dev.tiller.queue.runtime.Tables;
import dev.tiller.shard.Row;
import dev.tiller.shard.RowKey;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;

/**
 * Removes the rows of deleted queues, one page per commit. A queue's row of counts goes last, so a
 * new leader finds what is left by scanning those rows.
 */
public final class DeletedQueueCleaner implements ShardComponent {
  /** In order of deletion. */
  private final List<Integer> queueTables =
      new ArrayList<>(List.of(Tables.DELAYED_MESSAGE, Tables.KEY));

  private final ShardRuntime runtime;
  private final ShardRow.Builder shardRow;
  private final QueueTable queues;
  private final QueuePurger purger;
  private final Subscriptions subscriptions;
  private long seenDeletionCount;
  private long cleanedDeletionCount;
  private boolean cleaning;

  /** Creates a cleaner of the messages and of those {@code tables} that belong to queues. */
  public DeletedQueueCleaner(
      ShardRuntime runtime,
      ShardMetadata metadata,
      QueueTable queues,
      QueuePurger purger,
      Subscriptions subscriptions,
      List<TableDescriptor> tables) {
    this.runtime = runtime;
    shardRow = metadata.getRow();
    this.queues = queues;
    this.purger = purger;
    this.subscriptions = subscriptions;
    tables.stream()
        .filter(table -> table.scope() != TableDescriptor.Scope.SHARD)
        .forEach(table -> queueTables.add(table.id()));
    queueTables.add(Tables.QUEUE);
  }

  /** Acts on the deletions that the catalog has learned of. */
  @Override
  public void onTick() {
    long deletionCount = runtime.catalog.getDeletionCount();
    if (deletionCount != seenDeletionCount) {
      seenDeletionCount = deletionCount;
      subscriptions.closeDeletedQueues();
    }
    if (deletionCount != cleanedDeletionCount && !cleaning) {
      cleanedDeletionCount = deletionCount;
      cleaning = true;
      // Scans see only committed rows, and no later batch adds a message to these queues.
      runtime.store.afterCommit(this::scanQueues);
    }
  }

  private void scanQueues() {
    TableScan.scanTable(
        runtime,
        Tables.QUEUE,
        runtime.range,
        (rows, continuation) -> cleanNextQueue(rows.iterator(), continuation),
        () -> {
          cleaning = false;
          queues.evictDeletedQueues();
        });
  }

  private void cleanNextQueue(Iterator<Row> rows, Runnable continuation) {
    while (rows.hasNext()) {
      RowKey queueKey = rows.next().key();
      if (runtime.catalog.isDeleted(RouteKeys.getQueueId(queueKey.routeKey()))) {
        // No later leader then serves the rest, and a recovery that loses the deletion notices it.
        shardRow.setMinCatalogVersion(
            Math.max(shardRow.getMinCatalogVersion(), runtime.catalog.getQueueDeletionVersion()));
        runtime.store.afterCommit(
            () ->
                deleteQueueRows(
                    queueKey, queueTables.iterator(), () -> cleanNextQueue(rows, continuation)));
        return;
      }
    }
    continuation.run();
  }

  private void deleteQueueRows(RowKey queueKey, Iterator<Integer> tables, Runnable onDeleted) {
    int table = tables.next();
    RowKey from = RowKey.of(table, queueKey.routeKey());
    Runnable continuation =
        tables.hasNext() ? () -> deleteQueueRows(queueKey, tables, onDeleted) : onDeleted;
    if (table == Tables.DELAYED_MESSAGE) {
      deleteMessages(from, continuation);
    } else if (table == Tables.KEY) {
      int queueId = RouteKeys.getQueueId(from.routeKey());
      deleteMessages(from, () -> purger.deleteTail(queueId, continuation));
    } else {
      deleteTableRows(from, continuation);
    }
  }

  private void deleteMessages(RowKey from, Runnable onDeleted) {
    purger.purgePage(
        from,
        Long.MAX_VALUE,
        (purgedCount, nextKey) ->
            runtime.store.afterCommit(
                nextKey == null ? onDeleted : () -> deleteMessages(nextKey, onDeleted)));
  }

  private void deleteTableRows(RowKey from, Runnable onDeleted) {
    TableScan.scanRows(
        runtime,
        from,
        runtime.getQueueRange(RouteKeys.getQueueId(from.routeKey())).end(),
        (rows, continuation) ->
            TableScan.deleteRows(runtime, rows.stream().map(Row::key).toList(), continuation),
        onDeleted);
  }
}
