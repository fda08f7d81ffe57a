package dev.tiller.simulator.cluster;

import dev.tiller.broker.BrokerSettings;
import dev.tiller.settings.SettingOverrides;
import dev.tiller.simulator.disk.SimulatedDisk;
import dev.tiller.simulator.runtime.Scheduler;
import java.util.HashMap;
import java.util.Map;

/** Draws limits so small that paging, checkpoints, snapshots and trimming happen constantly. */
final class RandomSettings {
  private final Scheduler scheduler;
  private final Map<String, String> overrides = new HashMap<>();

  RandomSettings(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  BrokerSettings drawSettings(Map<String, String> fixedSettings) {
    drawSetting("loop-count", 1, 1, 2);
    drawSetting("max-pending-send-bytes", 1000, 1 << 20);
    drawSetting("max-pending-commit-bytes", 1000, 1 << 20);
    drawSetting("min-grid-brokers", 3, 100);
    drawSetting("router.frame-spacing.min-latency-ms", 0, 10);
    drawSetting("router.frame-spacing.max-interval-ms", 0, 4, 32);
    drawQueueSettings();
    drawControlSettings();
    drawStorageSettings();
    overrides.putAll(fixedSettings);
    scheduler.writeTrace(() -> "settings " + overrides);
    return SettingOverrides.applyOverrides(BrokerSettings.class, BrokerSettings.DEFAULT, overrides);
  }

  private void drawQueueSettings() {
    drawSetting("queue-memory-bytes", 20_000, 60_000, 1_000_000);
    drawSetting("queue.prepares.min-saved-bytes", 0, 0, 0, 40, Integer.MAX_VALUE);
    drawSetting("queue.prepares.max-bytes", 300, 1 << 20, 1 << 20);
    drawSetting("queue.prepares.timeout-ms", 10, 90, 1000, 10_000);
    drawSetting("queue.flow.round-bytes", 1024, 8192, 512 << 10);
    drawSetting("queue.flow.min-bytes-per-s", 256 << 10, 4 << 20);
    drawSetting("queue.timing.revocation-retention-ms", 1000, 600_000);
    drawSetting("queue.timing.session-retention-ms", 500, 2000, 600_000);
    overrides.put("queue.timing.timer-index-lead-ms", "150");
    drawSetting("queue.sizes.max-window-bytes", 2000, 1 << 20);
    drawSetting("queue.sizes.small-send-bytes", 100, 1000);
    drawSetting("queue.sizes.page-rows", 1, 4, 64);
    drawSetting("queue.sizes.page-bytes", 200, 1 << 20);
    drawSetting("queue.sizes.max-ready-keys", 1, 4, 1000);
    drawSetting("queue.sizes.max-run-bytes", 200, 1 << 20);
    drawSetting("queue.sizes.max-transfer-bytes", 1, 200, 1 << 20);
  }

  private void drawControlSettings() {
    drawSetting("control.cache-save-interval-ms", 500, 5000);
    drawSetting("control.metadata-page-size", 2, 4096);
    drawSetting("control.max-tombstone-count", 1, 1000);
    drawSetting("control.planner.shards-per-broker", 1, 1, 2);
    drawSetting("control.planner.repair-delay-ms", 1000, 30_000);
    drawSetting("control.planner.min-split-operations-per-s", 10, 500, 500);
  }

  private void drawStorageSettings() {
    drawSetting("replication.raft.max-append-bytes", 256, 8192);
    drawSetting("replication.raft.max-inflight-bytes", 1024, 65_536);
    drawSetting("replication.raft.max-cached-bytes", 256, 65_536);
    drawSetting("replication.max-batch-bytes", 512, 8192);
    drawSetting("replication.max-uncommitted-bytes", 2048, 65_536);
    drawSetting("replication.deferral-bytes-per-second", 16, 65_536);
    drawSetting("replication.checkpoints.buffer-bytes", 4096, 16_384);
    drawSetting("replication.checkpoints.max-buffer-bytes", 65_536, 1 << 20);
    drawSetting("replication.checkpoints.wal-bytes", 4096, 32_768);
    drawSetting(
        "replication.checkpoints.interval-ms", 500, SimulatedCluster.MAX_CHECKPOINT_INTERVAL_MS);
    drawSetting("replication.disk.wal-retention-ms", 300, 3000);
    drawSetting("replication.disk.max-retained-wal-bytes", 8192, 1 << 20);
    drawSetting("replication.snapshots.chunk-bytes", 256, 4096);
    drawSetting("replication.snapshots.bytes-per-second", 50_000, 1 << 20);
    drawSetting("replication.snapshots.max-transfer-count", 1, 4);
    drawSetting("replication.snapshots.urgent-window-chunks", 2, 8);
    drawSetting("replication.scrub.interval-ms", 1000, 5000);
    drawSetting("wal.sector-bytes", SimulatedDisk.SECTOR_BYTES);
    drawSetting("wal.block-bytes", 64);
    drawSetting("wal.buffer-bytes", 256, 1024);
    drawSetting("wal.min-segment-bytes", 1024);
    drawSetting("wal.max-segment-bytes", 2048, 4096);
    drawSetting("wal.max-spare-bytes", 8192, 32_768);
    drawSetting("wal.max-pending-bytes", 2048, 65_536);
  }

  private void drawSetting(String name, int... values) {
    overrides.put(name, Integer.toString(scheduler.drawValue(values)));
  }
}
