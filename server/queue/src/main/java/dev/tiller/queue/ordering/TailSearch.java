package dev.tiller.queue.ordering;

import static java.util.Objects.requireNonNull;

import dev.tiller.queue.runtime.DependentTask;
import dev.tiller.queue.runtime.ShardRuntime;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.LinkedHashMap;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Finds the messages that some acquired and loaded keys have in their queue's tail. */
public final class TailSearch {
  private final ShardRuntime runtime;
  private final Map<TailPartition, TailSnapshot> snapshots = new LinkedHashMap<>();
  private final Long2ObjectOpenHashMap<KeyMessages> messagesByFingerprint =
      new Long2ObjectOpenHashMap<>();
  private final int maxPositionCount;

  /** Creates a search that records up to {@code maxPositionCount} positions for each key. */
  public TailSearch(ShardRuntime runtime, int maxPositionCount) {
    this.runtime = runtime;
    this.maxPositionCount = maxPositionCount;
  }

  /**
   * Adds a key in the task that starts the search, and returns the receiver of its results.
   *
   * @param minPosition messages at lower positions are counted, but their positions are not
   *     recorded
   */
  public KeyMessages addKey(KeyEntry entry, long minPosition) {
    TailPartition partition =
        entry.queue.hasTail() ? entry.queue.getTail().findPartition(entry.routeKey) : null;
    if (partition == null || partition.getWaitingCount() == 0) {
      return new KeyMessages(null, minPosition);
    }
    snapshots.computeIfAbsent(partition, unused -> new TailSnapshot(runtime, partition));
    return messagesByFingerprint.computeIfAbsent(
        TailIndex.computeFingerprint(entry.routeKey, entry.key),
        unused -> new KeyMessages(partition, minPosition));
  }

  /** Runs {@code onFound}, possibly inline, once the results are complete. */
  public void start(Runnable onFound) {
    DependentTask scans = new DependentTask();
    for (TailSnapshot snapshot : snapshots.values()) {
      scans.addDependency();
      LongSummaryStatistics routeKeys =
          messagesByFingerprint.long2ObjectEntrySet().stream()
              .filter(entry -> snapshot.partition.equals(entry.getValue().partition))
              .mapToLong(entry -> TailIndex.getRouteKey(snapshot.partition, entry.getLongKey()))
              .summaryStatistics();
      snapshot.scanRange(
          routeKeys.getMin(), routeKeys.getMax(), this::addMessage, scans::resolveDependency);
    }
    scans.start(onFound);
  }

  /** Ends the time in which {@link KeyMessages#readRows} may be used. */
  public void close() {
    snapshots.values().forEach(TailSnapshot::close);
  }

  private boolean addMessage(long position, long fingerprint) {
    KeyMessages messages = messagesByFingerprint.get(fingerprint);
    if (messages != null && position > requireNonNull(messages.partition).cursor) {
      messages.foundCount++;
      messages.lastPosition = position;
      if (position >= messages.minPosition) {
        messages.truncated |= messages.positions.size() == maxPositionCount;
        if (!messages.truncated) {
          messages.positions.add(position);
        }
      }
    }
    return true;
  }

  /** The messages that one key had in the tail at the start of the search. */
  public final class KeyMessages {
    private final @Nullable TailPartition partition;
    private final long minPosition;
    private final LongList positions = new LongArrayList(0);
    private long foundCount;
    private long lastPosition;
    private boolean truncated;

    private KeyMessages(@Nullable TailPartition partition, long minPosition) {
      this.partition = partition;
      this.minPosition = minPosition;
    }

    /** Returns how many of them still wait, or more if the key is being consumed. */
    public long getCount() {
      return partition == null || lastPosition <= partition.cursor
          ? 0
          : foundCount - (positions.size() - listPositions().size());
    }

    /** Returns the recorded positions of those that still wait. */
    public LongList listPositions() {
      return LongArrayList.toList(
          positions.longStream().filter(position -> position > requireNonNull(partition).cursor));
    }

    /** Returns whether messages follow the recorded positions. */
    public boolean isTruncated() {
      return truncated;
    }

    /** Does {@link TailReader#readRowsAt} for some results of {@link #listPositions}. */
    public void readRows(LongList rowPositions, Predicate<TailRow> visitor, Runnable onEnd) {
      if (partition == null) {
        onEnd.run();
      } else {
        new TailReader(runtime).readRowsAt(partition, rowPositions, visitor, onEnd);
      }
    }
  }
}
