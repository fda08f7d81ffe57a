package dev.tiller.controller.planner;

import dev.tiller.controller.PlannerSettings;
import dev.tiller.shard.replica.SplitPoint;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Splits and places shards by the queues' expected rates before their traffic starts. Such a shard
 * is nearly empty, so all its replicas move at once, to the least loaded of the new leader's
 * replica sets. That adds no replication peer, and evens out the followers' load too. The small
 * parts of a split by load are placed in the same way, before their load has been measured.
 */
final class AdvancePlanner {
  /**
   * Lower than the limit of splits by load, which the shards of deleted queues must not prevent.
   */
  private static final int MAX_SHARD_COUNT_FACTOR = 8;

  /** A shard is split from 1.3 parts, well below the 1.5 at which its load would split it. */
  private static final double PART_COUNT_BIAS = 0.2;

  private static final double TOLERANCE = 0.1;
  private static final double MARGIN_FRACTION = 0.03;

  /** A broker takes part in this many times more moves of empty shards than of others. */
  private static final int MOVE_LIMIT_FACTOR = 16;

  private static final Comparator<ProjectedBroker> BY_LEADER_LOAD =
      Comparator.comparingDouble(broker -> broker.leaderLoad);

  private final Projection projection;
  private final PlannerSettings settings;
  private final ExpectedRates rates;

  AdvancePlanner(Projection projection, ExpectedRates rates) {
    this.projection = projection;
    this.rates = rates;
    settings = projection.getSettings();
  }

  /** Divides shards into parts that each have an equal share of all expected rates. */
  void planSplits() {
    Collection<ProjectedBroker> brokers = projection.getEligibleBrokers();
    double totalRate = rates.getTotalRate();
    double partRate =
        Math.max(
            settings.expectedSendsPerShard(),
            totalRate / BusyShardCount.computeCountForRate(brokers, settings, totalRate));
    int spareShardCount =
        MAX_SHARD_COUNT_FACTOR * BusyShardCount.computeMaxCount(brokers, settings)
            - projection.getMaxShardCount();
    for (ProjectedShard shard : projection.getShards()) {
      long neededCount = Math.round(shard.expectedSendsPerS / partRate + PART_COUNT_BIAS);
      int partCount =
          (int) Math.min(neededCount, Math.min(SplitPoint.MAX_PART_COUNT, spareShardCount + 1));
      List<Long> splitKeys =
          partCount > 1 && shard.view.splittable()
              ? rates.divideRange(
                  shard.getRoute().getStartKey(), shard.getRoute().getEndKey(), partCount)
              : List.of();
      if (splitKeys.isEmpty()) {
        continue;
      }
      shard.needsSplit = true;
      spareShardCount -= splitKeys.size();
      if (isAvailable(shard)) {
        projection.planSplit(
            shard,
            new SplitPoint.AtKeys(splitKeys),
            "its queues expect " + Math.round(shard.expectedSendsPerS) + " sends/s");
      }
    }
  }

  /** Gives shards that await their traffic, and new parts, to the brokers that lead the least. */
  void planPlacement() {
    LoadMetric metric = LoadMetric.ofLeaderLoad(projection);
    double maxLoad = (1 + TOLERANCE) * metric.getFairLoad();
    List<ProjectedBroker> targets = new ArrayList<>(projection.getEligibleBrokers());
    targets.removeIf(target -> metric.getLimit(target) < maxLoad);
    List<ProjectedBroker> sources = new ArrayList<>(projection.getEligibleBrokers());
    sources.removeIf(source -> source.leaderLoad <= maxLoad);
    sources.sort(BY_LEADER_LOAD.reversed());
    for (ProjectedBroker source : sources) {
      boolean shifted = !targets.isEmpty();
      while (shifted && computeFinalLoad(source) > maxLoad && isBelowMoveLimit(source)) {
        shifted = planShift(source, Collections.min(targets, BY_LEADER_LOAD), metric);
      }
    }
  }

