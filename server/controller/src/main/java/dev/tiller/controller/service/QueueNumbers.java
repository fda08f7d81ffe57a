package dev.tiller.controller.service;

import dev.tiller.controller.wire.ClusterRecord;
import dev.tiller.protocol.RouteKeys;
import java.util.random.RandomGenerator;

/**
 * Allocates queue numbers. A later leader may have been restored from a copy, while clients still
 * use the IDs of the queues that the copy lacks. Neither the rows nor a clock reveal those IDs, so
 * it skips a random count of numbers.
 */
final class QueueNumbers {
  /** A leader skips at most this fraction of the unused numbers, so skips never exhaust them. */
  private static final int SKIP_DIVISOR = 1024;

  /**
   * The ratio of the longest skip to the shortest, which passes the copy's own leader's numbers.
   */
  private static final int SKIP_RATIO = 8;

  private static final int MAX_SKIPPED_RANGES = 16;

  private final RandomGenerator random;
  private boolean mayBeRestored;

  QueueNumbers(boolean isFirstLeader, RandomGenerator random) {
    this.random = random;
    mayBeRestored = !isFirstLeader;
  }

  /** Returns {@code cluster} with a new {@code last_queue_number}. */
  ClusterRecord.Builder allocateNumber(ClusterRecord cluster) {
    int nextNumber = cluster.getLastQueueNumber() + 1;
    ClusterRecord.Builder updated = cluster.toBuilder().setLastQueueNumber(nextNumber);
    int maxSkippedCount = (RouteKeys.MAX_QUEUE_NUMBER - nextNumber) / SKIP_DIVISOR;
    // Only consecutive numbers spread evenly over the shards, so a leader skips once.
    if (mayBeRestored && maxSkippedCount >= SKIP_RATIO) {
      int number = nextNumber + random.nextInt(maxSkippedCount / SKIP_RATIO, maxSkippedCount);
      updated.setLastQueueNumber(number);
      updated.addSkippedQueueNumbersBuilder().setStart(nextNumber).setEnd(number);
      if (updated.getSkippedQueueNumbersCount() > MAX_SKIPPED_RANGES) {
        updated.removeSkippedQueueNumbers(0);
      }
    }
    mayBeRestored = false;
    return updated;
  }
}
