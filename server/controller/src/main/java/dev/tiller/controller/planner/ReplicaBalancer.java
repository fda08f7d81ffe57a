package dev.tiller.controller.planner;

import dev.tiller.shard.replica.ShardLoad;
import java.util.List;

/** Evens out the load that brokers replicate, and so their disk writes, by moving followers. */
final class ReplicaBalancer {

  private final Projection projection;
  private final LoadMetric metric;
  private final LoadMetric leaderMetric;
  private final TargetSelector selector;

  ReplicaBalancer(Projection projection) {
    this.projection = projection;
    metric = LoadMetric.ofReplicaLoad(projection);
    leaderMetric = LoadMetric.ofLeaderLoad(projection);
    selector = new TargetSelector(projection, metric);
  }

  void planBalancing() {
    // Followers of expected traffic move once the leaders are placed, while the shards are empty.
    boolean isPlacing =
        projection.getShards().stream()
            .anyMatch(
                shard ->
                    shard.isAwaitingTraffic()
                        && (shard.needsSplit || shard.hasPlannedAction || shard.isMoving()));
    for (ProjectedBroker source : metric.listSources()) {
      long imbalanceMs = projection.trackImbalance(Imbalance.Kind.REPLICA_LOAD, source.getId());
      if (!source.isAwaitingTraffic()) {
        imbalanceMs -= projection.getHarmlessImbalanceDelayMs();
      }
      if (!source.hasDegradedShard() && !(source.isAwaitingTraffic() && isPlacing)) {
        planMove(source, imbalanceMs);
      }
    }
  }

  private void planMove(ProjectedBroker source, long imbalanceMs) {
    double maxShift = metric.computeMaxShift(source);
    for (ProjectedShard shard : metric.selectShiftableShards(source, source.shards)) {
      ProjectedBroker leader = shard.leader;
      if (leader == null || leader == source || shard.needsSplit || shard.weight >= maxShift) {
        continue;
      }
      ProjectedBroker target =
          selector.chooseReplacement(
              shard,
              source,
              broker ->
                  metric.isShiftWorthwhile(shard, source, broker)
                      && leaderMetric.getSpareCapacity(broker)
                          > ShardLoad.FOLLOWER_COST * shard.weight);
      if (target != null && metric.isMoveDue(shard, target, imbalanceMs)) {
        List<ProjectedBroker> voters = shard.listVotersExcept(source);
        voters.add(target);
        projection.planMove(shard, voters, leader, metric.describeLoad("replica load", source));
        return;
      }
    }
  }
}
