package dev.tiller.client.internal.worker;

import java.util.concurrent.TimeUnit;

/** Chooses how many messages of one key to lease together, from the handler's recent speed. */
final class RunLengthEstimator {
  /** The weight of the newest run in the moving average. */
  private static final double SMOOTHING_FACTOR = 0.2;

  private final long targetRunNanos;
  private final int maxRunLength;

  /** The time per message, or a negative value before the first measurement. */
  private double averageNanos = -1;

  RunLengthEstimator(int targetRunMs, int maxRunLength) {
    targetRunNanos = TimeUnit.MILLISECONDS.toNanos(targetRunMs);
    this.maxRunLength = maxRunLength;
  }

  void recordRun(int messageCount, long elapsedNanos) {
    if (messageCount > 0) {
      double sampleNanos = (double) elapsedNanos / messageCount;
      averageNanos =
          averageNanos < 0
              ? sampleNanos
              : averageNanos + SMOOTHING_FACTOR * (sampleNanos - averageNanos);
    }
  }

  int getRunLength() {
    if (averageNanos < 0) {
      return 1;
    }
    return (int) Math.max(1, Math.min(maxRunLength, targetRunNanos / (averageNanos + 1)));
  }
}
