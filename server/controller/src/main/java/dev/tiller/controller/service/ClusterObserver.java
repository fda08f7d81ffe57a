package dev.tiller.controller.service;

import dev.tiller.controller.ControlSettings;
import dev.tiller.controller.metadata.ClusterMetadata;
import dev.tiller.controller.planner.BrokerCapacity;
import dev.tiller.controller.wire.BrokerRecord;
import dev.tiller.controller.wire.ClusterRecord;
import dev.tiller.controller.wire.Heartbeat;
import dev.tiller.controller.wire.ReplicaReport;
import dev.tiller.controller.wire.ShardRecord;
import dev.tiller.protocol.RouteKeys;
import dev.tiller.protocol.wire.ShardRoute;
import dev.tiller.transport.EventLoop;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Derives the state of brokers and shards from heartbeats. Ranges, members and leaders go into the
 * metadata. Liveness and load stay in memory, and a new controller leader learns them again within
 * a few heartbeats. Owned by the shard's loop.
 */
final class ClusterObserver {
  /** A waiting send will be stored and committed. */
  private static final int OPERATIONS_PER_SEND = 2;

  /** Bounds the effect of a backlog that has grown for long, and of a false report. */
  private static final int MAX_OFFERED_LOAD_FACTOR = 8;

  private record ReceivedHeartbeat(
      Heartbeat heartbeat, long receivedAtMs, Map<Integer, ReplicaReport> reportsByShard) {}

  private final MetadataStore store;
  private final ClusterMetadata metadata;
  private final EventLoop loop;
  private final ControlSettings settings;
  private final LoadEstimator estimator;
  private final SlowBrokerDetector slowBrokers;
  private final MoveTargets moveTargets;
  private final CapacityEstimator capacities = new CapacityEstimator();
  private final Map<Integer, ReceivedHeartbeat> heartbeats = new HashMap<>();
  private final Map<Integer, LoadAverage> loads = new HashMap<>();
  private final Map<Integer, Long> changeTimesMs = new HashMap<>();
  private final Map<Integer, Long> warmupStartTimesMs = new HashMap<>();
  private final Map<Integer, Long> inheritedDowntimesMs;

  /** Stands in for a broker's first heartbeat, so that its timeout starts with this leadership. */
  private final ReceivedHeartbeat initialHeartbeat;

  ClusterObserver(MetadataStore store, EventLoop loop, ControlSettings settings) {
    this.store = store;
    this.metadata = store.getMetadata();
    this.loop = loop;
    this.settings = settings;
    estimator =
        new LoadEstimator(settings.heartbeatIntervalMs(), settings.planner().loadWindowMs());
    inheritedDowntimesMs = metadata.getCluster().getDowntimesMsMap();
    slowBrokers = new SlowBrokerDetector(loop, settings);
    moveTargets = new MoveTargets(metadata, this, loop, settings);
    initialHeartbeat =
        new ReceivedHeartbeat(Heartbeat.getDefaultInstance(), loop.getMonotonicMs(), Map.of());
  }

  SlowBrokerDetector getSlowBrokers() {
    return slowBrokers;
  }

  MoveTargets getMoveTargets() {
    return moveTargets;
  }

  void recordHeartbeat(Heartbeat heartbeat) {
    if (heartbeat.getIncarnation() != getHeartbeat(heartbeat.getBrokerId()).getIncarnation()) {
      slowBrokers.recordRestart(heartbeat.getBrokerId());
    }
    slowBrokers.recordHeartbeat(
        heartbeat.getBrokerId(),
        heartbeat.getFlushDelayMs(),
        capacities.isBusyWithLoad(heartbeat.getBrokerId()));
    slowBrokers.recordReadSpeed(heartbeat, capacities.isBusyWithLoad(heartbeat.getBrokerId()));
    capacities.recordLoopTimes(heartbeat.getBrokerId(), heartbeat.getLoopTimesList());
    Map<Integer, ReplicaReport> reportsByShard = new HashMap<>();
    for (ReplicaReport report : heartbeat.getReplicasList()) {
      ShardRoute route = report.getRoute();
      reportsByShard.put(route.getShardId(), report);
      if (!report.getVerified()) {
        warmupStartTimesMs.put(heartbeat.getBrokerId(), loop.getMonotonicMs());
      }
      if (route.getStartKey() != route.getEndKey()) {
        recordReport(heartbeat, report);
      }
    }
    heartbeats.put(
        heartbeat.getBrokerId(),
        new ReceivedHeartbeat(heartbeat, loop.getMonotonicMs(), reportsByShard));
  }

  void forgetShard(int shardId) {
    loads.remove(shardId);
    changeTimesMs.remove(shardId);
    estimator.forgetShard(shardId);
  }

  void forgetBroker(int brokerId) {
    heartbeats.remove(brokerId);
    slowBrokers.forgetBroker(brokerId);
    capacities.forgetBroker(brokerId);
    warmupStartTimesMs.remove(brokerId);
  }

  /** Returns a broker's last heartbeat, or the default instance if this leader has had none. */
  Heartbeat getHeartbeat(int brokerId) {
    return getReceivedHeartbeat(brokerId).heartbeat();
  }

