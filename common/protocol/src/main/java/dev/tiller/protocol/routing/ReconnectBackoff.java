package dev.tiller.protocol.routing;

import dev.tiller.transport.EventLoop;
import java.util.SplittableRandom;

/**
 * Spaces the connection attempts to one address. The delay is a fraction of the outage so far, so
 * it lengthens an outage by that fraction at most. Owned by one loop.
 */
public final class ReconnectBackoff {
  private static final int OUTAGE_DIVISOR = 8;

  private final int minDelayMs;
  private final int maxDelayMs;
  private final SplittableRandom random;

  /** Measures the outage, without the time in which nobody needed a connection. */
  private long totalDelayMs;

  /** Jitter shortens each delay by up to half. */
  public ReconnectBackoff(EventLoop loop, int minDelayMs, int maxDelayMs) {
    this.minDelayMs = minDelayMs;
    this.maxDelayMs = maxDelayMs;
    // The seed differs between processes, and is reproducible in a simulation.
    random = new SplittableRandom(loop.getMonotonicNanos());
  }

  /** Returns the delay after a connection has closed. An established one starts a new outage. */
  public long drawDelayMs(boolean wasEstablished) {
    if (wasEstablished) {
      totalDelayMs = 0;
    }
    long limitMs = Math.max(minDelayMs, Math.min(maxDelayMs, totalDelayMs / OUTAGE_DIVISOR));
    long delayMs = limitMs - random.nextLong(limitMs / 2 + 1);
    totalDelayMs += delayMs;
    return delayMs;
  }
}
