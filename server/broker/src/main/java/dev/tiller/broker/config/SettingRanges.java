package dev.tiller.broker.config;

import dev.tiller.broker.BrokerSettings;
import dev.tiller.controller.PlannerSettings;
import dev.tiller.protocol.FeatureLevel;
import dev.tiller.raft.RaftSettings;
import dev.tiller.transport.Connection;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * The values that an operator may give each numeric setting. A setting without a range of its own
 * has that of the unit in its name, so a new setting is checked without an entry here. The settings
 * records accept smaller values, with which the simulator makes rare events frequent.
 */
public final class SettingRanges {
  /** Both bounds are inclusive. */
  public record Range(long min, long max) {
    @Override
    public String toString() {
      return min + " to " + max;
    }
  }

  private static final long KIB = 1L << 10;
  private static final long MIB = 1L << 20;
  private static final long MAX_BYTES = 1L << 50;
  private static final long MINUTE_MS = 60_000;
  private static final long MAX_DURATION_MS = 366 * 24 * 60 * MINUTE_MS;

  /** A batch may exceed its size by one request of the largest size, and must fit in a frame. */
  private static final long MAX_BATCH_BYTES = Connection.MAX_FRAME_BYTES / 4;

  private SettingRanges() {}

  /** Returns the range of every numeric setting by its name. Each includes the default value. */
  public static Map<String, Range> listRanges() {
    Map<String, Range> ranges = new LinkedHashMap<>();
    SettingOverrides.listSettings(BrokerSettings.DEFAULT)
        .forEach(
            (name, value) -> {
              if (value instanceof Number defaultValue) {
                Range range = getSettingRange(name);
                long typeMax = value instanceof Integer ? Integer.MAX_VALUE : Long.MAX_VALUE;
                ranges.put(
                    name,
                    new Range(
                        Math.min(range.min(), defaultValue.longValue()),
                        Math.max(Math.min(range.max(), typeMax), defaultValue.longValue())));
              }
            });
    return ranges;
  }

  private static Range getSettingRange(String name) {
    return switch (name) {
      case "loop-count",
          "read-thread-count",
          "store.background-job-count",
          "replication.snapshots.max-transfer-count",
          "replication.snapshots.urgent-window-chunks" ->
          new Range(1, 256);
      case "queue.sizes.page-rows", "control.metadata-page-size" -> new Range(1, 65_536);
      case "control.planner.shards-per-broker" ->
          new Range(1, PlannerSettings.MAX_SHARDS_PER_BROKER);
      case "replication.raft.demotion-ticks" ->
          new Range(RaftSettings.MIN_ELECTION_TICKS, 1_000_000);
      case "replication.raft.election-ticks" -> new Range(RaftSettings.MIN_ELECTION_TICKS, 1000);
      case "queue.sizes.page-bytes",
          "queue.sizes.max-run-bytes",
          "queue.sizes.max-transfer-bytes",
          "queue.prepares.max-bytes",
          "replication.raft.max-append-bytes",
          "replication.max-batch-bytes",
          "replication.snapshots.chunk-bytes" ->
          new Range(KIB, MAX_BATCH_BYTES);
      case "queue-memory-bytes",
          "control.planner.max-shard-bytes",
          "store.cache-bytes",
          "store.memtable-bytes" ->
          new Range(MIB, MAX_BYTES);
      case "queue.prepares.min-saved-bytes", "replication.disk.reserve-bytes" ->
          new Range(0, MAX_BYTES);
      case "store.min-blob-bytes", "replication.deferral-bytes-per-second" ->
          new Range(1, MAX_BYTES);
      case "store.max-write-bytes-per-s" -> new Range(MIB, 65_536 * MIB);
      case "queue.flow.round-bytes" -> new Range(KIB, 1024 * MIB);
      case "queue.sizes.small-send-bytes" -> new Range(0, MIB);
      case "wal.sector-bytes", "wal.block-bytes", "wal.buffer-bytes" -> new Range(32, 64 * MIB);
      case "replication.tick-ms",
          "queue.timing.tick-ms",
          "queue.timing.split-timeout-ms",
          "queue.prepares.timeout-ms",
          "control.heartbeat-interval-ms",
          "router.ping-interval-ms" ->
          new Range(10, MINUTE_MS);
      case "control.broker-timeout-ms",
          "control.planner.load-window-ms",
          "router.silence-timeout-ms",
          "router.connect-timeout-ms" ->
          new Range(100, 10 * MINUTE_MS);
      case "queue.timing.revocation-retention-ms", "queue.timing.session-retention-ms" ->
          new Range(1000, MAX_DURATION_MS);
      case "control.planner.repair-delay-ms", "replication.disk.wal-retention-ms" ->
          new Range(0, MAX_DURATION_MS);
      case "control.planner.merge-delay-ms" -> new Range(100, MAX_DURATION_MS);
      case "queue.timing.reconnect-grace-ms", "router.frame-spacing.min-latency-ms" ->
          new Range(0, MINUTE_MS);
      case "control.initial-feature-level" -> new Range(FeatureLevel.V3, FeatureLevel.MAX);
      case "router.frame-spacing.max-interval-ms" -> new Range(0, 100);
      default -> getUnitRange(name);
    };
  }

  private static Range getUnitRange(String name) {
    if (name.endsWith("-ms")) {
      return new Range(1, MAX_DURATION_MS);
    }
    return name.contains("bytes") ? new Range(KIB, MAX_BYTES) : new Range(1, 1_000_000_000);
  }
}
