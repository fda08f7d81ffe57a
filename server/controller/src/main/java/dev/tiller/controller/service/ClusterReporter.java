package dev.tiller.controller.service;

import dev.tiller.controller.ControlSettings;
import dev.tiller.controller.metadata.ClusterMetadata;
import dev.tiller.controller.wire.BrokerRecord;
import dev.tiller.controller.wire.ClusterRecord;
import dev.tiller.controller.wire.Heartbeat;
import dev.tiller.controller.wire.ReplicaReport;
import dev.tiller.controller.wire.ShardRecord;
import dev.tiller.protocol.ProtocolVersion;
import dev.tiller.protocol.RouteKeys;
import dev.tiller.protocol.wire.BrokerReport;
import dev.tiller.protocol.wire.ClusterReport;
import dev.tiller.protocol.wire.GetClusterStatus;
import dev.tiller.protocol.wire.ShardReport;
import dev.tiller.protocol.wire.ShardRoute;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** Describes brokers and shards for operators. Owned by the shard's loop. */
final class ClusterReporter {
  /** A running broker learns of an election, and connects to the winner, within this time. */
  private static final int RECONNECTION_MS = 300;

  /** Well below the timeout of a request, which the broker timeout may exceed. */
  private static final int MAX_HEARTBEAT_WAIT_MS = 3000;

  private final ClusterMetadata metadata;
  private final ClusterObserver observer;
  private final long silentBrokerWaitMs;

  ClusterReporter(ClusterMetadata metadata, ClusterObserver observer, ControlSettings settings) {
    this.metadata = metadata;
    this.observer = observer;
    silentBrokerWaitMs = (long) RECONNECTION_MS + settings.heartbeatIntervalMs();
  }

  /** Returns whether this leader is new, and lacks heartbeats that it expects to receive soon. */
  boolean isAwaitingHeartbeats() {
    long leadershipMs = observer.getLeadershipMs();
    if (leadershipMs >= MAX_HEARTBEAT_WAIT_MS) {
      return false;
    }
    if (leadershipMs >= silentBrokerWaitMs) {
      return metadata.getShards().stream().anyMatch(this::hasUnreportedActiveFollower);
    }
    // A heartbeat may have been sampled during the election, or before the followers' responses.
    ReplicaReport ownReport =
        observer.findLeaderReport(metadata.getShardAt(RouteKeys.CONTROLLER_KEY));
    return ownReport == null
        || ownReport.getLaggingFollowerIdsCount() > 0
        || metadata.getBrokers().stream()
            .map(BrokerRecord::getBrokerId)
            .anyMatch(this::isUnreported);
  }

  private boolean hasUnreportedActiveFollower(ShardRecord shard) {
    ReplicaReport leaderReport = observer.findLeaderReport(shard);
    return leaderReport != null
        && leaderReport.getRoute().getReplicaIdsList().stream()
            .anyMatch(brokerId -> isUnreported(brokerId) && isUsable(brokerId, leaderReport));
  }

  /** Returns whether {@code brokerId} has neither reported to this leader nor timed out. */
  private boolean isUnreported(int brokerId) {
    return !observer.isUp(brokerId) && !observer.isDown(brokerId);
  }

  ClusterReport createReport(GetClusterStatus request) {
    ClusterRecord cluster = metadata.getCluster();
    ClusterReport.Builder report =
        ClusterReport.newBuilder()
            .setClusterId(cluster.getClusterId())
            .setReplicaCount(cluster.getReplicaCount())
            .setControllerReplicaCount(
                observer.getReplicaCount(metadata.getShardAt(RouteKeys.CONTROLLER_KEY)))
            .setBalancingEnabled(cluster.getBalancingEnabled())
            .setControllerLeaderId(
                metadata.getShardAt(RouteKeys.CONTROLLER_KEY).getRoute().getLeaderId())
            .setFeatureLevel(metadata.getFeatureLevel())
            .setRequiredVersion(Math.max(ProtocolVersion.MIN, cluster.getRequiredVersion()))
            .setQueueCount(metadata.getQueues().size())
            .setShardCount(metadata.getShards().size());
    Map<Integer, BrokerReport.Builder> brokers = new LinkedHashMap<>();
    metadata
        .getBrokers()
        .forEach(broker -> brokers.put(broker.getBrokerId(), describeBroker(broker)));
    BrokerFaults faults = new BrokerFaults(metadata, observer);
    brokers.forEach((brokerId, broker) -> broker.setFault(faults.describeFaults(brokerId)));
    for (ShardRecord shard : metadata.getShards()) {
      ShardReport shardReport = describeShard(shard);
      for (int brokerId : ShardOperations.listPossibleMembers(shard)) {
        BrokerReport.Builder broker = brokers.get(brokerId);
        if (broker != null) {
          addReplica(broker, shardReport);
        }
      }
      if (!request.getOmitHealthyShards()
          || shardReport.getHealth() != ShardReport.Health.HEALTHY) {
        report.addShards(shardReport);
      }
    }
    brokers.values().forEach(report::addBrokers);
    return report.build();
  }