  /** Excludes shards that will be split, so that their parts leave rather than other shards. */
  private static double computeFinalLoad(ProjectedBroker broker) {
    return broker.leaderLoad
        - broker.listLedShards().stream()
            .filter(shard -> shard.needsSplit)
            .mapToDouble(shard -> shard.weight)
            .sum();
  }

  private boolean planShift(ProjectedBroker source, ProjectedBroker target, LoadMetric metric) {
    double loadDifference = computeFinalLoad(source) - target.leaderLoad;
    boolean degraded = source.hasDegradedShard();
    double idealWeight =
        Math.min(
            source.leaderLoad - metric.getFairLoad(), metric.getFairLoad() - target.leaderLoad);
    ProjectedShard shard =
        source.listLedShards().stream()
            .filter(led -> led.view.newPart() || (led.isAwaitingTraffic() && !degraded))
            .filter(led -> isAvailable(led) && !led.needsSplit)
            .filter(
                led ->
                    Math.min(led.weight, loadDifference - led.weight) > computeMargin(led, metric))
            .min(Comparator.comparingDouble(led -> Math.abs(led.weight - idealWeight)))
            .orElse(null);
    List<ProjectedBroker> voters = shard == null ? null : chooseVoters(shard, target);
    if (shard == null || voters == null) {
      return false;
    }
    String reason = metric.describeLoad("expected load", source);
    if (shard.voters.containsAll(voters)) {
      projection.planTransfer(shard, target, reason);
    } else {
      projection.planMove(shard, voters, target, reason);
    }
    return true;
  }

  /** The load that caused a split also raised the noise, which must not hold back its parts. */
  private double computeMargin(ProjectedShard shard, LoadMetric metric) {
    return MARGIN_FRACTION * metric.getFairLoad()
        + (shard.view.newPart() ? 0 : projection.getLoadNoise());
  }

  /** Returns the voters for a shard that {@code leader} takes over, or null if there are none. */
  private static @Nullable List<ProjectedBroker> chooseVoters(
      ProjectedShard shard, ProjectedBroker leader) {
    List<List<ProjectedBroker>> replicaSets =
        leader.listLedShards().stream()
            .filter(led -> !led.isController() && led.voters.size() == shard.view.replicaCount())
            .map(led -> led.voters)
            .filter(voters -> voters.stream().allMatch(voter -> voter.canStore(shard)))
            .toList();
    if (shard.voters.contains(leader)
        && (replicaSets.isEmpty() || replicaSets.stream().anyMatch(shard.voters::containsAll))) {
      return shard.voters;
    }
    return replicaSets.isEmpty()
        ? createReplicaSet(shard, leader)
        : Collections.min(
            replicaSets, Comparator.comparingDouble(voters -> sumReplicaLoads(voters, shard)));
  }

  /** Returns the load that {@code voters} replicate apart from {@code shard}. */
  private static double sumReplicaLoads(List<ProjectedBroker> voters, ProjectedShard shard) {
    return voters.stream()
        .mapToDouble(voter -> voter.replicaLoad - (shard.voters.contains(voter) ? shard.weight : 0))
        .sum();
  }

  private static @Nullable List<ProjectedBroker> createReplicaSet(
      ProjectedShard shard, ProjectedBroker leader) {
    if (!leader.canStore(shard)) {
      return null;
    }
    ProjectedBroker replaced =
        Collections.max(
            shard.voters,
            Comparator.comparingInt(
                    (ProjectedBroker voter) -> voter.countInSameZone(List.of(leader)))
                .thenComparingDouble(voter -> voter.replicaLoad));
    List<ProjectedBroker> voters = shard.listVotersExcept(replaced);
    voters.add(leader);
    return voters;
  }

  private boolean isBelowMoveLimit(ProjectedBroker broker) {
    return broker.moveCount < (long) MOVE_LIMIT_FACTOR * settings.maxMovesPerBroker();
  }

  /** No measurement is involved, so the shard need not be stable. */
  private static boolean isAvailable(ProjectedShard shard) {
    return shard.view.state() != ShardView.State.BLOCKED
        && !shard.isMoving()
        && !shard.hasPlannedAction
        && (shard.view.newPart() ? shard.areVotersRunning() : shard.isFullyReplicated());
  }
}
