package dev.tiller.queue.ordering;

import static java.util.Objects.requireNonNull;

import dev.tiller.queue.runtime.Tables;
import dev.tiller.shard.KeyRange;
import dev.tiller.shard.RowKey;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Lower bounds on the times at which the first messages of a queue's keys outside memory were
 * stored. There is one bound for each segment of the key rows. A scan makes its page a segment of
 * its own.
 */
final class SpilledKeyTimes {
  /**
   * A lower bound on the wall clock times of some keys' first messages.
   *
   * @param key the key that the bound was taken from, or null if only a scan can raise the bound
   */
  record Bound(long storedAtMs, @Nullable RowKey key) {
    static final Bound UNKNOWN = new Bound(Long.MIN_VALUE, null);
    static final Bound EMPTY = new Bound(QueueState.NEVER, null);
    static final Comparator<Bound> BY_TIME = Comparator.comparingLong(Bound::storedAtMs);

    private static Bound selectLower(Bound first, Bound second) {
      return first.storedAtMs <= second.storedAtMs ? first : second;
    }
  }

  /** The key rows from {@code start} to the start of the next segment. */
  static final class Segment {
    final RowKey start;
    Bound bound;

    /** Covers the keys that were spilled since the last scan started, which its page may lack. */
    private Bound recentBound = Bound.EMPTY;

    private Segment(RowKey start, Bound bound) {
      this.start = start;
      this.bound = bound;
    }
  }

  private final KeyRange range;
  private final NavigableMap<RowKey, Segment> segments = new TreeMap<>();

  /** Non-null while a scan runs. Searches of different requests share these bounds. */
  private @Nullable List<Runnable> scanWaiters;

  SpilledKeyTimes(KeyRange range, Bound bound) {
    this.range = range;
    addSegment(RowKey.of(Tables.KEY, range.start()), bound);
  }

  void recordKey(RowKey key, long storedAtMs) {
    Segment segment = requireNonNull(segments.floorEntry(key)).getValue();
    if (storedAtMs < segment.recentBound.storedAtMs()) {
      segment.recentBound = new Bound(storedAtMs, key);
      segment.bound = Bound.selectLower(segment.recentBound, segment.bound);
    }
  }

  /** Returns the segment with the lowest bound that {@code filter} accepts. */
  Optional<Segment> findLowestSegment(Predicate<Bound> filter) {
    return segments.values().stream()
        .filter(segment -> filter.test(segment.bound))
        .min(Comparator.comparing(segment -> segment.bound, Bound.BY_TIME));
  }

  long getLowestBoundMs() {
    return findLowestSegment(bound -> true).orElseThrow().bound.storedAtMs();
  }

  boolean isScanning() {
    return scanWaiters != null;
  }

  void runAfterScan(Runnable action) {
    requireNonNull(scanWaiters).add(action);
  }

  /**
   * Returns the exclusive end of {@code segment}. No other scan may start before this one finishes.
   */
  RowKey startScan(Segment segment) {
    scanWaiters = new ArrayList<>();
    segment.recentBound = Bound.EMPTY;
    RowKey nextStart = segments.higherKey(segment.start);
    return nextStart != null ? nextStart : RowKey.of(Tables.KEY, range.end());
  }

  /**
   * Records the bound of the rows of {@code segment} below {@code nextKey}, or of all if that is
   * null.
   */
  void finishScan(Segment segment, Bound pageBound, @Nullable RowKey nextKey) {
    if (nextKey != null) {
      addSegment(nextKey, new Bound(segment.bound.storedAtMs(), null));
    }
    segment.bound = Bound.selectLower(pageBound, segment.recentBound);
    if (segment.bound.equals(Bound.EMPTY) && !segment.start.equals(segments.firstKey())) {
      segments.remove(segment.start);
    }
    List<Runnable> waiters = requireNonNull(scanWaiters);
    scanWaiters = null;
    waiters.forEach(Runnable::run);
  }

  private void addSegment(RowKey start, Bound bound) {
    segments.put(start, new Segment(start, bound));
  }
}
