package dev.tiller.protocol.routing;

import dev.tiller.protocol.FrameSpacing;

/**
 * Timing of connections and retries.
 *
 * @param pingIntervalMs a connection with unanswered requests that is silent this long is pinged
 * @param silenceTimeoutMs such a connection is closed after this much silence
 * @param connectTimeoutMs a second attempt starts if connecting, including TLS and authentication,
 *     takes this long
 * @param maxRetryDelayMs the cap on the delay between two attempts of a request
 * @param frameSpacing how long small frames of requests, and a broker's responses, may wait
 */
public record RouterSettings(
    int pingIntervalMs,
    int silenceTimeoutMs,
    int connectTimeoutMs,
    int maxRetryDelayMs,
    FrameSpacing frameSpacing) {
  /** Detects a silent broker in about the time that its shards need to elect new leaders. */
  public static final RouterSettings DEFAULT =
      new RouterSettings(300, 1200, 5000, 100, FrameSpacing.DEFAULT);

  /** Returns the delay before the next attempt after {@code failureCount} failures, from 1. */
  public long getRetryDelayMs(int failureCount) {
    return Math.min(maxRetryDelayMs, 1L << Math.min(failureCount - 1, 20));
  }
}
