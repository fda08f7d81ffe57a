package dev.tiller.protocol;

import dev.tiller.settings.Setting;
import dev.tiller.settings.SettingDefaults;

/**
 * How the minimum interval between a connection's small frames follows the latency of its requests.
 * The interval is half of the median latency above {@code minLatencyMs}, so a fast cluster never
 * waits and a slow one waits a bounded fraction of its latency. See {@code journal/packets.md}.
 */
public record FrameSpacing(
    @Setting(
            name = "min-latency-ms",
            defaultValue = "15 ms",
            min = "0",
            max = "1 m",
            description = "The median latency up to which frames are written at once.")
        int minLatencyMs,
    @Setting(
            name = "max-interval-ms",
            defaultValue = "40 ms",
            min = "0",
            max = "100 ms",
            isPublic = true,
            description =
                "The longest [delay of small "
                    + "frames](internals/architecture.md#saving-packets) under load. Less costs"
                    + " more packets; 0 disables the delay.")
        int maxIntervalMs) {
  public static final FrameSpacing DEFAULT = SettingDefaults.createDefaults(FrameSpacing.class);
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