  private ShardReport.Health assessHealth(ShardRecord shard) {
    ReplicaReport leaderReport = observer.findLeaderReport(shard);
    if (leaderReport == null) {
      return ShardReport.Health.WAITING;
    }
    if (!leaderReport.getStallReason().isEmpty() || !listFullVoters(shard.getRoute()).isEmpty()) {
      return ShardReport.Health.BLOCKED;
    }
    int usableCount = 0;
    for (int brokerId : shard.getRoute().getReplicaIdsList()) {
      usableCount += isUsable(brokerId, leaderReport) ? 1 : 0;
    }
    if (usableCount < observer.getReplicaCount(shard)) {
      return ShardReport.Health.UNDER_REPLICATED;
    }
    return shard.getTargetVoterIdsCount() > 0
        ? ShardReport.Health.MOVING
        : ShardReport.Health.HEALTHY;
  }

  private BrokerReport.Builder describeBroker(BrokerRecord broker) {
    int brokerId = broker.getBrokerId();
    Heartbeat heartbeat = observer.getHeartbeat(brokerId);
    return BrokerReport.newBuilder()
        .setBrokerId(brokerId)
        .setAddress(broker.getAddress())
        .setZone(broker.getZone())
        .setUp(observer.isUp(brokerId))
        .setDraining(broker.getDraining())
        .setHeartbeatAgeMs(observer.getSilenceMs(brokerId))
        .setStoredBytes(
            heartbeat.getReplicasList().stream().mapToLong(ReplicaReport::getStoredBytes).sum())
        .setRelease(heartbeat.getRelease())
        .setMaxProtocolVersion(heartbeat.getMaxProtocolVersion());
  }

  private static void addReplica(BrokerReport.Builder broker, ShardReport shard) {
    broker.setReplicaCount(broker.getReplicaCount() + 1);
    broker.setReplicaOperationsPerS(broker.getReplicaOperationsPerS() + shard.getOperationsPerS());
    if (shard.getRoute().getLeaderId() == broker.getBrokerId()) {
      broker.setLeaderCount(broker.getLeaderCount() + 1);
      broker.setLeaderOperationsPerS(broker.getLeaderOperationsPerS() + shard.getOperationsPerS());
    }
  }

  private ShardReport describeShard(ShardRecord shard) {
    ShardRoute route = shard.getRoute();
    ShardReport.Builder report = ShardReport.newBuilder().setHealth(assessHealth(shard));
    ReplicaReport leaderReport = observer.findLeaderReport(shard);
    if (leaderReport == null) {
      return report
          .setRoute(route.toBuilder().clearLeaderId())
          .setReason("no leader: " + explainMissingLeader(route))
          .build();
    }
    if (report.getHealth() != ShardReport.Health.HEALTHY) {
      report.setReason(explainReplicas(shard, leaderReport));
    }
    return report
        .setRoute(route)
        .setOperationsPerS(Math.round(observer.getOperationsPerS(route.getShardId())))
        .setStoredBytes(leaderReport.getStoredBytes())
        .build();
  }

