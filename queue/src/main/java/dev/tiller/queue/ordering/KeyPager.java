package dev.tiller.queue.ordering;

import dev.tiller.queue.runtime.CoalescingTimer;
import dev.tiller.queue.runtime.ShardMetadata;
import dev.tiller.queue.runtime.ShardRuntime;
import dev.tiller.queue.runtime.TableScan;
import dev.tiller.queue.runtime.Tables;
import dev.tiller.shard.Row;
import dev.tiller.shard.RowKey;
import dev.tiller.shard.ScanResult;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;

/**
 * Finds the keys that are not in memory by scanning each queue's key rows in cycles, a page at a
 * time and only as fast as the queue is consumed. A cycle during which no key was spilled proves
 * that the queue is fully resident, which ends the scanning.
 */
final class KeyPager {
  private static final int MAX_CONCURRENT_SCANS = 16;

  private final ShardRuntime runtime;
  private final ShardMetadata metadata;
  private final BiConsumer<QueueState, Row> rowHandler;
  private final KeyListener listener;
  private final CoalescingTimer cycleTimer;
  private final ArrayDeque<QueueState> waitingQueues = new ArrayDeque<>();

  /** The queues whose next cycle starts when the backoff of a spilled key ends. */
  private final Set<QueueState> deferredQueues = new LinkedHashSet<>();

  /** For each scan in flight, the keys evicted meanwhile: the page may have stale rows of them. */
  private final Int2ObjectMap<Set<RowKey>> evictedKeysByQueue = new Int2ObjectOpenHashMap<>();

  KeyPager(
      ShardRuntime runtime,
      ShardMetadata metadata,
      BiConsumer<QueueState, Row> rowHandler,
      KeyListener listener) {
    this.runtime = runtime;
    this.metadata = metadata;
    this.rowHandler = rowHandler;
    this.listener = listener;
    cycleTimer = runtime.createTimer(this::resumeDeferredQueues);
  }

  /** Returns how many ready keys one queue may keep in memory now. */
  int getReadyKeyLimit() {
    if (!runtime.cachedKeyMemory.isHalfExhausted()) {
      return runtime.sizes.maxReadyKeys();
    }
    return runtime.cachedKeyMemory.isExhausted() ? 1 : runtime.sizes.pageRows();
  }

  boolean hasDeferredQueues() {
    return !deferredQueues.isEmpty();
  }

  /** Records that a key whose row is committed has left memory. */
  void onKeyEvicted(KeyEntry entry) {
    QueueState queue = entry.queue;
    Set<RowKey> evictedKeys = queue.pageRequested ? evictedKeysByQueue.get(queue.queueId) : null;
    if (evictedKeys != null) {
      evictedKeys.add(entry.rowKey);
    }
    if (entry.messageCount > 0) {
      runtime.metrics.spilledKeys.increment();
      queue.recordSpilledKey(entry);
      if (!entry.parked) {
        requestCycle(queue, entry.retryAtMs);
      }
    }
  }

  /** Makes a cycle start at the shard clock time {@code startMs}, or after the current one. */
  void requestCycle(QueueState queue, long startMs) {
    queue.nextCycleMs = Math.min(queue.nextCycleMs, startMs);
    requestPageIfNeeded(queue);
  }

  /**
   * Reads a page if few keys are ready. It also does so after every two pages' worth of grants, so
   * that resident keys cannot starve the others.
   */
  void requestPageIfNeeded(QueueState queue) {
    if (queue.pageRequested
        || (queue.scanCursor == null && queue.nextCycleMs == QueueState.NEVER)) {
      return;
    }
    int pageRows = getPageRows();
    if (queue.readyKeys.size() >= pageRows && queue.polledSincePage < 2 * pageRows) {
      return;
    }
    if (queue.scanCursor == null && queue.nextCycleMs > metadata.getClockMs()) {
      deferredQueues.add(queue);
      cycleTimer.scheduleWithin(metadata.getDelayMs(queue.nextCycleMs));
      return;
    }
    queue.pageRequested = true;
    waitingQueues.add(queue);
    startScans();
  }

  private int getPageRows() {
    return Math.min(runtime.sizes.pageRows(), getReadyKeyLimit());
  }

  private void resumeDeferredQueues() {
    List<QueueState> queues = List.copyOf(deferredQueues);
    deferredQueues.clear();
    queues.forEach(this::requestPageIfNeeded);
  }

  private void startScans() {
    while (!waitingQueues.isEmpty() && evictedKeysByQueue.size() < MAX_CONCURRENT_SCANS) {
      QueueState queue = waitingQueues.remove();
      if (queue.scanCursor == null) {
        queue.scanCursor = RowKey.of(Tables.KEY, queue.range.start());
        queue.nextCycleMs = QueueState.NEVER;
        queue.spilledInCycle = false;
      }
      queue.polledSincePage = 0;
      evictedKeysByQueue.put(queue.queueId, new HashSet<>());
      TableScan.scanPage(
          runtime, queue.scanCursor, queue.range.end(), getPageRows(), page -> onPage(queue, page));
    }
  }

  private void onPage(QueueState queue, ScanResult page) {
    Set<RowKey> evictedKeys = evictedKeysByQueue.remove(queue.queueId);
    for (Row row : page.rows()) {
      if (!evictedKeys.contains(row.key())) {
        rowHandler.accept(queue, row);
      }
    }
    queue.pageRequested = false;
    queue.scanCursor = page.nextKey();
    if (queue.scanCursor == null) {
      if (!queue.spilledInCycle) {
        queue.spilledKeyTimes = null;
      }
      queue.calibrateDepth();
    }
    requestPageIfNeeded(queue);
    startScans();
    listener.onQueueChanged(queue);
  }
}
