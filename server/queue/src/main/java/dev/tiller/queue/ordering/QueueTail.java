package dev.tiller.queue.ordering;

import com.google.common.math.LongMath;
import com.google.common.primitives.Longs;
import dev.tiller.shard.KeyRange;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The messages of a queue's part of the shard that wait in arrival order, without key rows. They
 * are partitioned by route key, so that a split between two partitions moves none of them.
 */
public final class QueueTail {
  /** Keys that are ready again after their grant delay the tail by this many grants per key. */
  static final int MAX_GRANTS_PER_KEY = 2;

  private static final int MAX_PARTITION_COUNT = 8;

  /** A slower tail has fewer partitions, since each needs reads of its own. */
  private static final int MIN_PARTITION_MESSAGES_PER_S = 500;

  /** Limits {@link #closedArrivalBytes}, and so what a split copies during one commit. */
  private static final int MAX_CLOSED_ARRIVAL_PAGES = 16;

  /** About what a message row and a key row have beside the message's content. */
  private static final int COPY_OVERHEAD_BYTES = 100;

  /** Disjoint and in ascending order. A partition is removed with its last row. */
  final List<TailPartition> partitions = new ArrayList<>(0);

  final List<TailPageRequest> pageRequests = new ArrayList<>(0);

  /** {@link TailPolicy} has decided that all messages join their keys. */
  boolean admitsAll;

  /** The keys of a recent attempt to split. No message waits in a partition that they divide. */
  List<Long> splitKeys = List.of();

  long splitKeysExpireAtMs;
  long waitingCount;

  /** The waiting requests' messages that have not read their keys, and so must join this tail. */
  int pinCount;

  /** The hashes of the keys that have joined the tail, until {@link TailPolicy} has decided. */
  @Nullable IntOpenHashSet countedKeys;

  /** The number of rows of one read. */
  int windowSize;

  /** The messages that workers have drawn from the tail in this tick, and in the previous one. */
  int demandCount;

  int previousDemandCount;

  /** The grants to keys that will be ready again, for which the tail has not had its turn. */
  int overtakingGrantCount;

  /** The bytes that admission has copied since it last paused. */
  long copiedBytes;

  /** Admission waits for the log. */
  boolean paused;

  boolean taskScheduled;

  /** A key may have a {@link KeyEntry#headRow}. */
  boolean hasCachedHeads;

  /** The last batch that admitted a message, or 0. */
  long lastAdmissionBatch;

  /** A new partition has at most this fraction of the queue's route keys in the shard. */
  private int partitionCount = MAX_PARTITION_COUNT;

  private long storedEndKey = Long.MAX_VALUE;

  /** What has joined closed partitions, less what their emptying has copied in return. */
  private long closedArrivalBytes;

  /** Returns the partition that has {@code routeKey}, or null. */
  public @Nullable TailPartition findPartition(long routeKey) {
    for (int index = 0; index < partitions.size(); index++) {
      if (partitions.get(index).range.contains(routeKey)) {
        return partitions.get(index);
      }
    }
    return null;
  }

  /** Returns the partitions in which messages wait, in ascending order. */
  public List<TailPartition> listWaitingPartitions() {
    return partitions.stream().filter(partition -> partition.getWaitingCount() > 0).toList();
  }

  /** Ends one {@link TailEditor#tryPinTail}. */
  public void releasePin() {
    pinCount--;
  }

  /** Counts a grant whose key will be ready again, up to the turns of {@code maxKeyCount} keys. */
  void countOvertakingGrant(int maxKeyCount) {
    overtakingGrantCount = Math.min(overtakingGrantCount + 1, MAX_GRANTS_PER_KEY * maxKeyCount);
  }

  /** Returns whether {@code partition} must be emptied for a split. */
  boolean isClosed(TailPartition partition) {
    return !splitKeys.isEmpty() && splitKeys.stream().anyMatch(partition::isDividedBy);
  }

  /** Counts a message that has joined a closed partition. */
  void recordClosedArrival(StoredMessage message, int pageBytes) {
    closedArrivalBytes =
        Math.min(
            closedArrivalBytes + estimateCopyBytes(message),
            (long) MAX_CLOSED_ARRIVAL_PAGES * pageBytes);
  }

  /** Returns whether the copy of {@code message} only makes up for arrivals, and then counts it. */
  boolean tryOffsetArrivals(StoredMessage message) {
    long sizeBytes = estimateCopyBytes(message);
    if (closedArrivalBytes < sizeBytes) {
      return false;
    }
    closedArrivalBytes -= sizeBytes;
    return true;
  }

  private static long estimateCopyBytes(StoredMessage message) {
    return (long) message.content().getSizeBytes() + COPY_OVERHEAD_BYTES;
  }

  void addPartition(TailPartition partition) {
    partitions.add(partition);
    partitions.sort(Comparator.comparingLong(other -> other.range.start()));
    waitingCount += partition.getWaitingCount();
  }

  /** Returns the partitions from {@code splitKey} on, and leaves them out of the queue's row. */
  List<TailPartition> transferPartitions(long splitKey) {
    List<TailPartition> transferred =
        listStoredPartitions().stream()
            .filter(partition -> partition.range.start() >= splitKey)
            .toList();
    storedEndKey = splitKey;
    return transferred;
  }

  /**
   * Returns the partitions that no split has taken. Reads use the others until the service stops.
   */
  List<TailPartition> listStoredPartitions() {
    return storedEndKey == Long.MAX_VALUE
        ? partitions
        : partitions.stream().filter(partition -> partition.range.start() < storedEndKey).toList();
  }

  static long countWaitingMessages(List<TailPartition> partitions) {
    return partitions.stream().mapToLong(TailPartition::getWaitingCount).sum();
  }

  /** Sizes the next partitions for a queue that has got {@code messageCount} in {@code spanMs}. */
  void setArrivalRate(int messageCount, long spanMs) {
    long count = 1000L * messageCount / Math.max(1, spanMs) / MIN_PARTITION_MESSAGES_PER_S;
    partitionCount =
        (int) Long.highestOneBit(Longs.constrainToRange(count, 1, MAX_PARTITION_COUNT));
  }

  /** Returns the route keys of a new partition for {@code routeKey}, which no partition has. */
  KeyRange chooseRange(KeyRange queueRange, long routeKey) {
    long width =
        LongMath.divide(
            queueRange.end() - queueRange.start(), partitionCount, RoundingMode.CEILING);
    long start = routeKey - (routeKey - queueRange.start()) % width;
    long end = start + Math.min(width, queueRange.end() - start);
    List<Long> boundaries = new ArrayList<>(splitKeys);
    for (TailPartition partition : partitions) {
      boundaries.add(partition.range.start());
      boundaries.add(partition.range.end());
    }
    for (long boundary : boundaries) {
      if (boundary <= routeKey) {
        start = Math.max(start, boundary);
      } else {
        end = Math.min(end, boundary);
      }
    }
    return new KeyRange(start, end);
  }
}
