package dev.tiller.controller;

import dev.tiller.protocol.FeatureLevel;
import dev.tiller.settings.Setting;
import dev.tiller.settings.SettingDefaults;
import dev.tiller.settings.SettingGroup;
import java.util.Map;

/** Intervals and bounds of the controller and the control agents. */
public record ControlSettings(
    @Setting(
            name = "heartbeat-interval-ms",
            defaultValue = "500 ms",
            min = "10 ms",
            max = "1 m",
            description = "The longest that the controller holds a heartbeat.")
        int heartbeatIntervalMs,
    @Setting(
            name = "broker-timeout-ms",
            defaultValue = "3 s",
            min = "100 ms",
            max = "10 m",
            description =
                "A broker without a heartbeat for this long is down. Also the timeout of "
                    + "a request between brokers, and of the leadership handover at shutdown.")
        int brokerTimeoutMs,
    @Setting(
            name = "cache-save-interval-ms",
            defaultValue = "5 s",
            description = "The least time between two writes of a broker's metadata cache.")
        int cacheSaveIntervalMs,
    @Setting(
            name = "metadata-page-size",
            defaultValue = "4096",
            max = "65536",
            description = "The most metadata records in one response.")
        int metadataPageSize,
    @Setting(
            name = "max-tombstone-count",
            defaultValue = "10000",
            description =
                "A broker that missed more deletions than this fetches all metadata " + "again.")
        int maxTombstoneCount,
    @Setting(
            name = "max-queue-count",
            defaultValue = "250000",
            isPublic = true,
            description = "Further queues are refused.")
        int maxQueueCount,
    @Setting(
            name = "max-metadata-bytes",
            defaultValue = "An eighth of the heap, at least 128 MiB",
            isComputed = true,
            isPublic = true,
            description = "The controller's memory for queues and tokens.")
        long maxMetadataBytes,
    @Setting(
            name = "initial-feature-level",
            defaultValue = "The highest",
            isComputed = true,
            min = "3",
            max = "" + FeatureLevel.MAX,
            description =
                "The highest feature level of a cluster that this broker forms. A lower "
                    + "one lets brokers of the previous release join.")
        int initialFeatureLevel,
    @SettingGroup("planner") PlannerSettings planner) {
  /** The production settings. */
  public static final ControlSettings DEFAULT =
      SettingDefaults.createDefaults(
          ControlSettings.class,
          Map.of(
              "max-metadata-bytes",
              Math.max(128L << 20, Runtime.getRuntime().maxMemory() / 8),
              "initial-feature-level",
              FeatureLevel.MAX));

  /** Checks the relationships between the settings. */
  public ControlSettings {
    if (heartbeatIntervalMs < 10 || brokerTimeoutMs < 2L * heartbeatIntervalMs) {
      throw new IllegalArgumentException(
          "heartbeatIntervalMs is %d but must be from 10 to half of brokerTimeoutMs (%d)"
              .formatted(heartbeatIntervalMs, brokerTimeoutMs));
    }
    if (metadataPageSize < 1) {
      throw new IllegalArgumentException(
          "metadataPageSize is " + metadataPageSize + " but must be at least 1");
    }
  }

  /** Returns the delay within which events that each need a message share one. */
  public int getCoalescingDelayMs() {
    return Math.max(1, heartbeatIntervalMs / 25);
  }
}
