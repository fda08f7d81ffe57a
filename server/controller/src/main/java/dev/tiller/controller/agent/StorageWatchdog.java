package dev.tiller.controller.agent;

import dev.tiller.controller.wire.ReplicaReport;
import dev.tiller.shard.replica.ReplicaManager;
import java.util.List;

/**
 * Halts a broker whose storage hangs. Its log may still work, so its peers would otherwise count on
 * it for snapshots, splits and merges, and the log would fill its volume.
 *
 * <p>It halts only if each of its shards keeps a quorum without it. Hung peers do not count, so a
 * fault that hits all disks leaves every shard a quorum. Owned by the agent's loop.
 */
final class StorageWatchdog {
  private static final int CHECK_INTERVAL_MS = 1000;

  private final AgentContext context;
  private final LocalView localView;

  StorageWatchdog(AgentContext context, LocalView localView) {
    this.context = context;
    this.localView = localView;
  }

  void scheduleCheck() {
    context.getLoop().schedule(CHECK_INTERVAL_MS, this::checkStorage);
  }

  private void checkStorage() {
    if (hasTimedOut()) {
      localView.pollReplicas(this::checkQuorums);
    } else {
      scheduleCheck();
    }
  }

  /** The hang can have kept this broker from deleting the replicas of retired shards. */
  private void checkQuorums(List<ReplicaReport> reports) {
    new StopCheck(context, this::haltIfDispensable)
        .start(
            reports.stream()
                .filter(
                    report -> context.metadata().findShard(report.getRoute().getShardId()) != null)
                .toList());
  }

  private void haltIfDispensable(StopCheck.Result result) {
    if (result.keepsQuorums() && hasTimedOut()) {
      context
          .environment()
          .listener()
          .onStorageHung(context.environment().replicas().getStorageHangMs());
    } else {
      scheduleCheck();
    }
  }

  private boolean hasTimedOut() {
    return context.environment().replicas().getStorageHangMs()
        >= ReplicaManager.STORAGE_HANG_TIMEOUT_MS;
  }
}
