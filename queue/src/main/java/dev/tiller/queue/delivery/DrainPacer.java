package dev.tiller.queue.delivery;

import dev.tiller.queue.ordering.KeyTable;
import dev.tiller.queue.ordering.QueueState;
import dev.tiller.queue.runtime.QueueServiceSettings;
import dev.tiller.queue.runtime.ShardRuntime;

/**
 * Keeps the drain of an old backlog from saturating a broker that also receives new messages. A
 * token bucket limits how many more messages the shard grants than it stores, so pacing never makes
 * a backlog grow. Its rate follows the latency of the shard's batches. Owned by the shard's loop.
 * See journal/bulk-load.md.
 */
final class DrainPacer {
  private static final int MAX_BURST_PAGES = 4;

  /** The time in which the rate can grow or shrink by a factor of e. */
  private static final double ADAPTATION_MS = 500;

  /** Without a new message for this long, the broker has no latency to protect. */
  private static final long PRODUCER_TIMEOUT_MS = 2000;

  private static final double NANOS_PER_MS = 1e6;

  private final ShardRuntime runtime;
  private final KeyTable keys;
  private final QueueServiceSettings.Drain settings;
  private final double minMessagesPerMs;
  private final int maxTokenCount;
  private double messagesPerMs;
  private double tokenCount;
  private long refilledAtMs;
  private long shardStoredCount;
  private double brokerStoredCount;
  private long producerExpiryMs = Long.MIN_VALUE;
  private double minLatencyMs = Double.POSITIVE_INFINITY;
  private boolean probing;

  /** A queue was paused since the last probe began, so the rate is in use. */
  private boolean rateReached;

  DrainPacer(ShardRuntime runtime, KeyTable keys) {
    this.runtime = runtime;
    this.keys = keys;
    settings = runtime.drain;
    minMessagesPerMs = Math.max(1, settings.minMessagesPerS()) / 1000.0;
    messagesPerMs = minMessagesPerMs;
    maxTokenCount = MAX_BURST_PAGES * runtime.sizes.pageRows();
    refilledAtMs = runtime.loop.getMonotonicMs();
    brokerStoredCount = runtime.metrics.storedMessages.count();
  }

  /** Returns whether the next grant of a queue with ready keys must wait. */
  boolean isPaused(QueueState queue) {
    if (tokenCount > 0
        || runtime.loop.getWallClockMs() - queue.getOldestStoredAtMs() < settings.minAgeMs()) {
      return false;
    }
    refillTokens();
    rateReached |= tokenCount <= 0;
    return tokenCount <= 0;
  }

  /** Charges a run of any queue. */
  void onRunStarted(int messageCount) {
    tokenCount -= messageCount;
    if (tokenCount < -maxTokenCount) {
      refillTokens();
    }
    if (rateReached && !probing) {
      rateReached = false;
      probing = true;
      long startNanos = runtime.loop.getMonotonicNanos();
      runtime.store.afterCommit(
          () -> onBatchCommitted((runtime.loop.getMonotonicNanos() - startNanos) / NANOS_PER_MS));
    }
  }

  private void refillTokens() {
    long nowMs = runtime.loop.getMonotonicMs();
    double storedCount = runtime.metrics.storedMessages.count();
    if (storedCount > brokerStoredCount) {
      brokerStoredCount = storedCount;
      producerExpiryMs = nowMs + PRODUCER_TIMEOUT_MS;
    }
    tokenCount +=
        (nowMs - refilledAtMs) * messagesPerMs + (keys.getStoredMessageCount() - shardStoredCount);
    tokenCount =
        nowMs >= producerExpiryMs
            ? maxTokenCount
            : Math.max(-maxTokenCount, Math.min(maxTokenCount, tokenCount));
    refilledAtMs = nowMs;
    shardStoredCount = keys.getStoredMessageCount();
  }

  /** A sample counts in proportion to its duration, as it does for the messages that it delays. */
  private void onBatchCommitted(double latencyMs) {
    probing = false;
    minLatencyMs = Math.min(minLatencyMs, latencyMs);
    double targetMs = 2 * minLatencyMs + settings.targetQueueingDelayMs();
    double error = (targetMs - latencyMs) / Math.max(1, Math.max(targetMs, latencyMs));
    messagesPerMs =
        Math.max(
            minMessagesPerMs, messagesPerMs * StrictMath.exp(error * latencyMs / ADAPTATION_MS));
  }
}
