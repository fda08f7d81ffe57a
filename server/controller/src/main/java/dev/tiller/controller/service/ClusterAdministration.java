package dev.tiller.controller.service;

import static java.util.Objects.requireNonNull;

import dev.tiller.controller.PlannerSettings;
import dev.tiller.controller.RefusalException;
import dev.tiller.controller.RequestChecks;
import dev.tiller.controller.metadata.ClusterMetadata;
import dev.tiller.controller.planner.Action;
import dev.tiller.controller.wire.BrokerRecord;
import dev.tiller.controller.wire.ClusterRecord;
import dev.tiller.controller.wire.Heartbeat;
import dev.tiller.controller.wire.JoinCluster;
import dev.tiller.controller.wire.MetadataRecord;
import dev.tiller.controller.wire.ReplicaCommand;
import dev.tiller.controller.wire.ShardRecord;
import dev.tiller.protocol.RouteKeys;
import dev.tiller.protocol.Validation;
import dev.tiller.protocol.wire.ConfigureCluster;
import dev.tiller.protocol.wire.DrainBroker;
import dev.tiller.protocol.wire.FailureCode;
import dev.tiller.protocol.wire.MoveReplica;
import dev.tiller.protocol.wire.ShardRoute;
import dev.tiller.protocol.wire.SplitShard;
import dev.tiller.protocol.wire.TransferLeader;
import dev.tiller.shard.Call;
import dev.tiller.shard.replica.SplitPoint;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Validates and applies requests that change brokers and shards. Owned by the shard's loop. */
final class ClusterAdministration {
  private static final Logger LOGGER = LoggerFactory.getLogger(ClusterAdministration.class);

  private final MetadataStore store;
  private final ClusterMetadata metadata;
  private final ClusterObserver observer;
  private final ShardOperations operations;
  private final HeartbeatResponder heartbeats;

  ClusterAdministration(
      MetadataStore store,
      ClusterObserver observer,
      ShardOperations operations,
      HeartbeatResponder heartbeats) {
    this.store = store;
    this.metadata = store.getMetadata();
    this.observer = observer;
    this.operations = operations;
    this.heartbeats = heartbeats;
  }

  void addBroker(JoinCluster request) {
    checkClusterId(request.getClusterId());
    RequestChecks.checkAddress(request.getAddress());
    if (metadata.findBrokerId(request.getAddress()) != 0) {
      return;
    }
    RefusalException.throwIfPresent(RequestChecks.checkJoinAllowed(metadata.getCluster()));
    if (metadata.getBrokers().size() >= RequestChecks.MAX_BROKER_COUNT) {
      throw new RefusalException(
          FailureCode.QUOTA_EXCEEDED,
          "the cluster has reached its limit of " + RequestChecks.MAX_BROKER_COUNT + " brokers");
    }
    int brokerId = metadata.getCluster().getLastBrokerId() + 1;
    LOGGER.info("Broker {} at {} joins the cluster", brokerId, request.getAddress());
    store.putBroker(
        BrokerRecord.newBuilder()
            .setBrokerId(brokerId)
            .setAddress(request.getAddress())
            .setZone(request.getZone()));
    store.putCluster(metadata.getCluster().toBuilder().setLastBrokerId(brokerId));
  }

  void acceptHeartbeat(Call call, Heartbeat heartbeat) {
    checkClusterId(heartbeat.getClusterId());
    BrokerRecord broker = requireBroker(heartbeat.getBrokerId());
    if (!broker.getZone().equals(heartbeat.getZone())) {
      store.putBroker(broker.toBuilder().setZone(heartbeat.getZone()));
    }
    observer.recordHeartbeat(heartbeat);
    heartbeat.getSplitFailuresList().forEach(operations.getSplits()::recordFailure);
    heartbeats.holdHeartbeat(call, heartbeat);
  }

  void drainBroker(DrainBroker request) {
    BrokerRecord broker = requireBroker(request.getBrokerId());
    boolean draining = !request.getCancel();
    if (broker.getDraining() == draining) {
      return;
    }
    ClusterRecord cluster = metadata.getCluster();
    int requiredCount = Math.max(cluster.getReplicaCount(), cluster.getControllerReplicaCount());
    if (draining && countUndrainedBrokers() <= requiredCount) {
      throw createConflict(
          "draining broker %d would leave %d brokers for %d replicas; add a broker first"
              .formatted(broker.getBrokerId(), countUndrainedBrokers() - 1, requiredCount));
    }
    store.putBroker(broker.toBuilder().setDraining(draining));
  }

