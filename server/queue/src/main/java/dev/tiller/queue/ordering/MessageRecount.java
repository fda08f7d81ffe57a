package dev.tiller.queue.ordering;

import dev.tiller.queue.rows.KeyRow;
import dev.tiller.queue.runtime.RowCodec;
import dev.tiller.queue.runtime.ShardRuntime;
import dev.tiller.queue.runtime.Tables;
import dev.tiller.shard.Row;
import dev.tiller.shard.RowKey;
import dev.tiller.shard.ScanResult;
import java.util.HashMap;
import java.util.Map;

/**
 * Counts the messages of a queue's part of the shard from its key rows, while they keep changing.
 * The difference from the stored count is constant, and is stored beside it, so that the sum of the
 * counts over all parts stays exact.
 */
final class MessageRecount {
  private static final int PAGES_PER_SCAN = 8;

  private final ShardRuntime runtime;
  private final QueueTable queues;
  private final QueueState queue;

  /** The present counts of the uncounted keys whose rows the next scan may see outdated. */
  private final Map<RowKey, Long> changedCounts = new HashMap<>();

  private RowKey cursor;

  /** The present number of messages of the keys below the cursor. */
  private long messageCount;

  MessageRecount(ShardRuntime runtime, QueueTable queues, QueueState queue) {
    this.runtime = runtime;
    this.queues = queues;
    this.queue = queue;
    cursor = RowKey.of(Tables.KEY, queue.range.start());
  }

  void recordChange(KeyEntry entry, long delta) {
    RowKey key = entry.getRowKey();
    if (key.compareTo(cursor) < 0) {
      messageCount += delta;
    } else {
      changedCounts.put(key, entry.messageCount);
    }
  }

  void countNextPage() {
    // The scan sees every change up to now, because it follows the open batch's commit.
    changedCounts.clear();
    runtime.store.afterCommit(
        () ->
            runtime.store.scan(
                cursor,
                RowKey.of(Tables.KEY, queue.range.end()),
                PAGES_PER_SCAN * runtime.sizes.pageRows(),
                runtime.sizes.pageBytes(),
                this::onPage));
  }

  private void onPage(ScanResult page) {
    RowKey nextKey = page.nextKey();
    for (Row row : page.rows()) {
      changedCounts.computeIfAbsent(
          row.key(), unused -> RowCodec.parseRow(KeyRow.parser(), row.value()).getMessageCount());
    }
    changedCounts.forEach(
        (key, count) -> messageCount += nextKey == null || key.compareTo(nextKey) < 0 ? count : 0);

    if (runtime.catalog.isDeleted(queue.queueId)) {
      queue.recount = null;
    } else if (nextKey != null) {
      cursor = nextKey;
      countNextPage();
    } else {
      queue.recount = null;
      messageCount += queue.getTailLength();
      queues.editCounts(queue).setMessageCountError(queue.counts.getMessageCount() - messageCount);
      runtime.store.requestCommit();
    }
  }
}
