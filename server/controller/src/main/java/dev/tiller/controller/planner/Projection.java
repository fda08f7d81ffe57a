package dev.tiller.controller.planner;

import dev.tiller.controller.PlannerSettings;
import dev.tiller.controller.wire.PlannedShard;
import dev.tiller.controller.wire.ShardRecord;
import dev.tiller.protocol.wire.ShardRoute;
import dev.tiller.shard.replica.SplitPoint;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The cluster as it will be after every action in progress or planned so far. Planning against it
 * keeps concurrent actions from correcting the same imbalance twice.
 */
final class Projection {
  /**
   * An idle shard weighs this fraction of the least splittable load, so that counts even out too.
   */
  private static final double IDLE_WEIGHT_FRACTION = 0.05;

  /** Leading the controller of this many brokers costs as much as a broker's mean load. */
  private static final double BROKERS_PER_CONTROLLER_LOAD = 300;

  /** Each this many brokers add a load window to {@link #getHarmlessImbalanceDelayMs}. */
  private static final int BROKERS_PER_DELAY_WINDOW = 10;

  private static final int MAX_DELAY_WINDOW_COUNT = 15;

  private final PlannerSettings settings;
  private final long nowMs;
  private final double loadVariance;
  private final Map<Imbalance, Long> previousImbalanceStartsMs;
  private final Map<Imbalance, Long> imbalanceStartsMs = new HashMap<>();
  private final Map<Integer, ProjectedBroker> brokersById = new HashMap<>();
  private final List<ProjectedBroker> eligibleBrokers = new ArrayList<>();
  private final NavigableMap<Long, ProjectedShard> shardsByStartKey = new TreeMap<>();
  private final List<Action> actions = new ArrayList<>();
  private final double controllerLoad;
  private double totalWeight;
  private int plannedChildCount;

  Projection(ClusterView view, Plan previousPlan, PlannerSettings settings) {
    this.settings = settings;
    nowMs = view.nowMs();
    loadVariance = view.loadVariance();
    previousImbalanceStartsMs = previousPlan.imbalanceStartsMs();
    for (BrokerView brokerView : view.brokers()) {
      ProjectedBroker broker = new ProjectedBroker(brokerView);
      brokersById.put(broker.getId(), broker);
      if (brokerView.isEligible()) {
        eligibleBrokers.add(broker);
      }
    }
    for (ShardView shardView : view.shards()) {
      ShardRoute route = shardView.record().getRoute();
      ProjectedShard shard = new ProjectedShard(shardView, getBrokers(route.getReplicaIdsList()));
      shard.expectedSendsPerS =
          view.expectedRates().computeRate(route.getStartKey(), route.getEndKey());
      shardsByStartKey.put(route.getStartKey(), shard);
    }
    assignWeights();
    getShards().forEach(this::projectShard);
    controllerLoad = totalWeight / Math.max(BROKERS_PER_CONTROLLER_LOAD, eligibleBrokers.size());
    ProjectedBroker controllerLeader = shardsByStartKey.firstEntry().getValue().leader;
    if (controllerLeader != null) {
      controllerLeader.leaderLoad += controllerLoad;
    }
    for (ProjectedBroker broker : eligibleBrokers) {
      BrokerCapacity capacity = broker.view.capacity();
      broker.capacity =
          Math.max(
              capacity.relativeLoad() * getMeanLeaderLoad(),
              capacity.exceeded() ? 0 : broker.leaderLoad);
    }
  }

  PlannerSettings getSettings() {
    return settings;
  }

  List<ProjectedBroker> getEligibleBrokers() {
    return eligibleBrokers;
  }

  Collection<ProjectedShard> getShards() {
    return shardsByStartKey.values();
  }

  /** Returns the standard deviation of a typical broker's load from one second to the next. */
  double getLoadNoise() {
    return Math.sqrt(loadVariance / eligibleBrokers.size());
  }

  double getMeanLeaderLoad() {
    return (totalWeight + controllerLoad) / eligibleBrokers.size();
  }

