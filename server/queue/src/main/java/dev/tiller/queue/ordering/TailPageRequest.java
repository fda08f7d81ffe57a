package dev.tiller.queue.ordering;

import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A request to admit the next messages of one of a tail's partitions without a worker. */
public final class TailPageRequest {
  final int maxCount;
  final Consumer<List<KeyEntry>> callback;

  /** The keys of the admitted messages, each acquired once. */
  final Set<KeyEntry> entries = new LinkedHashSet<>();

  int admittedCount;
  private final long endNumber;
  private final long minAgeMs;
  private final BiPredicate<KeyEntry, StoredMessage> filter;
  private final Set<TailPartition> stoppedPartitions = new HashSet<>();

  /**
   * Covers up to {@code maxCount} messages that have arrival numbers below {@code endNumber} and
   * are at least {@code minAgeMs} old.
   *
   * @param filter refuses a message, and with it all later ones of its partition
   * @param callback must release the keys that it receives. It receives none once scans of the key
   *     rows see every message that the request covers.
   */
  public TailPageRequest(
      long endNumber,
      long minAgeMs,
      int maxCount,
      BiPredicate<KeyEntry, StoredMessage> filter,
      Consumer<List<KeyEntry>> callback) {
    this.endNumber = endNumber;
    this.minAgeMs = minAgeMs;
    this.maxCount = maxCount;
    this.filter = filter;
    this.callback = callback;
  }

  /** Returns the partition with the oldest message that may be covered, or null. */
  @Nullable TailPartition selectPartition(QueueTail tail, long nowMs) {
    TailPartition oldest = null;
    for (TailPartition partition : tail.partitions) {
      if (mayCoverHead(partition, nowMs)
          && (oldest == null || partition.headNumber < oldest.headNumber)) {
        oldest = partition;
      }
    }
    return oldest;
  }

  /** Returns whether the first waiting message of {@code partition} is in memory and is covered. */
  boolean acceptsHead(TailPartition partition, long nowMs) {
    TailPartition.PrefetchedRow head = partition.prefetchedRows.peek();
    if (head == null || admittedCount == maxCount || !mayCoverHead(partition, nowMs)) {
      return false;
    }
    boolean accepted = filter.test(head.entry(), head.message());
    if (!accepted) {
      stoppedPartitions.add(partition);
    }
    return accepted;
  }

  private boolean mayCoverHead(TailPartition partition, long nowMs) {
    long maxAgeMs = nowMs - partition.headStoredAtMs;
    return partition.getWaitingCount() > 0
        && partition.headNumber < endNumber
        && (maxAgeMs < 0 || maxAgeMs >= minAgeMs)
        && !stoppedPartitions.contains(partition);
  }
}
