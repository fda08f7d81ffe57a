package dev.tiller.protocol.packed;

import dev.tiller.protocol.FrameSpacing;

/** Applies a {@link FrameSpacing} to one direction of a connection. Owned by its loop. */
final class FramePacer {
  private static final long NANOS_PER_MS = 1_000_000;

  /** Above 1, so that latency which spacing itself has caused cannot sustain the interval. */
  private static final int LATENCY_PER_INTERVAL = 2;

  /** A sample moves the estimate by its value over this, plus {@link #MIN_STEP_NANOS}. */
  private static final int STEP_DIVISOR = 16;

  private static final long MIN_STEP_NANOS = 250_000;

  /** Without a sample for this long the estimate decays, or reads and lookups would stay spaced. */
  private static final long SAMPLE_TIMEOUT_NANOS = 1000 * NANOS_PER_MS;

  private final long minLatencyNanos;
  private final long maxLatencyNanos;

  /** A median, because throttled sends and commits blocked by a failed shard are outliers. */
  private long medianLatencyNanos;

  private long lastSampleNanos;
  private long nextFrameNanos = Long.MIN_VALUE;

  FramePacer(FrameSpacing spacing) {
    minLatencyNanos = spacing.minLatencyMs() * NANOS_PER_MS;
    maxLatencyNanos = toLatencyNanos(spacing.maxIntervalMs());
  }

  int getIntervalMs() {
    long excessNanos = Math.max(0, medianLatencyNanos - minLatencyNanos);
    return (int) (excessNanos / (LATENCY_PER_INTERVAL * NANOS_PER_MS));
  }

  /** Replaces the estimate by that of the other end. */
  void adoptInterval(int intervalMs, long nowNanos) {
    lastSampleNanos = nowNanos;
    medianLatencyNanos = Math.min(maxLatencyNanos, toLatencyNanos(intervalMs));
  }

  private long toLatencyNanos(int intervalMs) {
    return minLatencyNanos + NANOS_PER_MS * LATENCY_PER_INTERVAL * intervalMs;
  }

  void recordLatency(long startNanos, long nowNanos) {
    lastSampleNanos = nowNanos;
    moveEstimateTowards(nowNanos - startNanos);
  }

  private void moveEstimateTowards(long latencyNanos) {
    long stepNanos = medianLatencyNanos / STEP_DIVISOR + MIN_STEP_NANOS;
    long errorNanos = Math.min(latencyNanos, maxLatencyNanos) - medianLatencyNanos;
    medianLatencyNanos += Math.max(-stepNanos, Math.min(stepNanos, errorNanos));
  }

  void recordFrame(long nowNanos) {
    if (nowNanos - lastSampleNanos > SAMPLE_TIMEOUT_NANOS) {
      moveEstimateTowards(0);
    }
    long intervalNanos = getIntervalMs() * NANOS_PER_MS;
    // Deadlines on a common grid let one wake-up of the loop serve many connections.
    long gridNanos =
        Long.highestOneBit(Math.max(1, intervalNanos / NANOS_PER_MS / 4)) * NANOS_PER_MS;
    nextFrameNanos = Math.floorDiv(nowNanos + intervalNanos, gridNanos) * gridNanos;
  }

  /** Returns how long a small frame that is started now must wait. */
  long getDelayNanos(long nowNanos) {
    return nextFrameNanos > nowNanos ? nextFrameNanos - nowNanos : 0;
  }
}