  /**
   * Returns how much longer than a load window an imbalance must last if no work waits. Among many
   * brokers, some are always working off the backlog of an earlier action.
   */
  long getHarmlessImbalanceDelayMs() {
    int windowCount =
        Math.min(MAX_DELAY_WINDOW_COUNT, eligibleBrokers.size() / BROKERS_PER_DELAY_WINDOW);
    return (long) settings.loadWindowMs() * Math.max(0, windowCount - 1);
  }

  boolean hasMoveCapacity(ProjectedBroker broker) {
    return broker.moveCount < settings.maxMovesPerBroker();
  }

  /** Returns whether the shard's current leader may send another replica. */
  boolean canSendReplica(ProjectedShard shard) {
    return hasMoveCapacity(getBroker(shard.getRoute().getLeaderId()));
  }

  /** Records that an imbalance exists in this round, and returns how long it has lasted. */
  long trackImbalance(Imbalance.Kind kind, int id) {
    Imbalance imbalance = new Imbalance(kind, id);
    long startMs = previousImbalanceStartsMs.getOrDefault(imbalance, nowMs);
    imbalanceStartsMs.put(imbalance, startMs);
    return nowMs - startMs;
  }

  void planMove(
      ProjectedShard shard, List<ProjectedBroker> voters, ProjectedBroker leader, String reason) {
    int targetLeaderId = leader.getId() == shard.getRoute().getLeaderId() ? 0 : leader.getId();
    List<Integer> voterIds = voters.stream().map(ProjectedBroker::getId).sorted().toList();
    addAction(shard, new Action.Move(shard.getId(), voterIds, targetLeaderId, reason));
    assignShard(shard, voters, leader);
    countMoves(shard);
  }

  void planMoveCancellation(ProjectedShard shard, String reason) {
    planMove(shard, shard.currentVoters, getBroker(shard.getRoute().getLeaderId()), reason);
  }

  void planTransfer(ProjectedShard shard, ProjectedBroker leader, String reason) {
    addAction(shard, new Action.Transfer(shard.getId(), leader.getId(), reason));
    assignShard(shard, shard.voters, leader);
  }

  /** Returns an upper bound on the number of shards after the actions of this plan. */
  int getMaxShardCount() {
    return shardsByStartKey.size() + plannedChildCount;
  }

  void planSplit(ProjectedShard shard, SplitPoint point, String reason) {
    int childCount = point.partCount() - 1;
    if (getMaxShardCount() + childCount <= PlannerSettings.MAX_SHARD_COUNT) {
      plannedChildCount += childCount;
      addAction(shard, new Action.Split(shard.getId(), point, reason));
    }
  }

  Plan toPlan() {
    return new Plan(actions, imbalanceStartsMs, computeRelativeLoads(), listPlannedShards());
  }

  private double getIdleWeight() {
    return settings.minSplitOperationsPerS() * IDLE_WEIGHT_FRACTION;
  }

  /**
   * An idle shard weighs its expected load. For the others, the expectation counts less as the
   * measured load approaches it, and not at all once they are equal in sum.
   */
  private void assignWeights() {
    double expectedLoad = 0;
    double measuredLoad = 0;
    for (ProjectedShard shard : getShards()) {
      if (!isIdle(shard) && shard.expectedSendsPerS > 0) {
        expectedLoad += shard.getExpectedLoad();
        measuredLoad += shard.view.operationsPerS();
      }
    }
    double missingFraction = measuredLoad < expectedLoad ? 1 - measuredLoad / expectedLoad : 0;
    for (ProjectedShard shard : getShards()) {
      double missingLoad = shard.getExpectedLoad() * (isIdle(shard) ? 1 : missingFraction);
      shard.weight =
          shard.isController() ? 0 : getIdleWeight() + shard.view.operationsPerS() + missingLoad;
    }
  }

  private boolean isIdle(ProjectedShard shard) {
    return shard.view.operationsPerS() < getIdleWeight();
  }

  private Map<Integer, Double> computeRelativeLoads() {
    Map<Integer, Double> relativeLoads = new HashMap<>();
    eligibleBrokers.forEach(broker -> relativeLoads.put(broker.getId(), 0.0));
    for (ProjectedShard shard : getShards()) {
      double load = getLeaderLoad(shard) / getMeanLeaderLoad();
      relativeLoads.computeIfPresent(shard.getRoute().getLeaderId(), (id, sum) -> sum + load);
    }
    return relativeLoads;
  }

