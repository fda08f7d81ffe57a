package dev.tiller.queue.ordering;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import dev.tiller.queue.collection.QueueMaps;
import dev.tiller.queue.rows.QueueRow;
import dev.tiller.queue.rows.TailPartitionRow;
import dev.tiller.queue.runtime.DependentTask;
import dev.tiller.queue.runtime.RowCodec;
import dev.tiller.queue.runtime.ShardRuntime;
import dev.tiller.queue.runtime.Tables;
import dev.tiller.shard.KeyRange;
import dev.tiller.shard.RowKey;
import dev.tiller.transport.buffer.BufferWriter;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The queues that this leader has used, and the rows with their counts. */
public final class QueueTable {
  private final ShardRuntime runtime;
  private final Consumer<QueueState> loadListener;
  private final Int2ObjectMap<QueueState> queues = QueueMaps.createMap();
  private final RowEncoder encoder = new RowEncoder();
  private final List<QueueState> dirtyQueues = new ArrayList<>();
  private final Set<QueueState> queuesWithPartitions = new LinkedHashSet<>();
  private int reportedQueueCount;

  QueueTable(ShardRuntime runtime, Consumer<QueueState> loadListener) {
    this.runtime = runtime;
    this.loadListener = loadListener;
    runtime.addStopAction(() -> reportQueueCount(0));
  }

  /** Returns a queue that overlaps the shard. It starts loading on first use. */
  public QueueState getQueue(int queueId) {
    QueueState queue = queues.get(queueId);
    return queue != null ? queue : loadQueue(queueId);
  }

  /** Returns a queue if its counts are in memory, or else null. */
  public @Nullable QueueState findLoadedQueue(int queueId) {
    QueueState queue = queues.get(queueId);
    return queue != null && queue.isLoaded() ? queue : null;
  }

  /** Returns the queues whose counts are in memory. */
  public List<QueueState> listLoadedQueues() {
    return queues.values().stream().filter(QueueState::isLoaded).toList();
  }

  /** Returns a queue, and makes {@code operation} wait for its counts. */
  public QueueState acquireQueue(int queueId, DependentTask operation) {
    QueueState queue = getQueue(queueId);
    if (queue.loadWaiters != null) {
      operation.addDependency();
      queue.loadWaiters.add(operation);
    }
    return queue;
  }

  /** Returns the counts of a loaded queue. The open batch stores the caller's changes. */
  public QueueRow.Builder editCounts(QueueState queue) {
    if (!queue.dirty) {
      checkState(queue.loadWaiters == null, "queue %s is not loaded", queue.queueId);
      queue.dirty = true;
      dirtyQueues.add(queue);
    }
    return queue.counts;
  }

  /**
   * Gives a split's child its estimated share of the counts of the queue in which it starts.
   * Children must be passed in descending order.
   *
   * @param nextNumber above the number of every existing message
   */
  public void writeChildRow(QueueState queue, KeyRange childRange, long nextNumber) {
    long splitKey = childRange.start();
    KeyRange range = queue.range;
    if (splitKey == range.start()) {
      return;
    }
    long endKey = Math.min(range.end(), childRange.end());
    double fraction = (double) (endKey - splitKey) / (endKey - range.start());
    QueueRow.Builder counts = editCounts(queue);
    long keyMessageCount =
        counts.getMessageCount() - QueueTail.countWaitingMessages(queue.listStoredPartitions());
    List<TailPartition> partitions = queue.getTail().transferPartitions(splitKey);
    long tailCount = QueueTail.countWaitingMessages(partitions);
    QueueRow.Builder child =
        QueueRow.newBuilder()
            .addAllTailPartitions(partitions.stream().map(TailPartition::toRow).toList())
            .setMessageCount(Math.round(keyMessageCount * fraction) + tailCount)
            .setLeasedCount(Math.round(counts.getLeasedCount() * fraction))
            .setMinStoredAtMs(counts.getMinStoredAtMs())
            .setLastFifoDueMs(counts.getLastFifoDueMs())
            .setHasStates(counts.getHasStates())
            .setHasIdleStates(counts.getHasIdleStates())
            .setHasDeadLetters(counts.getHasDeadLetters())
            .setMaxStateBytes(queue.getMaxStateBytes())
            .setLegacyPurgeNumber(counts.getLegacyPurgeNumber());
    child
        .setMinMessageTtlMs(counts.getMinMessageTtlMs())
        .setMaxExpiryTickMs(counts.getMaxExpiryTickMs());
    if (counts.hasTtlStartTickMs()) {
      child.setTtlStartTickMs(counts.getTtlStartTickMs());
    }
    if (counts.getDelayIndexRowCount() > 0 || counts.hasDelayIndexBuild()) {
      counts.setDelayIndexNeedsTrim(true);
      child.getDelayIndexBuildBuilder().setEndNumber(nextNumber).setCursorRouteKey(splitKey);
    }
    TimerRows.requestIndexing(counts, nextNumber);
    child
        .setMinUnindexedDueMs(counts.getMinUnindexedDueMs())
        .setTimerIndexEndNumber(counts.getTimerIndexEndNumber());
    counts.setMessageCount(counts.getMessageCount() - child.getMessageCount());
    counts.setLeasedCount(counts.getLeasedCount() - child.getLeasedCount());
    counts.clearMessageCountError();
    runtime.store.put(RowKey.of(Tables.QUEUE, splitKey), child.build().toByteString());
  }

