package dev.tiller.queue.admin;

import dev.tiller.protocol.RouteKeys;
import dev.tiller.queue.ordering.QueueState;
import dev.tiller.queue.ordering.QueueTable;
import dev.tiller.queue.rows.QueueRow;
import dev.tiller.queue.rows.QueueRowOrBuilder;
import dev.tiller.queue.runtime.RowCodec;
import dev.tiller.queue.runtime.ShardRuntime;
import dev.tiller.queue.runtime.Tables;
import dev.tiller.shard.Row;
import dev.tiller.shard.RowKey;
import dev.tiller.shard.ScanResult;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Summarizes all queues of the shard without loading them. The row of a queue that is not loaded
 * cannot change, so a leader scans the rows only once.
 */
final class QueueSummaries {
  /**
   * What ranks a queue's part of this shard.
   *
   * @param activity the daily rate, plus 1 if the queue has ever stored a message
   */
  record Summary(
      int queueId,
      long messageCount,
      long readyCount,
      long parkedKeyCount,
      long minStoredAtMs,
      long activity,
      boolean hasDeadLetters) {}

  private static final int PAGES_PER_SCAN = 8;

  private final ShardRuntime runtime;
  private final QueueTable queues;
  private final Int2ObjectMap<Summary> unloadedQueues = new Int2ObjectOpenHashMap<>();
  private final List<Consumer<List<Summary>>> scanWaiters = new ArrayList<>();
  private boolean scanned;

  QueueSummaries(ShardRuntime runtime, QueueTable queues) {
    this.runtime = runtime;
    this.queues = queues;
  }

  /** Passes the current summaries to {@code callback}, which may run inline. */
  void readSummaries(Consumer<List<Summary>> callback) {
    if (scanned) {
      callback.accept(listSummaries());
      return;
    }
    scanWaiters.add(callback);
    if (scanWaiters.size() == 1) {
      scanRows(RowKey.of(Tables.QUEUE, runtime.range.start()));
    }
  }

  private void scanRows(RowKey from) {
    runtime.store.scan(
        from,
        RowKey.of(Tables.QUEUE, runtime.range.end()),
        PAGES_PER_SCAN * runtime.sizes.pageRows(),
        runtime.sizes.pageBytes(),
        this::onPage);
  }

  private void onPage(ScanResult page) {
    for (Row row : page.rows()) {
      int queueId = RouteKeys.getQueueId(row.key().routeKey());
      unloadedQueues.put(
          queueId, createSummary(queueId, RowCodec.parseRow(QueueRow.parser(), row.value()), 0));
    }
    RowKey nextKey = page.nextKey();
    if (nextKey != null) {
      scanRows(nextKey);
      return;
    }
    scanned = true;
    List<Summary> summaries = listSummaries();
    scanWaiters.forEach(waiter -> waiter.accept(summaries));
    scanWaiters.clear();
  }

  private List<Summary> listSummaries() {
    long nowMs = runtime.loop.getMonotonicMs();
    List<Summary> summaries = new ArrayList<>();
    for (QueueState queue : queues.listLoadedQueues()) {
      unloadedQueues.remove(queue.queueId);
      QueueRowOrBuilder counts = queue.getCounts();
      summaries.add(
          createSummary(queue.queueId, counts, queue.rate.sampleDailyRate(nowMs, counts)));
    }
    summaries.addAll(unloadedQueues.values());
    return summaries;
  }

  private static Summary createSummary(int queueId, QueueRowOrBuilder counts, long dailyRate) {
    return new Summary(
        queueId,
        counts.getMessageCount(),
        counts.getMessageCount() - counts.getLeasedCount(),
        counts.getParkedKeyCount(),
        counts.getMinStoredAtMs(),
        dailyRate + Long.signum(counts.getStoredTotal()),
        counts.getHasDeadLetters());
  }
}