  /** The heartbeats of a process that no peer reaches, such as a clone, are no sign of life. */
  long getSilenceMs(int brokerId) {
    ReceivedHeartbeat received = getReceivedHeartbeat(brokerId);
    return loop.getMonotonicMs() - received.receivedAtMs() + received.heartbeat().getUnreachedMs();
  }

  /** Returns the silence, including that which earlier leaders saw if it has lasted since. */
  long getDowntimeMs(int brokerId) {
    return getSilenceMs(brokerId)
        + (heartbeats.containsKey(brokerId) ? 0 : inheritedDowntimesMs.getOrDefault(brokerId, 0L));
  }

  /** Returns whether a broker timed out. Directly after an election it is neither down nor up. */
  boolean isDown(int brokerId) {
    return getSilenceMs(brokerId) >= settings.brokerTimeoutMs();
  }

  /** Returns whether a broker has missed a heartbeat, so that its last one may be outdated. */
  boolean isHeartbeatOverdue(int brokerId) {
    return loop.getMonotonicMs() - getReceivedHeartbeat(brokerId).receivedAtMs()
        >= 2L * settings.heartbeatIntervalMs();
  }

  boolean isUp(int brokerId) {
    return heartbeats.containsKey(brokerId) && !isDown(brokerId);
  }

  boolean hasOutdatedClients() {
    return heartbeats.values().stream()
        .anyMatch(received -> received.heartbeat().getHasOutdatedClients());
  }

  boolean isDiskFull(int brokerId) {
    return isUp(brokerId) && getHeartbeat(brokerId).getFreeDiskBytes() == 0;
  }

  /** Returns the number of voters that {@code shard} should have. */
  int getReplicaCount(ShardRecord shard) {
    ClusterRecord cluster = metadata.getCluster();
    if (shard.getRoute().getShardId() != RouteKeys.CONTROLLER_SHARD_ID) {
      return cluster.getReplicaCount();
    }
    // A voter counts until it would be replaced, so that a restart changes nothing.
    List<Integer> voterIds = shard.getRoute().getReplicaIdsList();
    Set<Integer> refusedIds = moveTargets.listShardRefusals(shard).keySet();
    List<BrokerRecord> usableBrokers =
        metadata.getBrokers().stream()
            .filter(broker -> !broker.getDraining())
            .filter(
                broker ->
                    voterIds.contains(broker.getBrokerId())
                        ? !hasFailed(broker.getBrokerId())
                        : isUp(broker.getBrokerId())
                            && !refusedIds.contains(broker.getBrokerId())
                            && !slowBrokers.isSlow(broker.getBrokerId()))
            .toList();
    return ClusterMetadata.chooseControllerReplicaCount(cluster, usableBrokers);
  }

  /** Returns whether a broker has been down for the repair delay. */
  boolean hasFailed(int brokerId) {
    return isDown(brokerId) && getDowntimeMs(brokerId) >= settings.planner().repairDelayMs();
  }

  /** Returns whether a broker became a leader, or had an unverified replica, in the last window. */
  boolean isWarmingUp(int brokerId) {
    long windowStartMs = loop.getMonotonicMs() - settings.planner().loadWindowMs();
    return warmupStartTimesMs.getOrDefault(brokerId, Long.MIN_VALUE) > windowStartMs;
  }

  /** Returns a broker's report on a shard, or null if it has no replica or is down. */
  @Nullable ReplicaReport findReport(int brokerId, int shardId) {
    return isDown(brokerId) ? null : getReceivedHeartbeat(brokerId).reportsByShard().get(shardId);
  }

  /** Returns the report of a shard's leader, or null if no broker that is up leads it. */
  @Nullable ReplicaReport findLeaderReport(ShardRecord shard) {
    ReplicaReport report =
        findReport(shard.getRoute().getLeaderId(), shard.getRoute().getShardId());
    return report != null && report.getLeading() ? report : null;
  }

  double getOperationsPerS(int shardId) {
    return getLoad(shardId).getOperationsPerS();
  }

  /** Returns the current rate plus that which would clear the producers' backlog in one window. */
  double getOfferedOperationsPerS(ShardRecord shard) {
    double currentRate = getOperationsPerS(shard.getRoute().getShardId());
    ReplicaReport report = findLeaderReport(shard);
    long waitingCount = report == null ? 0 : report.getWaitingSendCount();
    double backlogRate =
        1000.0 * OPERATIONS_PER_SEND * waitingCount / settings.planner().loadWindowMs();
    return Math.min(currentRate + backlogRate, MAX_OFFERED_LOAD_FACTOR * currentRate);
  }

  double getSustainedLoad(int shardId) {
    return estimator.getSustainedLoad(shardId);
  }

  /**
   * Gives the parts of a split equal shares of their current rates and of {@code sustainedLoad}.
   */
  void divideLoad(List<Integer> partIds, double sustainedLoad) {
    double currentRate = partIds.stream().mapToDouble(this::getOperationsPerS).sum();
    for (int partId : partIds) {
      getLoad(partId).resetToEstimate(currentRate / partIds.size());
      estimator.resetLoad(partId, sustainedLoad / partIds.size());
    }
  }

