package dev.tiller.queue.ordering;

import static java.util.Objects.requireNonNull;

import dev.tiller.queue.runtime.DependentTask;
import dev.tiller.queue.runtime.ShardMetadata;
import dev.tiller.queue.runtime.ShardRuntime;
import dev.tiller.queue.runtime.Tables;
import dev.tiller.shard.RowKey;
import dev.tiller.shard.ScanResult;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Counts the keys that a worker could lease now. The first request for a queue with keys outside
 * memory starts its {@link SpilledKeyCount}, which lasts as long as the leader.
 */
public final class DeliverableKeyCounter {
  private static final int PAGES_PER_SCAN = 8;

  /** Bounds the wait for one queue: each of its shards takes its share of this time. */
  private static final long TIMEOUT_MS = 2000;

  private final ShardRuntime runtime;
  private final ShardMetadata metadata;
  private final KeyTable keys;

  /** The queues with an incomplete count. They take turns, and only the first has a scan. */
  private final ArrayDeque<QueueState> scannedQueues = new ArrayDeque<>();

  private final Map<QueueState, Set<DependentTask>> waitersByQueue = new HashMap<>();

  /** Creates a counter. A shard must have only one. */
  public DeliverableKeyCounter(ShardRuntime runtime, ShardMetadata metadata, KeyTable keys) {
    this.runtime = runtime;
    this.metadata = metadata;
    this.keys = keys;
  }

  /** Makes {@code operation} wait until the count of a loaded queue is exact, or for a timeout. */
  public void awaitCount(QueueState queue, DependentTask operation) {
    if (queue.spilledKeyCount == null) {
      startCount(queue);
    }
    Set<DependentTask> waiters = waitersByQueue.get(queue);
    if (waiters != null && waiters.add(operation)) {
      operation.addDependency();
      runtime.scheduleTask(
          (long) Math.ceil(TIMEOUT_MS * queue.getRangeShare()),
          () -> {
            if (waiters.remove(operation)) {
              operation.resolveDependency();
            }
          });
    }
  }

  /** Returns the count after {@link #awaitCount}. It is a lower bound unless {@link #isExact}. */
  public long countKeys(QueueState queue) {
    long keyCount = requireNonNull(queue.spilledKeyCount).getDeliverableCount();
    for (KeyEntry entry = queue.firstResidentKey; entry != null; entry = entry.nextInQueue) {
      keyCount += entry.isReady() ? 1 : 0;
    }
    return keyCount;
  }

  /** Returns whether every key of the queue has been counted. */
  public boolean isExact(QueueState queue) {
    return requireNonNull(queue.spilledKeyCount).isComplete();
  }

  private void startCount(QueueState queue) {
    boolean needsScan = !queue.isFullyResident() || queue.loadingKeyCount > 0;
    queue.spilledKeyCount =
        new SpilledKeyCount(
            metadata::getClockMs, needsScan ? RowKey.of(Tables.KEY, queue.range.start()) : null);
    if (needsScan) {
      waitersByQueue.put(queue, new LinkedHashSet<>());
      scannedQueues.add(queue);
      if (scannedQueues.size() == 1) {
        runtime.scheduleTask(0, this::scanNextPage);
      }
    }
  }

  private void scanNextPage() {
    QueueState queue = scannedQueues.element();
    runtime.store.scan(
        requireNonNull(queue.spilledKeyCount).startScan(),
        RowKey.of(Tables.KEY, queue.range.end()),
        PAGES_PER_SCAN * runtime.sizes.pageRows(),
        runtime.sizes.pageBytes(),
        this::onPage);
  }

  private void onPage(ScanResult page) {
    QueueState queue = scannedQueues.remove();
    requireNonNull(queue.spilledKeyCount).finishScan(page, key -> keys.findLoadedKey(key) != null);
    if (!isExact(queue)) {
      scannedQueues.add(queue);
    }
    if (!scannedQueues.isEmpty()) {
      runtime.scheduleTask(0, this::scanNextPage);
    }
    if (isExact(queue)) {
      Set<DependentTask> waiters = requireNonNull(waitersByQueue.remove(queue));
      List<DependentTask> operations = List.copyOf(waiters);
      waiters.clear();
      operations.forEach(DependentTask::resolveDependency);
    }
  }
}
