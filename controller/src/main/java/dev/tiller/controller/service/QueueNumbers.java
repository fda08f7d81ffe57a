package dev.tiller.controller.service;

import dev.tiller.controller.wire.ClusterRecord;
import dev.tiller.protocol.RouteKeys;

/**
 * Allocates queue numbers. A later leader may have been restored from a copy, while clients still
 * use the IDs of the queues that the copy lacks. So it starts at the number of seconds since 2025,
 * if that is higher.
 */
final class QueueNumbers {
  /** 2025-01-01T00:00Z. */
  private static final long CLOCK_ORIGIN_S = 1_735_689_600L;

  /** 51 years. A later clock is wrong, and must not exhaust the numbers. */
  private static final int MAX_CLOCK_NUMBER = RouteKeys.MAX_QUEUE_NUMBER / 4 * 3;

  private static final int MAX_SKIPPED_RANGES = 16;

  private boolean mayBeRestored;

  QueueNumbers(boolean isFirstLeader) {
    mayBeRestored = !isFirstLeader;
  }

  /** Returns {@code cluster} with a new {@code last_queue_number}. */
  ClusterRecord.Builder allocateNumber(ClusterRecord cluster, long wallClockMs) {
    int nextNumber = cluster.getLastQueueNumber() + 1;
    ClusterRecord.Builder updated = cluster.toBuilder().setLastQueueNumber(nextNumber);
    long clockNumber = wallClockMs / 1000 - CLOCK_ORIGIN_S;
    // Only consecutive numbers spread evenly over the shards, so a leader skips once.
    if (mayBeRestored && clockNumber > nextNumber && clockNumber < MAX_CLOCK_NUMBER) {
      updated.setLastQueueNumber((int) clockNumber);
      updated.addSkippedQueueNumbersBuilder().setStart(nextNumber).setEnd((int) clockNumber);
      if (updated.getSkippedQueueNumbersCount() > MAX_SKIPPED_RANGES) {
        updated.removeSkippedQueueNumbers(0);
      }
    }
    mayBeRestored = false;
    return updated;
  }
}
