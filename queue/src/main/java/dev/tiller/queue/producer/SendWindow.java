package dev.tiller.queue.producer;

import dev.tiller.queue.runtime.ShardRuntime;

/**
 * Adapts the bytes of sends that a shard starts per batch latency to that latency. Only sends have
 * such a window, so a saturated disk, network or CPU goes to commits first. The window is also
 * enforced as a rate, because it can be smaller than one send. See journal/send-throttling.md.
 */
final class SendWindow {
  /** The most that one latency sample changes the window, as a fraction of its size. */
  private static final double GAIN = 0.25;

  /** Added with each sample, so that the windows of shards that share a bottleneck converge. */
  private static final int INCREMENT_BYTES = 2048;

  /**
   * What a very slow batch leaves of the maximum window. A window grows to that maximum while it is
   * unused, and {@link #GAIN} alone would take a second to shrink it when a flood begins.
   */
  private static final double CONGESTED_WINDOW_FRACTION = 1.0 / 16;

  private static final double LATENCY_SAMPLE_WEIGHT = 0.125;

  /** The base latency is the lowest of the current and the previous period of this length. */
  private static final long BASE_LATENCY_PERIOD_MS = 30_000;

  /**
   * The rate below which a shard is never throttled. Latency that small sends did not cause, such
   * as that of a slow network, would otherwise shrink the window without ever improving.
   */
  private static final long MIN_BYTES_PER_MS = 4096;

  /** How far sends may run ahead of the rate, which makes up for timers that fire late. */
  private static final long BURST_MS = 3;

  /**
   * Unless a backlog is growing, a shard tolerates this multiple of the target queueing delay. With
   * less, the busiest shard would be throttled well below the peak rate.
   */
  private static final double NORMAL_DELAY_FACTOR = 3;

  /**
   * Where a batch is slow even without load, as on a slow network, latency rises far above the
   * target before anything is saturated. Such a shard tolerates this multiple of its lowest
   * latency.
   */
  private static final double UNLOADED_LATENCY_FACTOR = 10;

  /** The cap on that tolerance, as a multiple of the target queueing delay. */
  private static final double MAX_DELAY_FACTOR = 8;

  /** Sends that wait this many target latencies are enough to keep the window in use. */
  private static final int USEFUL_WAIT_LATENCY_COUNT = 4;

  private static final double NANOS_PER_MS = 1e6;

  private final ShardRuntime runtime;
  private final BulkLoadThrottle bulkLoad;
  private double windowBytes;
  private boolean probing;
  private double smoothedLatencyMs;
  private double lowestLatencyMs = Double.POSITIVE_INFINITY;
  private double nextStartMs = Double.NEGATIVE_INFINITY;
  private long periodEndMs = Long.MIN_VALUE;
  private double periodMinLatencyMs = Double.POSITIVE_INFINITY;
  private double previousMinLatencyMs = Double.POSITIVE_INFINITY;

  SendWindow(ShardRuntime runtime) {
    this.runtime = runtime;
    bulkLoad = new BulkLoadThrottle(runtime.bulkLoad, sampleBroker(runtime));
    windowBytes = runtime.sizes.maxWindowBytes();
  }

  long getSizeBytes() {
    return (long) windowBytes;
  }

  /** Returns the time until the rate allows the next send, or 0 if it may start now. */
  long getPacingDelayMs() {
    return (long) Math.max(0, Math.ceil(nextStartMs - runtime.loop.getMonotonicMs()));
  }

  /** Returns the wait of a send beyond which its producer should shorten its pipeline. */
  double getMaxUsefulWaitMs() {
    return USEFUL_WAIT_LATENCY_COUNT * getTargetLatencyMs(1);
  }

  void onSendStarted(long sizeBytes) {
    bulkLoad.onSendStarted(sizeBytes);
    double windowMsPerByte =
        windowBytes < runtime.sizes.maxWindowBytes() ? smoothedLatencyMs / windowBytes : 0;
    double msPerByte = Math.max(windowMsPerByte, 1 / bulkLoad.getLimitBytesPerMs());
    if (msPerByte > 0) {
      nextStartMs =
          Math.max(nextStartMs, (double) (runtime.loop.getMonotonicMs() - BURST_MS))
              + sizeBytes * msPerByte;
    }
  }

  /** Times the commit of the batch that is being sealed, unless an earlier one is being timed. */
  void beforeSeal() {
    if (!probing) {
      probing = true;
      long startNanos = runtime.loop.getMonotonicNanos();
      runtime.store.afterCommit(
          () -> onBatchCommitted((runtime.loop.getMonotonicNanos() - startNanos) / NANOS_PER_MS));
    }
  }

  /** Returns the batch latency at which the window keeps its size; infinite before any batch. */
  private double getTargetLatencyMs(double delayFactor) {
    double delayMs = (double) runtime.timing.targetQueueingDelayMs();
    double minDelayMs =
        Math.min(UNLOADED_LATENCY_FACTOR * lowestLatencyMs, MAX_DELAY_FACTOR * delayMs);
    return 2 * Math.min(periodMinLatencyMs, previousMinLatencyMs)
        + Math.max(minDelayMs, delayFactor * delayMs);
  }

  private static BulkLoadThrottle.Sample sampleBroker(ShardRuntime runtime) {
    return new BulkLoadThrottle.Sample(
        runtime.loop.getMonotonicMs(),
        runtime.metrics.storedMessages.count(),
        runtime.metrics.committedMessages.count(),
        runtime.store.getCheckpointUtilization());
  }

  private void onBatchCommitted(double latencyMs) {
    probing = false;
    long nowMs = runtime.loop.getMonotonicMs();
    if (nowMs - bulkLoad.getLastSampleMs() >= runtime.timing.tickMs()) {
      bulkLoad.updateLimit(sampleBroker(runtime));
    }
    if (nowMs >= periodEndMs) {
      periodEndMs = nowMs + BASE_LATENCY_PERIOD_MS;
      previousMinLatencyMs = periodMinLatencyMs;
      periodMinLatencyMs = latencyMs;
    }
    periodMinLatencyMs = Math.min(periodMinLatencyMs, latencyMs);
    lowestLatencyMs = Math.min(lowestLatencyMs, latencyMs);
    smoothedLatencyMs += LATENCY_SAMPLE_WEIGHT * (latencyMs - smoothedLatencyMs);
    double targetMs = getTargetLatencyMs(bulkLoad.isBacklogGrowing() ? 1 : NORMAL_DELAY_FACTOR);
    double error = (targetMs - latencyMs) / Math.max(1, Math.max(targetMs, latencyMs));
    double nextBytes = windowBytes * (1 + GAIN * error) + INCREMENT_BYTES;
    if (latencyMs > 2 * getTargetLatencyMs(NORMAL_DELAY_FACTOR)) {
      nextBytes = Math.min(nextBytes, runtime.sizes.maxWindowBytes() * CONGESTED_WINDOW_FRACTION);
    }
    nextBytes = Math.max(nextBytes, MIN_BYTES_PER_MS * smoothedLatencyMs);
    windowBytes = Math.min(runtime.sizes.maxWindowBytes(), nextBytes);
  }
}
