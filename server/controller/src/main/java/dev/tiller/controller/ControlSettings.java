package dev.tiller.controller;

import dev.tiller.protocol.FeatureLevel;

/**
 * Intervals and bounds of the controller and the control agents.
 *
 * @param heartbeatIntervalMs the longest that the controller holds a heartbeat
 * @param brokerTimeoutMs a broker without a heartbeat for this long is down; also the timeout of a
 *     request between brokers and of the leadership handover at shutdown
 * @param cacheSaveIntervalMs the least time between two writes of a broker's metadata cache
 * @param metadataPageSize the most metadata records in one response
 * @param maxTombstoneCount a broker that missed more deletions than this fetches all metadata again
 * @param maxQueueCount further queues are refused
 * @param maxMetadataBytes queues and tokens that would need more heap on the controller's leader
 *     are refused
 * @param initialFeatureLevel the highest level of a cluster that this broker forms. A lower one
 *     than the default lets brokers of the previous release join.
 */
public record ControlSettings(
    int heartbeatIntervalMs,
    int brokerTimeoutMs,
    int cacheSaveIntervalMs,
    int metadataPageSize,
    int maxTombstoneCount,
    int maxQueueCount,
    long maxMetadataBytes,
    int initialFeatureLevel,
    PlannerSettings planner) {
  /** The production settings. */
  public static final ControlSettings DEFAULT =
      new ControlSettings(
          500,
          3000,
          5000,
          4096,
          10_000,
          250_000,
          Math.max(128L << 20, Runtime.getRuntime().maxMemory() / 8),
          FeatureLevel.MAX,
          PlannerSettings.DEFAULT);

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
