package dev.tiller.controller.planner;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/**
 * Gives each shard, the controller's included, the right number of voters, none of them failed or
 * draining, in as many zones as possible, and a leader that is not slow.
 */
final class RepairPlanner {
  private final Projection projection;
  private final LoadMetric leaderMetric;
  private final TargetSelector selector;

  RepairPlanner(Projection projection) {
    this.projection = projection;
    leaderMetric = LoadMetric.ofLeaderLoad(projection);
    selector = new TargetSelector(projection, LoadMetric.ofReplicaLoad(projection));
  }

  /** Plans for the shards with the most failed voters first. */
  void planRepairs() {
    projection.getShards().forEach(this::planSlowLeaderReplacement);
    projection.getShards().stream()
        .filter(shard -> !shard.hasPlannedAction)
        .filter(shard -> shard.view.state() != ShardView.State.BLOCKED && needsRepair(shard))
        .sorted(Comparator.comparingLong(RepairPlanner::countFailedVoters).reversed())
        .forEachOrdered(this::planRepair);
    projection.getShards().forEach(this::planZoneSpread);
  }

  private void planSlowLeaderReplacement(ProjectedShard shard) {
    ProjectedBroker leader = shard.leader;
    if (leader == null || shard.isMoving() || shard.view.state() == ShardView.State.BLOCKED) {
      return;
    }
    // A failed broker that still leads is slow, not down.
    if (leader.view.state() == BrokerView.State.SLOW
        || leader.view.state() == BrokerView.State.FAILED) {
      String reason = "broker " + leader.getId() + " is slow";
      shard.listTransferTargets().stream()
          .min(Comparator.comparingDouble(leaderMetric::getExcess))
          .ifPresent(target -> projection.planTransfer(shard, target, reason));
    }
  }

  private static boolean needsRepair(ProjectedShard shard) {
    if (shard.isMoving()) {
      return shard.voters.stream()
              .filter(voter -> !shard.currentVoters.contains(voter))
              .anyMatch(voter -> voter.view.isUnfitAsTarget(shard.view))
          || removesWrongVoter(shard);
    }
    return shard.voters.size() != shard.view.replicaCount()
        || shard.view.record().getLearnerIdsCount() > 0
        || shard.voters.stream().anyMatch(voter -> voter.view.isLeaving());
  }

  /** Such a move never ends if the voters that it retains have no quorum. */
  private static boolean removesWrongVoter(ProjectedShard shard) {
    return shard.voters.stream().anyMatch(voter -> voter.view.state() == BrokerView.State.FAILED)
        && shard.currentVoters.stream()
            .anyMatch(voter -> !shard.voters.contains(voter) && !voter.view.isLeaving());
  }

  private static long countFailedVoters(ProjectedShard shard) {
    return shard.currentVoters.stream()
        .filter(voter -> voter.view.state() == BrokerView.State.FAILED)
        .count();
  }

  private void planRepair(ProjectedShard shard) {
    List<ProjectedBroker> voters = new ArrayList<>(shard.currentVoters);
    voters.removeIf(voter -> voter.view.isLeaving());
    boolean lacksTarget = false;
    while (voters.size() < shard.view.replicaCount() && projection.canSendReplica(shard)) {
      ProjectedBroker target = selector.chooseTarget(shard, voters, broker -> true);
      if (target == null || !projection.hasMoveCapacity(target)) {
        lacksTarget = target == null;
        break;
      }
      voters.add(target);
    }
    // A leaving voter stays until it has a replacement: a failed broker may still return.
    shard.currentVoters.stream().filter(voter -> voter.view.isLeaving()).forEach(voters::add);
    while (voters.size() > shard.view.replicaCount()) {
      voters.remove(chooseSurplusVoter(shard, voters));
    }
    boolean unchanged = voters.size() == shard.voters.size() && voters.containsAll(shard.voters);
    if (!unchanged || shard.view.record().getLearnerIdsCount() > 0) {
      planMove(shard, voters, explainRepair(shard));
    } else if (lacksTarget) {
      planTransferToConnectedVoter(shard);
    }
  }

  /** Only a leader sends a replica, and replication is not relayed. */
  private void planTransferToConnectedVoter(ProjectedShard shard) {
    shard.listTransferTargets().stream()
        .filter(voter -> shard.view.alternativeSenderIds().contains(voter.getId()))
        .min(Comparator.comparingDouble(leaderMetric::getExcess))
        .ifPresent(
            voter ->
                projection.planTransfer(
                    shard, voter, "its leader reaches no broker for a new replica"));
  }

  private void planZoneSpread(ProjectedShard shard) {
    if (selector.getZoneCount() < 2 || !shard.isStable()) {
      return;
    }
    int maxPerZone = -Math.floorDiv(-shard.voters.size(), selector.getZoneCount());
    if (shard.voters.stream().allMatch(voter -> voter.countInSameZone(shard.voters) <= maxPerZone)
        || !shard.isFullyReplicated()
        || !projection.canSendReplica(shard)) {
      return;
    }
    ProjectedBroker replaced = chooseSurplusVoter(shard, shard.voters);
    List<ProjectedBroker> voters = shard.listVotersExcept(replaced);
    ProjectedBroker target =
        selector.chooseTarget(shard, voters, broker -> broker.countInSameZone(voters) < maxPerZone);
    if (target != null && projection.hasMoveCapacity(target)) {
      voters.add(target);
      planMove(shard, voters, "too many replicas share the zone of broker " + replaced.getId());
    }
  }

  private static ProjectedBroker chooseSurplusVoter(
      ProjectedShard shard, List<ProjectedBroker> voters) {
    // A late mount rolls a replica back, which three or more voters tolerate for one of them.
    boolean isRollbackTolerated =
        voters.stream().filter(voter -> voter.view.missingData()).count() <= 1;
    return Collections.max(
        voters,
        Comparator.comparing((ProjectedBroker voter) -> voter.view.isLeaving())
            .thenComparing(voter -> voter.view.state())
            .thenComparing(voter -> voter.view.missingData() && !isRollbackTolerated)
            .thenComparingInt(voter -> voter.countInSameZone(voters))
            .thenComparing(voter -> voter.view.missingData())
            .thenComparing(voter -> !shard.isCaughtUp(voter))
            .thenComparing(voter -> voter != shard.leader)
            .thenComparingDouble(voter -> voter.replicaLoad));
  }

  /** Keeps the leader if it stays a voter, and otherwise chooses the least loaded voter. */
  private void planMove(ProjectedShard shard, List<ProjectedBroker> voters, String reason) {
    ProjectedBroker leader =
        Collections.min(
            voters,
            Comparator.comparing(
                    (ProjectedBroker voter) -> voter.getId() != shard.getRoute().getLeaderId())
                .thenComparing(voter -> !voter.view.isEligible())
                .thenComparingDouble(leaderMetric::getExcess));
    projection.planMove(shard, voters, leader, reason);
  }

  private static String explainRepair(ProjectedShard shard) {
    if (shard.isMoving()) {
      return "the target of its move is down, draining or unable to receive it";
    }
    return shard.currentVoters.stream()
        .filter(voter -> voter.view.isLeaving())
        .findFirst()
        .map(
            voter ->
                "broker "
                    + voter.getId()
                    + (voter.view.draining() ? " is draining" : " stays down or slow"))
        .orElse("it should have " + shard.view.replicaCount() + " replicas");
  }
}