  /** Adds the current rates to the sustained loads. Call it once per planning round. */
  LoadEstimator updateLoadEstimates() {
    SortedMap<Integer, Double> rates = new TreeMap<>();
    loads.forEach((shardId, load) -> rates.put(shardId, load.getOperationsPerS()));
    estimator.addRates(rates);
    return estimator;
  }

  /**
   * Samples the capacity of the brokers in {@code relativeLoads}. Call it once per planning round.
   */
  void updateCapacities(Map<Integer, Double> relativeLoads, Set<Integer> backloggedIds) {
    relativeLoads.keySet().stream().filter(this::isWarmingUp).forEach(capacities::recordWarmup);
    capacities.updateCapacities(relativeLoads, backloggedIds);
  }

  BrokerCapacity getCapacity(int brokerId) {
    return capacities.getCapacity(getHeartbeat(brokerId));
  }

  /** Returns for how long this leader has accepted heartbeats. */
  long getLeadershipMs() {
    return loop.getMonotonicMs() - initialHeartbeat.receivedAtMs();
  }

  /** Returns how long this leader has seen the shard with its current range, members and leader. */
  long getUnchangedMs(int shardId) {
    return loop.getMonotonicMs()
        - changeTimesMs.getOrDefault(shardId, initialHeartbeat.receivedAtMs());
  }

  private ReceivedHeartbeat getReceivedHeartbeat(int brokerId) {
    return heartbeats.getOrDefault(brokerId, initialHeartbeat);
  }

  private LoadAverage getLoad(int shardId) {
    return loads.computeIfAbsent(
        shardId, id -> new LoadAverage(settings.planner().loadWindowMs() / 2));
  }

  private void recordReport(Heartbeat heartbeat, ReplicaReport report) {
    int shardId = report.getRoute().getShardId();
    ShardRecord shard = metadata.findShard(shardId);
    if (shard == null) {
      // With another range version, it is retired or follows a merge that is not yet recorded.
      ShardRoute parent = metadata.getShardAt(report.getRoute().getStartKey()).getRoute();
      if (!report.getMembershipCommitted()
          || report.getRoute().getRangeVersion() != parent.getRangeVersion()) {
        return;
      }
      shard = recordSplit(report);
    }
    ReplicaReport leaderReport = findLeaderReport(shard);
    boolean fromLeader =
        report.getLeading() && (leaderReport == null || report.getTerm() >= leaderReport.getTerm());
    if (fromLeader) {
      if (leaderReport == null || report.getTerm() != leaderReport.getTerm()) {
        getLoad(shardId).discardLastSample();
      }
      getLoad(shardId).addSample(report.getOperationCount(), heartbeat.getSampledAtMs());
    }
    boolean newLeader =
        fromLeader
            && (shard.getAwaitingBootstrap()
                || shard.getRoute().getLeaderId() != heartbeat.getBrokerId());
    boolean newMembers =
        report.getMembershipCommitted() && report.getMembershipIndex() > shard.getMembershipIndex();
    if (!newLeader && !newMembers) {
      return;
    }
    ShardRecord.Builder updated = shard.toBuilder();
    if (newLeader) {
      warmupStartTimesMs.put(heartbeat.getBrokerId(), loop.getMonotonicMs());
      updated.setAwaitingBootstrap(false).getRouteBuilder().setLeaderId(heartbeat.getBrokerId());
    }
    // Until bootstrap, the order of the voters selects the first leader.
    if (updated.getAwaitingBootstrap()) {
      return;
    }
    putShard(newMembers ? copyMembers(report, updated) : updated);
  }

  /** Adds a split's child and shortens its parent in one batch, so that the ranges have no gap. */
  private ShardRecord recordSplit(ReplicaReport childReport) {
    ShardRoute childRoute = childReport.getRoute();
    ShardRecord.Builder parent = metadata.getShardAt(childRoute.getStartKey()).toBuilder();
    ShardRecord.Builder child =
        ShardRecord.newBuilder()
            .setRoute(childRoute.toBuilder().setEndKey(parent.getRoute().getEndKey()));
    parent.setAwaitingBootstrap(false).getRouteBuilder().setEndKey(childRoute.getStartKey());
    putShard(parent);
    putShard(copyMembers(childReport, child));
    // SplitTracker replaces this estimate, unless it no longer follows the split.
    int parentId = parent.getRoute().getShardId();
    divideLoad(List.of(parentId, childRoute.getShardId()), getSustainedLoad(parentId));
    return child.build();
  }

  private static ShardRecord.Builder copyMembers(ReplicaReport report, ShardRecord.Builder shard) {
    shard
        .getRouteBuilder()
        .clearReplicaIds()
        .addAllReplicaIds(report.getRoute().getReplicaIdsList());
    return shard
        .clearLearnerIds()
        .addAllLearnerIds(report.getLearnerIdsList())
        .setMembershipIndex(report.getMembershipIndex());
  }

  private void putShard(ShardRecord.Builder shard) {
    store.putShard(shard);
    changeTimesMs.put(shard.getRoute().getShardId(), loop.getMonotonicMs());
  }
}
