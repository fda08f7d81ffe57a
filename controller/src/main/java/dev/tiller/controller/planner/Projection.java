package dev.tiller.controller.planner;

import static java.util.Objects.requireNonNull;

import dev.tiller.controller.PlannerSettings;
import dev.tiller.controller.wire.ShardRecord;
import dev.tiller.protocol.RouteKeys;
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

  /** A message is stored once and committed once. */
  private static final int OPERATIONS_PER_SEND = 2;

  private final PlannerSettings settings;
  private final long nowMs;
  private final double loadVariance;
  private final Map<Imbalance, Long> previousImbalanceStartsMs;
  private final Map<Imbalance, Long> imbalanceStartsMs = new HashMap<>();
  private final Map<Integer, ProjectedBroker> brokersById = new HashMap<>();
  private final List<ProjectedBroker> eligibleBrokers = new ArrayList<>();
  private final NavigableMap<Long, ProjectedShard> shardsByStartKey = new TreeMap<>();
  private final List<Action> actions = new ArrayList<>();
  private double totalOperationsPerS;
  private double totalWeight;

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
      shard.weight = shard.isController() ? 0 : getIdleWeight() + shardView.operationsPerS();
      shardsByStartKey.put(route.getStartKey(), shard);
    }
    view.expectedRates().stream().filter(ExpectedRate::recent).forEach(this::addExpectedLoad);
    getShards().forEach(this::projectShard);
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

  Collection<ProjectedShard> getShardsOfQueue(int queueId) {
    Long firstStartKey =
        requireNonNull(shardsByStartKey.floorKey(RouteKeys.getQueueStart(queueId)));
    return shardsByStartKey.subMap(firstStartKey, RouteKeys.getQueueEnd(queueId)).values();
  }

  /** Returns the measured load that each eligible broker would lead in perfect balance. */
  double getMeanOperationsPerS() {
    return totalOperationsPerS / eligibleBrokers.size();
  }

  /** Returns the standard deviation of a typical broker's load from one second to the next. */
  double getLoadNoise() {
    return Math.sqrt(loadVariance / eligibleBrokers.size());
  }

  double getMeanShardWeight() {
    return totalWeight / shardsByStartKey.size();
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

  void planTransfer(ProjectedShard shard, ProjectedBroker leader, String reason) {
    addAction(shard, new Action.Transfer(shard.getId(), leader.getId(), reason));
    assignShard(shard, shard.voters, leader);
  }

  /** Returns an upper bound on the number of shards after the actions of this plan. */
  int getMaxShardCount() {
    return shardsByStartKey.size() + actions.size();
  }

  void planSplit(ProjectedShard shard, SplitPoint point, String reason) {
    if (getMaxShardCount() < PlannerSettings.MAX_SHARD_COUNT) {
      addAction(shard, new Action.Split(shard.getId(), point, reason));
    }
  }

  Plan toPlan() {
    return new Plan(actions, imbalanceStartsMs);
  }

  private double getIdleWeight() {
    return settings.minSplitOperationsPerS() * IDLE_WEIGHT_FRACTION;
  }

  private void addExpectedLoad(ExpectedRate rate) {
    for (ProjectedShard shard : getShardsOfQueue(rate.queueId())) {
      if (shard.view.operationsPerS() < getIdleWeight()) {
        shard.weight += OPERATIONS_PER_SEND * shard.computeShareOf(rate);
      }
    }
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
    totalOperationsPerS += shard.view.operationsPerS();
    totalWeight += shard.weight;
  }

  private void countMoves(ProjectedShard shard) {
    for (ProjectedBroker voter : shard.voters) {
      if (!shard.currentVoters.contains(voter)) {
        voter.moveCount++;
        voter.incomingBytes += shard.view.storedBytes();
        getBroker(shard.getRoute().getLeaderId()).moveCount++;
      }
    }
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
            new ProjectedBroker(new BrokerView(id, "", BrokerView.State.FAILED, false, false, 0)));
  }
}
