package dev.tiller.queue.ordering;

import static java.util.Objects.requireNonNull;

import dev.tiller.protocol.RouteKeys;
import dev.tiller.queue.runtime.DependentTask;
import dev.tiller.queue.runtime.ShardComponent;
import dev.tiller.queue.runtime.ShardRuntime;
import dev.tiller.queue.runtime.WorkBudget.Reservation;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Trims the tails once per tick. A <i>straggler</i>, an admitted message that is still in its row
 * after many ticks, is copied to a message row, so that it does not keep all later rows.
 */
public final class TailTrimmer implements ShardComponent {
  /** A straggler was admitted one to two times this many ticks ago, unless the disk is full. */
  private static final int STRAGGLER_TICKS = 20;

  /** How long the keys of a split's attempt stay in force, so that the next attempt succeeds. */
  private static final long SPLIT_KEY_LIFETIME_MS = 60_000;

  /** A split copies up to this many pages of a tail instead of moving its key. */
  private static final int SPLIT_COPY_PAGES = 16;

  private final ShardRuntime runtime;
  private final KeyTable keys;
  private final TailEditor editor;
  private final TailReader reader;

  /** The partitions with stragglers, which take turns of one page. */
  private final Map<TailPartition, QueueState> waitingPartitions = new LinkedHashMap<>();

  private boolean copying;
  private long tickCount;

  /** Creates an idle trimmer. */
  public TailTrimmer(ShardRuntime runtime, KeyTable keys, TailEditor editor) {
    this.runtime = runtime;
    this.keys = keys;
    this.editor = editor;
    reader = new TailReader(runtime);
  }

  @Override
  public void onTick() {
    boolean startsPeriod = ++tickCount % STRAGGLER_TICKS == 0 || runtime.store.isDiskFull();
    for (QueueState queue : keys.getQueues().listQueuesWithPartitions()) {
      QueueTail tail = queue.getTail();
      if (runtime.loop.getMonotonicMs() >= tail.splitKeysExpireAtMs) {
        tail.splitKeys = List.of();
      }
      for (TailPartition partition : List.copyOf(tail.partitions)) {
        partition.expireIndexCache(runtime.prefetchMemory);
        if (startsPeriod) {
          partition.stragglerPosition = partition.nextStragglerPosition;
          partition.nextStragglerPosition = partition.cursor;
        }
        trimPartition(queue, partition);
      }
    }
  }

  /**
   * Moves each of the ascending {@code splitKeys} that divides a large partition to the nearer end
   * of that partition, unless both ends are those of the shard.
   */
  public List<Long> alignSplitKeys(List<Long> splitKeys) {
    return splitKeys.stream().map(this::alignSplitKey).distinct().sorted().toList();
  }

  /** Returns the middle of the partition whose rows are stored under {@code routeKey}, if any. */
  public List<Long> dividePartition(long routeKey) {
    return keys.getQueues().listQueuesWithPartitions().stream()
        .flatMap(queue -> queue.getTail().partitions.stream())
        .map(partition -> partition.range)
        .filter(range -> range.start() == routeKey && range.end() - routeKey > 1)
        .map(range -> routeKey + (range.end() - routeKey) / 2)
        .toList();
  }

  /**
   * Starts to empty the partitions that {@code splitKeys} divide into message rows, and returns
   * whether few enough rows remain that requests can pause for them.
   */
  public boolean closePartitions(List<Long> splitKeys) {
    long rowCount = 0;
    for (QueueState queue : listDividedQueues(splitKeys)) {
      QueueTail tail = queue.getTail();
      tail.splitKeys = splitKeys;
      tail.splitKeysExpireAtMs = runtime.loop.getMonotonicMs() + SPLIT_KEY_LIFETIME_MS;
      for (TailPartition partition : List.copyOf(tail.partitions)) {
        if (tail.isClosed(partition)) {
          rowCount += countRows(partition);
          trimPartition(queue, partition);
        }
      }
      keys.requestReadyKeys(queue);
    }
    return rowCount <= getMaxSplitRows();
  }

  @Override
  public boolean isReadyToSplit(List<Long> splitKeys) {
    closePartitions(splitKeys);
    return listDividedQueues(splitKeys).stream()
        .map(QueueState::getTail)
        .noneMatch(tail -> tail.partitions.stream().anyMatch(tail::isClosed));
  }

