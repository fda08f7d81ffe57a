package dev.tiller.shard.replica;

import java.util.List;

/** Selects the first route key of each child of a split. */
public sealed interface SplitPoint {
  /** The most parts that one split creates, including the parent. */
  int MAX_PART_COUNT = 64;

  /** Returns an upper bound on the number of parts, including the parent. */
  int partCount();

  /**
   * Splits at {@code routeKeys}, which must ascend inside the range and above its start, or at as
   * many of them as fit in one log entry.
   */
  record AtKeys(List<Long> routeKeys) implements SplitPoint {
    /** Checks the number of keys. */
    public AtKeys {
      checkPartCount(routeKeys.size() + 1);
      routeKeys = List.copyOf(routeKeys);
    }

    /** Splits in two. */
    public AtKeys(long routeKey) {
      this(List.of(routeKey));
    }

    @Override
    public int partCount() {
      return routeKeys.size() + 1;
    }
  }

  /** Divides the recent load about evenly. Busy route keys can result in fewer parts. */
  record ByLoad(int partCount) implements SplitPoint {
    /** Checks {@code partCount}. */
    public ByLoad {
      checkPartCount(partCount);
    }
  }

  /** Divides the checkpointed bytes about in half. */
  record BySize() implements SplitPoint {
    @Override
    public int partCount() {
      return 2;
    }
  }

  private static void checkPartCount(int partCount) {
    if (partCount < 2 || partCount > MAX_PART_COUNT) {
      throw new IllegalArgumentException(
          "partCount is %d but must be from 2 to %d".formatted(partCount, MAX_PART_COUNT));
    }
  }
}
