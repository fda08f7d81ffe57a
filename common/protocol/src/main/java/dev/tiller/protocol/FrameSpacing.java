package dev.tiller.protocol;

/**
 * How the minimum interval between a connection's small frames follows the latency of its requests.
 * The interval is half of the median latency above {@code minLatencyMs}, so a fast cluster never
 * waits and a slow one waits a bounded fraction of its latency. See {@code journal/packets.md}.
 *
 * @param minLatencyMs the median latency up to which frames are written at once
 * @param maxIntervalMs the cap on the interval; 0 turns spacing off
 */
public record FrameSpacing(int minLatencyMs, int maxIntervalMs) {
  public static final FrameSpacing DEFAULT = new FrameSpacing(15, 40);
  public static final FrameSpacing DISABLED = new FrameSpacing(0, 0);

  /** Well below the ping interval, because pings and their responses wait too. */
  private static final int INTERVAL_LIMIT_MS = 100;

  public FrameSpacing {
    if (minLatencyMs < 0 || maxIntervalMs < 0 || maxIntervalMs > INTERVAL_LIMIT_MS) {
      throw new IllegalArgumentException(
          "minLatencyMs (%d) must not be negative, and maxIntervalMs (%d) must be from 0 to %d"
              .formatted(minLatencyMs, maxIntervalMs, INTERVAL_LIMIT_MS));
    }
  }
}
