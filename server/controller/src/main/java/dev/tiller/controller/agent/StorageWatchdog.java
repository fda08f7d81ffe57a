package dev.tiller.controller.agent;

import dev.tiller.controller.metadata.ClusterMetadata;
import dev.tiller.controller.wire.InternalRequest;
import dev.tiller.controller.wire.ListReplicas;
import dev.tiller.controller.wire.ReplicaReport;
import dev.tiller.protocol.FeatureLevel;
import dev.tiller.shard.replica.ReplicaManager;
import java.util.List;
import java.util.Objects;
import java.util.Set;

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
  private boolean hasProbedPeers;

  StorageWatchdog(AgentContext context, LocalView localView) {
    this.context = context;
    this.localView = localView;
  }

  void scheduleCheck() {
    context.getLoop().schedule(CHECK_INTERVAL_MS, this::checkStorage);
  }

  private void checkStorage() {
    boolean isHung = context.environment().replicas().getStorageHangMs() > 0;
    if (isHung && !hasProbedPeers && context.metadata().hasFeatureLevel(FeatureLevel.V5)) {
      probePeers();
    }
    hasProbedPeers = isHung;
    if (hasTimedOut()) {
      localView.pollReplicas(this::checkQuorums);
    } else {
      scheduleCheck();
    }
  }

  /** A store without work never counts as hung, and a peer's next checkpoint may come too late. */
  private void probePeers() {
    int brokerId = context.membership().getBrokerId();
    InternalRequest.Builder request =
        InternalRequest.newBuilder()
            .setListReplicas(ListReplicas.newBuilder().setProbesStore(true));
    context.metadata().getShards().stream()
        .map(ClusterMetadata::listMembers)
        .filter(memberIds -> memberIds.contains(brokerId))
        .flatMap(Set::stream)
        .distinct()
        .filter(peerId -> peerId != brokerId)
        .map(context.metadata()::findBroker)
        .filter(Objects::nonNull)
        .forEach(
            peer ->
                context
                    .client()
                    .getAgentWithRetries(peer.getAddress())
                    .sendRequest(request, response -> {}, failure -> {}));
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