  private String explainReplicas(ShardRecord shard, ReplicaReport leaderReport) {
    ShardRoute route = shard.getRoute();
    List<String> reasons = new ArrayList<>();
    if (!leaderReport.getStallReason().isEmpty()) {
      reasons.add(
          "its leader, broker %d, %s"
              .formatted(route.getLeaderId(), leaderReport.getStallReason()));
    }
    listFullVoters(route).forEach(id -> reasons.add("the disk of broker " + id + " is full"));
    for (int brokerId : route.getReplicaIdsList()) {
      if (!isUsable(brokerId, leaderReport)) {
        reasons.add(describeFault(brokerId, route).orElseGet(() -> describeLag(brokerId, route)));
      }
    }
    if (leaderReport.getDemotedVoterId() != 0) {
      reasons.add(
          "broker %d is demoted, so the shard needs both other replicas"
              .formatted(leaderReport.getDemotedVoterId()));
    }
    if (route.getReplicaIdsCount() < observer.getReplicaCount(shard)) {
      reasons.add(
          "it has %d of %d replicas"
              .formatted(route.getReplicaIdsCount(), observer.getReplicaCount(shard)));
    }
    if (shard.getTargetVoterIdsCount() > 0) {
      reasons.add("moving to brokers " + shard.getTargetVoterIdsList());
    }
    return String.join("; ", reasons);
  }

  private String describeLag(int brokerId, ShardRoute route) {
    ReplicaReport report = observer.findReport(brokerId, route.getShardId());
    boolean knowsLeader = report != null && report.getRoute().getLeaderId() != 0;
    return "broker "
        + brokerId
        + (knowsLeader ? " lags behind the leader" : " receives nothing from the leader");
  }

  private String explainMissingLeader(ShardRoute route) {
    Set<String> faults = new LinkedHashSet<>();
    Set<String> waitReasons = new LinkedHashSet<>();
    for (int brokerId : route.getReplicaIdsList()) {
      describeFault(brokerId, route).ifPresent(faults::add);
      ReplicaReport report = observer.findReport(brokerId, route.getShardId());
      if (report != null
          && (report.getVerified() || report.getDataMissing())
          && !report.getDamaged()
          && !report.getWaitReason().isEmpty()) {
        // This shows a partition between replicas that can all reach the controller.
        waitReasons.add("broker %d reports that %s".formatted(brokerId, report.getWaitReason()));
      }
    }
    faults.addAll(waitReasons);
    return faults.isEmpty() ? "an election is in progress" : String.join("; ", faults);
  }

  private Optional<String> describeFault(int brokerId, ShardRoute route) {
    String broker = "broker " + brokerId;
    if (!observer.isUp(brokerId)) {
      return Optional.of(
          broker + " is down (no heartbeat for " + observer.getSilenceMs(brokerId) / 1000 + " s)");
    }
    Optional<String> fault = describeReportedFault(brokerId, route);
    return fault.isPresent() && observer.isHeartbeatOverdue(brokerId)
        ? Optional.of(
            broker + " has sent no heartbeat for " + observer.getSilenceMs(brokerId) / 1000 + " s")
        : fault;
  }

  private Optional<String> describeReportedFault(int brokerId, ShardRoute route) {
    String broker = "broker " + brokerId;
    ReplicaReport report = observer.findReport(brokerId, route.getShardId());
    if (report == null || report.getRoute().getStartKey() == report.getRoute().getEndKey()) {
      return Optional.of(broker + " has an empty replica and needs a snapshot");
    }
    if (report.getEmptyVoterIdsList().contains(brokerId)) {
      return Optional.of(broker + " restarted with lost data");
    }
    if (report.getDamaged()) {
      return Optional.of(broker + " has damaged rows");
    }
    return report.getVerified()
        ? Optional.empty()
        : Optional.of(broker + " restarted and its disk is unverified");
  }

  /** The controller's shard takes no sends, and keeps working on the reserved space. */
  private List<Integer> listFullVoters(ShardRoute route) {
    return route.getShardId() == RouteKeys.CONTROLLER_SHARD_ID
        ? List.of()
        : route.getReplicaIdsList().stream().filter(observer::isDiskFull).toList();
  }

  private boolean isUsable(int brokerId, ReplicaReport leaderReport) {
    ReplicaReport report = observer.findReport(brokerId, leaderReport.getRoute().getShardId());
    return !observer.isDown(brokerId)
        && (report == null || !report.getDamaged())
        && !leaderReport.getLaggingFollowerIdsList().contains(brokerId);
  }
}
