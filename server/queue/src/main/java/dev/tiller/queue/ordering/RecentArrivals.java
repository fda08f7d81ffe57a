package dev.tiller.queue.ordering;

import dev.tiller.queue.runtime.ShardMetadata;
import java.util.Arrays;

/**
 * Bounds the arrival number of each key's last message, so that a purge need not read most messages
 * to know that they precede its cutoff. It takes no memory before the first query.
 */
public final class RecentArrivals {
  private static final int SLOT_COUNT = 1024;

  private final ShardMetadata metadata;

  /** By the low bits of the route key. */
  private long[] lastNumbers = {};

  RecentArrivals(ShardMetadata metadata) {
    this.metadata = metadata;
  }

  /** Returns false only if all messages of {@code entry} have numbers below {@code cutoff}. */
  public boolean mayHaveArrivalSince(KeyEntry entry, long cutoff) {
    if (lastNumbers.length == 0) {
      lastNumbers = new long[SLOT_COUNT];
      Arrays.fill(lastNumbers, metadata.getRow().getNextNumber() - 1);
    }
    return lastNumbers[getSlot(entry)] >= cutoff;
  }

  void recordArrival(KeyEntry entry, long number) {
    if (lastNumbers.length > 0) {
      lastNumbers[getSlot(entry)] = number;
    }
  }

  private static int getSlot(KeyEntry entry) {
    return (int) entry.routeKey & (SLOT_COUNT - 1);
  }
}
