package dev.tiller.controller.planner;

import dev.tiller.controller.PlannerSettings;
import dev.tiller.shard.replica.SplitPoint;
import java.util.Comparator;
import java.util.List;

/**
 * Decides when a shard splits. Shards never merge and larger ones batch better, so each rule splits
 * only as far as it must.
 */
final class SplitPlanner {
  /** A shard above this multiple of an event loop's fair share of the load is split. */
  private static final double MAX_SHARE_OF_LOOP = 1.5;

  /**
   * Splitting by load ends at this multiple of the initial shard count, however the load shifts.
   */
  private static final int MAX_LOAD_SPLIT_FACTOR = 12;

  private final Projection projection;
  private final PlannerSettings settings;

  /** The number of shards that keeps every event loop of the cluster busy. */
  private final int loopCount;

  SplitPlanner(Projection projection) {
    this.projection = projection;
    settings = projection.getSettings();
    loopCount = projection.getEligibleBrokers().size() * settings.shardsPerBroker();
  }

  void planSplitsBySize() {
    for (ProjectedShard shard : projection.getShards()) {
      if (shard.view.storedBytes() > settings.maxShardBytes() && canSplit(shard)) {
        projection.planSplit(
            shard, new SplitPoint.BySize(), "it stores " + shard.view.storedBytes() + " bytes");
      }
    }
  }

  void planSplitsByLoad() {
    double maxOperationsPerS =
        Math.max(
            settings.minSplitOperationsPerS(),
            MAX_SHARE_OF_LOOP * projection.getMeanOperationsPerS() / settings.shardsPerBroker());
    double noisePerLoop = projection.getLoadNoise() / Math.sqrt(settings.shardsPerBroker());
    for (ProjectedShard shard : projection.getShards()) {
      if (shard.view.operationsPerS() > maxOperationsPerS + noisePerLoop
          && projection.trackImbalance(Imbalance.Kind.SHARD_LOAD, shard.getId())
              >= settings.loadWindowMs()
          && canSplitByLoad(shard)) {
        projection.planSplit(
            shard,
            new SplitPoint.ByLoad(),
            "it handles " + Math.round(shard.view.operationsPerS()) + " operations/s");
      }
    }
  }

  /** Splits the busiest of {@code shards} that can be split, if there is one. */
  void planSplitOfBusiest(List<ProjectedShard> shards, String reason) {
    shards.stream()
        .filter(this::canSplitByLoad)
        .max(Comparator.comparingDouble(shard -> shard.view.operationsPerS()))
        .ifPresent(shard -> projection.planSplit(shard, new SplitPoint.ByLoad(), reason));
  }

  private boolean canSplitByLoad(ProjectedShard shard) {
    return shard.view.currentOperationsPerS() >= settings.minSplitOperationsPerS()
        && projection.getShards().size() <= MAX_LOAD_SPLIT_FACTOR * loopCount
        && canSplit(shard);
  }

  private static boolean canSplit(ProjectedShard shard) {
    return !shard.isController()
        && shard.isStable()
        && shard.view.splittable()
        && shard.isFullyReplicated();
  }
}
