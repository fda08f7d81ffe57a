package dev.tiller.replication;

import com.google.common.collect.Range;
import com.google.common.collect.RangeMap;
import com.google.common.collect.TreeRangeMap;
import dev.tiller.shard.KeyRange;

/**
 * The route keys that a replica without a loss has held during this process. Another shard that
 * starts at such a key was split off later or retired earlier, and its range version tells which.
 * Thread-safe.
 */
final class HeldRanges {
  private final RangeMap<Long, Long> minRangeVersions = TreeRangeMap.create();

  synchronized void addRange(KeyRange range, long rangeVersion) {
    minRangeVersions.merge(Range.closedOpen(range.start(), range.end()), rangeVersion, Math::min);
  }

  /** Returns whether a shard that this disk has never held is newer than a replica that it has. */
  synchronized boolean isLaterPart(long startKey, long rangeVersion) {
    Long minRangeVersion = minRangeVersions.get(startKey);
    return minRangeVersion != null && rangeVersion >= minRangeVersion;
  }
}