  /** Starts to correct the depth of a queue if it is still a split's estimate. */
  public void recountIfEstimated(QueueState queue) {
    if (queue.isLoaded()
        && queue.getRangeShare() < 1
        && !queue.counts.hasMessageCountError()
        && queue.recount == null) {
      queue.recount = new MessageRecount(runtime, this, queue);
      queue.recount.countNextPage();
    }
  }

  /** Forgets the deleted queues that nothing refers to any more. */
  public void evictDeletedQueues() {
    queues
        .values()
        .removeIf(
            queue ->
                queue.hasNoKeys()
                    && !queue.isTailPinned()
                    && queue.getPartitions().isEmpty()
                    && runtime.catalog.isDeleted(queue.queueId));
    reportQueueCount(queues.size());
  }

  List<QueueState> listQueuesWithPartitions() {
    return List.copyOf(queuesWithPartitions);
  }

  void addPartition(QueueState queue, TailPartition partition) {
    queue.getTail().addPartition(partition);
    queuesWithPartitions.add(queue);
  }

  void removePartition(QueueState queue, TailPartition partition) {
    queue.getPartitions().remove(partition);
    if (queue.getPartitions().isEmpty()) {
      queuesWithPartitions.remove(queue);
    }
  }

  void writeDirtyRows() {
    for (QueueState queue : dirtyQueues) {
      queue.dirty = false;
      BufferWriter writer = runtime.store.beginRow(Tables.QUEUE, queue.range.start());
      runtime.store.beginValue();
      encoder.writeQueueRow(writer, queue.counts, queue.listStoredPartitions());
      runtime.store.endPut();
    }
    dirtyQueues.clear();
  }

  private QueueState loadQueue(int queueId) {
    QueueState queue =
        new QueueState(queueId, runtime.getQueueRange(queueId), runtime.loop::getWallClockMs);
    queues.put(queueId, queue);
    reportQueueCount(queues.size());
    runtime.store.get(
        RowKey.of(Tables.QUEUE, queue.range.start()), value -> onRowRead(queue, value));
    return queue;
  }

  private void reportQueueCount(int queueCount) {
    runtime.metrics.loadedQueueCount.addAndGet(queueCount - reportedQueueCount);
    reportedQueueCount = queueCount;
  }

  private void onRowRead(QueueState queue, @Nullable ByteString value) {
    if (value != null) {
      queue.counts.mergeFrom(RowCodec.parseRow(QueueRow.parser(), value));
      for (TailPartitionRow row : queue.counts.getTailPartitionsList()) {
        addPartition(queue, new TailPartition(queue.queueId, row));
      }
      queue.counts.clearTailPartitions();
    }
    queue.rate.startWindow(runtime.loop.getMonotonicMs(), queue.counts);
    List<DependentTask> waiters = requireNonNull(queue.loadWaiters);
    queue.loadWaiters = null;
    loadListener.accept(queue);
    waiters.forEach(DependentTask::resolveDependency);
  }
}
