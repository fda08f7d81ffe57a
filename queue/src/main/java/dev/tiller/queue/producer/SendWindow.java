package dev.tiller.queue.producer;

import dev.tiller.queue.runtime.ShardRuntime;

/**
 * Adapts the bytes of uncommitted sends that a shard allows to the latency of its batches. Only
 * sends have such a window, so a saturated disk, network or CPU goes to commits first.
 */
final class SendWindow {
  private static final double MIN_FACTOR = 0.5;
  private static final double MAX_FACTOR = 1.25;

  /** The base latency is the lowest of the current and the previous period of this length. */
  private static final long BASE_LATENCY_PERIOD_MS = 30_000;

  /**
   * The rate below which a shard is never throttled. Latency that small sends did not cause, such
   * as that of a slow network, would otherwise shrink the window without ever improving.
   */
  private static final long MIN_BYTES_PER_MS = 4096;

  private final ShardRuntime runtime;
  private long windowBytes;
  private boolean probing;
  private long periodEndMs = Long.MIN_VALUE;
  private long periodMinLatencyMs = Integer.MAX_VALUE;
  private long previousMinLatencyMs = Integer.MAX_VALUE;

  SendWindow(ShardRuntime runtime) {
    this.runtime = runtime;
    windowBytes = runtime.sizes.maxWindowBytes();
  }

  long getSizeBytes() {
    return windowBytes;
  }

  /** Times the commit of the batch that is being sealed, unless an earlier one is being timed. */
  void beforeSeal() {
    if (!probing) {
      probing = true;
      long startMs = runtime.loop.getMonotonicMs();
      runtime.store.afterCommit(() -> onBatchCommitted(startMs));
    }
  }

  private void onBatchCommitted(long startMs) {
    probing = false;
    long nowMs = runtime.loop.getMonotonicMs();
    long latencyMs = nowMs - startMs;
    if (nowMs >= periodEndMs) {
      periodEndMs = nowMs + BASE_LATENCY_PERIOD_MS;
      previousMinLatencyMs = periodMinLatencyMs;
      periodMinLatencyMs = latencyMs;
    }
    periodMinLatencyMs = Math.min(periodMinLatencyMs, latencyMs);
    double targetMs =
        Math.min(periodMinLatencyMs, previousMinLatencyMs)
            + (double) runtime.timing.targetQueueingDelayMs();
    double factor = Math.max(MIN_FACTOR, Math.min(MAX_FACTOR, targetMs / Math.max(1, latencyMs)));
    // The additive term makes the windows of shards that share a bottleneck converge.
    double nextBytes = windowBytes * factor + runtime.sizes.smallSendBytes();
    nextBytes = Math.max(nextBytes, (double) (MIN_BYTES_PER_MS * latencyMs));
    windowBytes = (long) Math.min(runtime.sizes.maxWindowBytes(), nextBytes);
  }
}
