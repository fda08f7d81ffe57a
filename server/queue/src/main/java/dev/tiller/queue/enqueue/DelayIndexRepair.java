package dev.tiller.queue.enqueue;

import com.google.common.collect.Comparators;
import dev.tiller.protocol.RouteKeys;
import dev.tiller.queue.ordering.QueueState;
import dev.tiller.queue.ordering.QueueTable;
import dev.tiller.queue.rows.QueueRow;
import dev.tiller.queue.runtime.ShardRuntime;
import dev.tiller.queue.runtime.Tables;
import dev.tiller.shard.KeyRange;
import dev.tiller.shard.Row;
import dev.tiller.shard.RowKey;
import dev.tiller.shard.ScanResult;
import java.util.function.BiConsumer;

/**
 * Repairs the delay index of a queue that a split has divided. The whole index stays in the lowest
 * part, which trims it. Each other part builds its own from its message rows.
 */
final class DelayIndexRepair {
  private static final int PAGES_PER_STEP = 8;

  /** The size of an index row apart from the key suffix of its message row. */
  private static final int INDEX_ROW_OVERHEAD_BYTES = 32;

  private final ShardRuntime runtime;
  private final QueueTable queues;
  private final DelayedRows rows;
  private final QueueStepRunner steps;
  private final DelayTimers timers;
  private final DelayPacer pacer;

  DelayIndexRepair(
      ShardRuntime runtime,
      QueueTable queues,
      DelayedRows rows,
      QueueStepRunner steps,
      DelayTimers timers,
      DelayPacer pacer) {
    this.pacer = pacer;
    this.runtime = runtime;
    this.queues = queues;
    this.rows = rows;
    this.steps = steps;
    this.timers = timers;
  }

  /** Starts the repairs that a queue's stored {@code counts} ask for. */
  void startRepairs(KeyRange queueRange, QueueRow counts) {
    if (counts.getDelayIndexNeedsTrim()) {
      submitPage(DelayedRows.getIndexBound(queueRange, 0), this::trimPage);
    }
    if (counts.hasDelayIndexBuild()) {
      RowKey cursor = DelayedRows.getBuildCursor(counts.getDelayIndexBuild());
      // A further split may have moved the end of the range below the cursor.
      RowKey endKey = RowKey.of(Tables.DELAYED_MESSAGE, queueRange.end());
      submitPage(Comparators.min(cursor, endKey), this::indexPage);
    }
  }

  /** Passes each page from {@code from} on to {@code handler}, in a step of its own. */
  private void submitPage(RowKey from, BiConsumer<QueueState, ScanResult> handler) {
    if (runtime.catalog.isDeleted(RouteKeys.getQueueId(from.routeKey()))) {
      return;
    }
    steps.submitPageStep(
        from,
        runtime.store.isDiskFull() ? 1 : PAGES_PER_STEP,
        (queue, page) -> {
          handler.accept(queue, page);
          RowKey nextKey = page.nextKey();
          if (nextKey == null) {
            return;
          }
          long delayMs = computeDelayMs(from, page);
          if (delayMs > 0) {
            runtime.scheduleTask(delayMs, () -> submitPage(nextKey, handler));
          } else {
            submitPage(nextKey, handler);
          }
        });
  }

  /** A full disk slows a build but never stops it, because due messages wait for its end. */
  private long computeDelayMs(RowKey from, ScanResult page) {
    return from.table() == Tables.DELAY_INDEX
        ? 0
        : pacer.computeDrainTimeMs(
            page.rows().stream()
                .mapToLong(row -> INDEX_ROW_OVERHEAD_BYTES + row.key().suffix().size())
                .sum());
  }

  private void trimPage(QueueState queue, ScanResult page) {
    for (Row row : page.rows()) {
      if (!queue.range.contains(DelayedRows.parseIndexRow(row).getRouteKey())) {
        rows.deleteIndexRow(queue, row.key());
      }
    }
    if (page.nextKey() == null) {
      queues.editCounts(queue).clearDelayIndexNeedsTrim();
    }
  }

  private void indexPage(QueueState queue, ScanResult page) {
    for (Row row : page.rows()) {
      if (!DelayedRows.isIndexed(queue, row.key()) && !rows.isCancelled(row.key())) {
        rows.insertIndexRow(queue, row);
      }
    }
    QueueRow.Builder counts = queues.editCounts(queue);
    RowKey nextKey = page.nextKey();
    if (nextKey == null) {
      counts.clearDelayIndexBuild();
      runtime.store.afterCommit(
          () -> timers.scheduleKey(DelayedRows.getIndexBound(queue.range, 0)));
    } else {
      counts
          .getDelayIndexBuildBuilder()
          .setCursorRouteKey(nextKey.routeKey())
          .setCursorSuffix(nextKey.suffix());
    }
  }
}
