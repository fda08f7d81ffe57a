package dev.tiller.client.internal.worker;

import java.util.concurrent.TimeUnit;

/**
 * Chooses how many messages of one key to lease together, from the handler's recent speed and from
 * the cost of its outputs beyond that of its messages. All runs of a worker together stage about
 * one commit window.
 */
final class RunLengthEstimator {
  /** The weight of the newest run in the moving averages. */
  private static final double SMOOTHING_FACTOR = 0.2;

  /** Each run may stage this much, so that the noise in the sizes of outputs shortens none. */
  private static final long MIN_RUN_EXCESS_BYTES = 64 << 10;

  private final long targetRunNanos;
  private final int maxRunLength;
  private final long windowBytes;

  /** The time per message, or a negative value before the first measurement. */
  private double averageNanos = -1;

  /** The average per message of {@link RunExecution#getExcessBytes}. */
  private double averageExcessBytes;

  RunLengthEstimator(int targetRunMs, int maxRunLength, long windowBytes) {
    targetRunNanos = TimeUnit.MILLISECONDS.toNanos(targetRunMs);
    this.maxRunLength = maxRunLength;
    this.windowBytes = windowBytes;
  }

  void recordRun(int messageCount, long elapsedNanos, long excessBytes) {
    if (messageCount > 0) {
      double weight = averageNanos < 0 ? 1 : SMOOTHING_FACTOR;
      averageNanos += weight * ((double) elapsedNanos / messageCount - averageNanos);
      averageExcessBytes += weight * ((double) excessBytes / messageCount - averageExcessBytes);
    }
  }

  /** Returns the length for a worker that holds {@code runCount} leases. */
  int getRunLength(int runCount) {
    if (averageNanos < 0) {
      return 1;
    }
    long maxExcessBytes = Math.max(MIN_RUN_EXCESS_BYTES, windowBytes / Math.max(1, runCount));
    double length =
        Math.min(
            targetRunNanos / (averageNanos + 1), maxExcessBytes / Math.max(1, averageExcessBytes));
    return (int) Math.max(1, Math.min(maxRunLength, length));
  }
}
