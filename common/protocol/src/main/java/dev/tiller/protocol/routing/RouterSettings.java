package dev.tiller.protocol.routing;

import dev.tiller.protocol.FrameSpacing;
import dev.tiller.settings.Setting;
import dev.tiller.settings.SettingDefaults;
import dev.tiller.settings.SettingGroup;

/** Timing of connections and retries. */
public record RouterSettings(
    @Setting(
            name = "ping-interval-ms",
            defaultValue = "300 ms",
            min = "10 ms",
            max = "1 m",
            description =
                "A connection with unanswered requests that is silent this long is " + "pinged.")
        int pingIntervalMs,
    @Setting(
            name = "silence-timeout-ms",
            defaultValue = "1200 ms",
            min = "100 ms",
            max = "10 m",
            description =
                "A connection with unanswered requests that is silent this long is " + "closed.")
        int silenceTimeoutMs,
    @Setting(
            name = "connect-timeout-ms",
            defaultValue = "5 s",
            min = "100 ms",
            max = "10 m",
            description =
                "A second attempt starts if connecting, including TLS and authentication,"
                    + " takes this long.")
        int connectTimeoutMs,
    @Setting(
            name = "max-retry-delay-ms",
            defaultValue = "100 ms",
            description = "The longest delay between two attempts of a request.")
        int maxRetryDelayMs,
    @SettingGroup("frame-spacing") FrameSpacing frameSpacing) {
  /** Detects a silent broker in about the time that its shards need to elect new leaders. */
  public static final RouterSettings DEFAULT = SettingDefaults.createDefaults(RouterSettings.class);

  /** Returns the delay before the next attempt after {@code failureCount} failures, from 1. */
  public long getRetryDelayMs(int failureCount) {
    return Math.min(maxRetryDelayMs, 1L << Math.min(failureCount - 1, 20));
  }
}
