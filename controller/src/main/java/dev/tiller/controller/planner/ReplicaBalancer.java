package dev.tiller.controller.planner;

import java.util.List;

/** Evens out the load that brokers replicate, and so their disk writes, by moving followers. */
final class ReplicaBalancer {
  private static final double TOLERANCE = 0.15;

  private final Projection projection;
  private final LoadMetric metric;
  private final TargetSelector selector;

  ReplicaBalancer(Projection projection) {
    this.projection = projection;
    metric = new LoadMetric(projection, broker -> broker.replicaLoad);
    selector = new TargetSelector(projection, metric);
  }

  void planBalancing() {
    for (ProjectedBroker source : metric.listSources(TOLERANCE)) {
      long imbalanceMs = projection.trackImbalance(Imbalance.Kind.REPLICA_LOAD, source.getId());
      if (!source.hasDegradedShard()) {
        planMove(source, imbalanceMs);
      }
    }
  }

  private void planMove(ProjectedBroker source, long imbalanceMs) {
    for (ProjectedShard shard : metric.selectShiftableShards(source.shards)) {
      ProjectedBroker leader = shard.leader;
      if (leader == null || leader == source || !metric.fitsOnLeastLoaded(shard, source)) {
        continue;
      }
      ProjectedBroker target =
          selector.chooseReplacement(
              shard, source, broker -> metric.isShiftWorthwhile(shard, source, broker, TOLERANCE));
      if (target != null && metric.isMoveDue(shard, target, imbalanceMs)) {
        List<ProjectedBroker> voters = shard.listVotersExcept(source);
        voters.add(target);
        projection.planMove(shard, voters, leader, metric.describeLoad("replica load", source));
        return;
      }
    }
  }
}
