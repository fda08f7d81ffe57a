package dev.tiller.shard.mutation;

import com.google.common.collect.Comparators;
import dev.tiller.shard.KeyRange;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Starts a new shard at each of {@code splitKeys}, after an entry's mutations. The children have
 * consecutive IDs in the order of their ranges.
 */
public record Split(int firstChildShardId, List<Long> splitKeys) implements RangeChange {
  /** Returns whether there are at least two parts of {@code range}, and none is empty. */
  public boolean dividesRange(KeyRange range) {
    return !splitKeys.isEmpty()
        && Comparators.isInStrictOrder(listBounds(range), Comparator.naturalOrder());
  }

  /** Returns the parts of {@code range} in ascending order. The parent keeps the first. */
  public List<KeyRange> listParts(KeyRange range) {
    List<Long> bounds = listBounds(range);
    List<KeyRange> parts = new ArrayList<>();
    for (int index = 1; index < bounds.size(); index++) {
      parts.add(new KeyRange(bounds.get(index - 1), bounds.get(index)));
    }
    return parts;
  }

  private List<Long> listBounds(KeyRange range) {
    List<Long> bounds = new ArrayList<>(splitKeys);
    bounds.add(0, range.start());
    bounds.add(range.end());
    return bounds;
  }

  /**
   * Returns a split at no more than {@code maxChildCount} of the keys, at evenly spaced indexes.
   */
  public Split limitChildCount(int maxChildCount) {
    int childCount = Math.min(maxChildCount, splitKeys.size());
    return new Split(
        firstChildShardId,
        IntStream.rangeClosed(1, childCount)
            .mapToObj(index -> splitKeys.get(index * (splitKeys.size() + 1) / (childCount + 1) - 1))
            .toList());
  }
}