  private Map<Integer, List<PlannedShard>> listPlannedShards() {
    Map<Integer, List<PlannedShard>> shardsByBroker = new HashMap<>();
    for (ProjectedShard shard : getShards()) {
      PlannedShard planned =
          PlannedShard.newBuilder()
              .setShardId(shard.getId())
              .setLeaderId(shard.leader == null ? 0 : shard.leader.getId())
              .setOperationsPerS((float) getLeaderLoad(shard))
              .build();
      shard.voters.forEach(
          voter ->
              shardsByBroker.computeIfAbsent(voter.getId(), id -> new ArrayList<>()).add(planned));
    }
    return shardsByBroker;
  }

  private double getLeaderLoad(ProjectedShard shard) {
    return shard.isController() ? controllerLoad : shard.weight;
  }

  private void projectShard(ProjectedShard shard) {
    ShardRecord record = shard.view.record();
    List<ProjectedBroker> voters =
        shard.isMoving() ? getBrokers(record.getTargetVoterIdsList()) : shard.currentVoters;
    ProjectedBroker leader =
        getBroker(
            record.getTargetLeaderId() != 0
                ? record.getTargetLeaderId()
                : record.getRoute().getLeaderId());
    assignShard(shard, voters, voters.contains(leader) ? leader : null);
    countMoves(shard);
    totalWeight += shard.weight;
  }

  private void countMoves(ProjectedShard shard) {
    for (ProjectedBroker voter : shard.voters) {
      if (!shard.currentVoters.contains(voter)) {
        voter.incomingBytes += shard.view.storedBytes();
        if (isMoveSuspended(shard)) {
          continue;
        }
        voter.moveCount++;
        // A new leader joins first, and then sends the other replicas.
        ProjectedBroker sender =
            shard.leader == null || shard.leader == voter
                ? getBroker(shard.getRoute().getLeaderId())
                : shard.leader;
        sender.moveCount++;
      }
    }
  }

  /**
   * Returns whether a moving shard has no leader. Its move copies nothing and cannot be cancelled,
   * so it must not count towards a move limit. A leader that has yet to report may still be
   * copying.
   */
  private boolean isMoveSuspended(ProjectedShard shard) {
    return shard.view.state() == ShardView.State.BLOCKED
        && getBroker(shard.getRoute().getLeaderId()).view.state() != BrokerView.State.TRANSITIONING;
  }

  private void addAction(ProjectedShard shard, Action action) {
    if (shard.hasPlannedAction) {
      throw new IllegalStateException("a second action was planned for one shard: " + action);
    }
    shard.hasPlannedAction = true;
    actions.add(action);
  }

  private static void assignShard(
      ProjectedShard shard, List<ProjectedBroker> voters, @Nullable ProjectedBroker leader) {
    for (ProjectedBroker voter : shard.voters) {
      voter.shards.remove(shard);
      voter.replicaLoad -= shard.weight;
      voter.leaderLoad -= voter == shard.leader ? shard.weight : 0;
    }
    for (ProjectedBroker voter : voters) {
      voter.shards.add(shard);
      voter.replicaLoad += shard.weight;
      voter.leaderLoad += voter == leader ? shard.weight : 0;
    }
    shard.voters = voters;
    shard.leader = leader;
    if (leader != null && leader.getId() != shard.getRoute().getLeaderId()) {
      leader.warmingUp = true;
    }
  }

  private List<ProjectedBroker> getBrokers(List<Integer> brokerIds) {
    return brokerIds.stream().map(this::getBroker).toList();
  }

  /** A delayed command can make a removed broker a member. It counts as failed. */
  private ProjectedBroker getBroker(int brokerId) {
    return brokersById.computeIfAbsent(
        brokerId,
        id ->
            new ProjectedBroker(
                new BrokerView(
                    id,
                    "",
                    BrokerView.State.FAILED,
                    false,
                    false,
                    0,
                    false,
                    BrokerCapacity.UNKNOWN)));
  }
}