  void removeBroker(int brokerId) {
    boolean issuedId = brokerId > 0 && brokerId <= metadata.getCluster().getLastBrokerId();
    if (issuedId && metadata.findBroker(brokerId) == null) {
      return;
    }
    BrokerRecord broker = requireBroker(brokerId);
    long replicaCount =
        metadata.getShards().stream()
            .filter(shard -> ShardOperations.listPossibleMembers(shard).contains(brokerId))
            .count();
    if (replicaCount > 0) {
      String remedy = broker.getDraining() ? "wait until it is drained" : "drain it first";
      throw createConflict(
          "broker %d still has %d replicas; %s".formatted(brokerId, replicaCount, remedy));
    }
    LOGGER.info("Removing broker {} at {}", brokerId, broker.getAddress());
    store.deleteRecord(MetadataRecord.newBuilder().setBroker(broker));
    heartbeats.answerHeartbeat(brokerId);
    observer.forgetBroker(brokerId);
  }

  void configureCluster(ConfigureCluster request) {
    ClusterRecord.Builder cluster = metadata.getCluster().toBuilder();
    if (request.hasControllerReplicaCount()) {
      RequestChecks.checkReplicaCount(
          "controller_replica_count", request.getControllerReplicaCount(), countUndrainedBrokers());
      if (request.getControllerReplicaCount() < cluster.getReplicaCount()) {
        throw new RefusalException(
            FailureCode.INVALID_REQUEST,
            "controller_replica_count is %d, below the cluster's replica count %d"
                .formatted(request.getControllerReplicaCount(), cluster.getReplicaCount()));
      }
      cluster.setControllerReplicaCount(request.getControllerReplicaCount());
    }
    if (request.hasBalancingEnabled()) {
      cluster.setBalancingEnabled(request.getBalancingEnabled());
    }
    store.putCluster(cluster);
  }

  void splitShard(SplitShard request) {
    int shardId = request.getShardId();
    ShardRoute route = requireShard(shardId).getRoute();
    if (isAlreadySplit(route, request)) {
      return;
    }
    long width = route.getEndKey() - route.getStartKey();
    long splitKey = request.hasSplitKey() ? request.getSplitKey() : route.getStartKey() + width / 2;
    if (width < 2) {
      throw createConflict("shard " + shardId + " has a single route key and cannot be split");
    }
    RefusalException.throwIfPresent(
        Validation.checkRange(
            "split_key", splitKey, route.getStartKey() + 1, route.getEndKey() - 1));
    int partCount =
        request.hasSplitKey() || request.getPartCount() == 0 ? 2 : request.getPartCount();
    RefusalException.throwIfPresent(
        Validation.checkRange("part_count", partCount, 2, SplitPoint.MAX_PART_COUNT));
    if (metadata.getShards().size() + partCount - 1 > PlannerSettings.MAX_SHARD_COUNT) {
      throw new RefusalException(
          FailureCode.QUOTA_EXCEEDED,
          "the cluster has reached its limit of " + PlannerSettings.MAX_SHARD_COUNT + " shards");
    }
    ReplicaCommand pending = operations.getPendingCommand(shardId);
    if (pending.hasSplit()
        && (!request.hasSplitKey()
            || pending.getSplit().getAtKeys().getRouteKeysList().contains(splitKey))) {
      return;
    }
    SplitPoint point =
        request.hasSplitKey() ? new SplitPoint.AtKeys(splitKey) : chooseEvenSplit(route, partCount);
    startAction(new Action.Split(shardId, point, "operator request"));
  }

