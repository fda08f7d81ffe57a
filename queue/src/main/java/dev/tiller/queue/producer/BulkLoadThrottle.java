package dev.tiller.queue.producer;

import dev.tiller.queue.runtime.QueueServiceSettings;

/**
 * Limits a shard's send rate while a backlog grows beside traffic that is being consumed. Such a
 * load runs checkpoints back to back, and their bursts slow too few batches for the {@link
 * SendWindow} to react. The limit holds the fraction of the time in checkpoints at a target. Owned
 * by the shard's loop. See journal/bulk-load.md.
 */
final class BulkLoadThrottle {
  /** The most that one sample changes the limit, as a fraction of it. */
  private static final double GAIN = 0.2;

  /** Added with each sample, as a fraction of the minimum, so that the shards' limits converge. */
  private static final double INCREMENT_FRACTION = 1.0 / 64;

  /** Without a commit for this long, the broker has no latency to protect. */
  private static final long CONSUMER_TIMEOUT_MS = 10_000;

  /**
   * The state of the whole broker at one time.
   *
   * @param storedCount the messages stored since the broker started
   * @param committedCount the messages committed since the broker started
   * @param checkpointUtilization the recent fraction of the time with a checkpoint running
   */
  record Sample(
      long timeMs, double storedCount, double committedCount, double checkpointUtilization) {}

  private final double targetUtilization;
  private final double minBytesPerMs;
  private Sample previous;
  private long consumerExpiryMs = Long.MIN_VALUE;
  private long startedBytes;
  private boolean backlogGrowing;
  private double limitBytesPerMs = Double.POSITIVE_INFINITY;

  BulkLoadThrottle(QueueServiceSettings.BulkLoad settings, Sample firstSample) {
    targetUtilization = settings.targetCheckpointPercent() / 100.0;
    minBytesPerMs = Math.max(1, settings.minBytesPerS() / 1000.0);
    previous = firstSample;
  }

  /** Returns the limit, which is infinite unless a bulk load is running. */
  double getLimitBytesPerMs() {
    return limitBytesPerMs;
  }

  /** Returns whether the last sample showed a backlog growing beside consumed traffic. */
  boolean isBacklogGrowing() {
    return backlogGrowing;
  }

  long getLastSampleMs() {
    return previous.timeMs();
  }

  void onSendStarted(long sizeBytes) {
    startedBytes += sizeBytes;
  }

  void updateLimit(Sample sample) {
    double storedCount = sample.storedCount() - previous.storedCount();
    double committedCount = sample.committedCount() - previous.committedCount();
    double bytesPerMs = (double) startedBytes / Math.max(1, sample.timeMs() - previous.timeMs());
    previous = sample;
    startedBytes = 0;
    if (committedCount > 0) {
      consumerExpiryMs = sample.timeMs() + CONSUMER_TIMEOUT_MS;
    }
    double relativeUtilization = sample.checkpointUtilization() / targetUtilization;
    backlogGrowing = storedCount >= 2 * committedCount && sample.timeMs() < consumerExpiryMs;
    if (!backlogGrowing || relativeUtilization < 0.5) {
      limitBytesPerMs = Double.POSITIVE_INFINITY;
    } else if (Double.isFinite(limitBytesPerMs)) {
      double factor = 1 + GAIN * Math.max(-1, 1 - relativeUtilization);
      double nextLimit = limitBytesPerMs * factor + INCREMENT_FRACTION * minBytesPerMs;
      // An unused limit must not grow, or it would allow a burst later.
      limitBytesPerMs = Math.max(minBytesPerMs, Math.min(nextLimit, 2 * bytesPerMs));
    } else if (relativeUtilization > 1) {
      limitBytesPerMs = Math.max(minBytesPerMs, bytesPerMs * targetUtilization);
    }
  }
}