  private long alignSplitKey(long splitKey) {
    QueueState queue = keys.getQueues().getQueue(RouteKeys.getQueueId(splitKey));
    TailPartition partition = queue.getTail().findPartition(splitKey);
    if (partition == null || countRows(partition) <= runtime.sizes.pageRows()) {
      return splitKey;
    }
    return Stream.of(partition.range.start(), partition.range.end())
        .filter(end -> end > runtime.range.start() && end < runtime.range.end())
        .min(Comparator.comparingLong(end -> Math.abs(end - splitKey)))
        .orElse(splitKey);
  }

  private List<QueueState> listDividedQueues(List<Long> splitKeys) {
    return splitKeys.stream()
        .map(splitKey -> keys.getQueues().getQueue(RouteKeys.getQueueId(splitKey)))
        .distinct()
        .toList();
  }

  private static long countRows(TailPartition partition) {
    return partition.getWaitingCount() + partition.getReferenceCount();
  }

  private long getMaxSplitRows() {
    return (long) SPLIT_COPY_PAGES * runtime.sizes.pageRows();
  }

  private void trimPartition(QueueState queue, TailPartition partition) {
    editor.trimPartition(queue, partition);
    if (hasStragglers(queue, partition)) {
      waitingPartitions.put(partition, queue);
      if (!copying) {
        copying = true;
        runtime.scheduleTask(0, this::readNextPage);
      }
    }
  }

  private boolean hasStragglers(QueueState queue, TailPartition partition) {
    return partition.getFirstLivePosition() <= getStragglerPosition(queue, partition)
        && !runtime.catalog.isDeleted(queue.queueId);
  }

  private static long getStragglerPosition(QueueState queue, TailPartition partition) {
    return queue.getTail().isClosed(partition) ? partition.cursor : partition.stragglerPosition;
  }

  private void readNextPage() {
    runtime.reserveMove(reader.getMaxReadBytes(), this::readReservedPage);
  }

  private void readReservedPage(Reservation reservation) {
    while (!waitingPartitions.isEmpty()) {
      TailPartition partition = waitingPartitions.keySet().iterator().next();
      QueueState queue = requireNonNull(waitingPartitions.remove(partition));
      if (hasStragglers(queue, partition)) {
        long firstPosition = partition.getFirstLivePosition();
        long lastPosition =
            partition.getLastReference(
                Math.min(
                    firstPosition + runtime.sizes.pageRows() - 1,
                    getStragglerPosition(queue, partition)));
        reader.readRows(
            partition,
            firstPosition,
            (int) (lastPosition + 1 - firstPosition),
            rows -> loadKeys(queue, partition, rows, reservation));
        return;
      }
    }
    reservation.release();
    copying = false;
  }

  private void loadKeys(
      QueueState queue, TailPartition partition, List<TailRow> rows, Reservation reservation) {
    reservation.resize(
        rows.stream().mapToLong(row -> 2L * row.value().getLength() + KeyEntry.BASE_BYTES).sum());
    DependentTask operation = new DependentTask(runtime.batchGate);
    Map<TailRow, KeyEntry> owners = new LinkedHashMap<>();
    for (TailRow row : rows) {
      // A forced recovery can leave admitted rows of another shard's keys.
      if (!partition.range.contains(row.getRouteKey())) {
        partition.removeReference(row.position());
      } else if (partition.isLive(row.position())) {
        owners.put(row, keys.awaitKey(keys.acquireKey(row.getRouteKey(), row.getKey()), operation));
      }
    }
    operation.start(
        () -> {
          runtime.store.afterCommit(reservation::release);
          copyRows(queue, partition, owners);
        });
  }

  private void copyRows(QueueState queue, TailPartition partition, Map<TailRow, KeyEntry> owners) {
    long copiedBytes = 0;
    for (Map.Entry<TailRow, KeyEntry> owner : owners.entrySet()) {
      if (!runtime.store.isBatchFull() && !runtime.catalog.isDeleted(queue.queueId)) {
        copiedBytes += editor.replaceReference(owner.getValue(), owner.getKey());
        partition.removeReference(owner.getKey().position());
      }
      keys.releaseKey(owner.getValue());
    }
    trimPartition(queue, partition);
    runtime.paceCopies(copiedBytes, this::readNextPage);
  }
}