  void moveReplica(MoveReplica request) {
    ShardRecord shard = requireShard(request.getShardId());
    int sourceId = requireBroker(request.getSourceBrokerId()).getBrokerId();
    int targetId = request.getTargetBrokerId();
    List<Integer> voterIds =
        new ArrayList<>(
            shard.getTargetVoterIdsCount() > 0
                ? shard.getTargetVoterIdsList()
                : shard.getRoute().getReplicaIdsList());
    if (voterIds.contains(targetId) && !voterIds.contains(sourceId)) {
      return;
    }
    checkTarget(targetId);
    String refusal = observer.getMoveTargets().listShardRefusals(shard).get(targetId);
    if (refusal != null && !observer.getMoveTargets().canExemptTarget(shard, targetId)) {
      throw createConflict("target broker " + targetId + " can receive no replica: " + refusal);
    }
    if (voterIds.contains(targetId) || !voterIds.contains(sourceId)) {
      throw createConflict(
          "shard %d has the replicas %s, which must include source broker %d and not target broker %d"
              .formatted(request.getShardId(), voterIds, sourceId, targetId));
    }
    voterIds.set(voterIds.indexOf(sourceId), targetId);
    startAction(new Action.Move(request.getShardId(), voterIds, 0, "operator request"));
    if (refusal != null) {
      observer.getMoveTargets().exemptTarget(request.getShardId(), targetId);
    }
  }

  void transferLeader(TransferLeader request) {
    ShardRoute route = requireShard(request.getShardId()).getRoute();
    int targetId = request.getTargetBrokerId();
    checkTarget(targetId);
    if (!route.getReplicaIdsList().contains(targetId)) {
      throw createConflict(
          "shard %d has the replicas %s, which do not include broker %d"
              .formatted(route.getShardId(), route.getReplicaIdsList(), targetId));
    }
    int pendingTargetId =
        operations.getPendingCommand(route.getShardId()).getTransferLeadershipTo();
    if (targetId != (pendingTargetId == 0 ? route.getLeaderId() : pendingTargetId)) {
      startAction(new Action.Transfer(route.getShardId(), targetId, "operator request"));
    }
  }

  /** Divides the load, or the range of an idle shard. */
  private SplitPoint chooseEvenSplit(ShardRoute route, int maxPartCount) {
    if (observer.getOperationsPerS(route.getShardId()) >= 1) {
      return new SplitPoint.ByLoad(maxPartCount);
    }
    long width = route.getEndKey() - route.getStartKey();
    long partCount = Math.min(maxPartCount, width);
    return new SplitPoint.AtKeys(
        LongStream.range(1, partCount)
            .mapToObj(index -> route.getStartKey() + width / partCount * index)
            .toList());
  }

  private boolean isAlreadySplit(ShardRoute route, SplitShard request) {
    if (request.hasSplitKey()) {
      long splitKey = request.getSplitKey();
      return splitKey >= route.getEndKey()
          && metadata.getShardAt(splitKey).getRoute().getStartKey() == splitKey;
    }
    long expectedEndKey = request.getExpectedEndKey();
    RefusalException.throwIfPresent(
        Validation.checkRange(
            "expected_end_key", expectedEndKey, route.getEndKey(), RouteKeys.END_KEY));
    return expectedEndKey > route.getEndKey();
  }

  private void startAction(Action action) {
    if (operations.isBusy(requireShard(action.shardId()))) {
      throw createConflict(
          "shard " + action.shardId() + " has a move, split or leader transfer in progress");
    }
    heartbeats.answerHeartbeat(operations.startAction(action));
  }

  private void checkTarget(int brokerId) {
    if (requireBroker(brokerId).getDraining() || observer.isDown(brokerId)) {
      throw createConflict("target broker " + brokerId + " is draining or down");
    }
  }

  private void checkClusterId(String clusterId) {
    if (!clusterId.equals(metadata.getCluster().getClusterId())) {
      throw createConflict(
          "the broker does not belong to cluster " + metadata.getCluster().getClusterId());
    }
  }

  private long countUndrainedBrokers() {
    return metadata.getBrokers().stream().filter(broker -> !broker.getDraining()).count();
  }

  private BrokerRecord requireBroker(int brokerId) {
    BrokerRecord broker = metadata.findBroker(brokerId);
    if (broker == null) {
      throw new RefusalException(FailureCode.NOT_FOUND, "broker " + brokerId + " does not exist");
    }
    return broker;
  }

  /** Returns a shard, without the operations that have ended since the last planning round. */
  private ShardRecord requireShard(int shardId) {
    ShardRecord shard = metadata.findShard(shardId);
    if (shard == null) {
      throw new RefusalException(FailureCode.NOT_FOUND, "shard " + shardId + " does not exist");
    }
    operations.retireOperations(shard);
    return requireNonNull(metadata.findShard(shardId));
  }

  private static RefusalException createConflict(String detail) {
    return new RefusalException(FailureCode.CONFLICT, detail);
  }
}
