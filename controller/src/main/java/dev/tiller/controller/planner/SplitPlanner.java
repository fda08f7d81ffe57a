package dev.tiller.controller.planner;

import dev.tiller.controller.PlannerSettings;
import dev.tiller.shard.replica.SplitPoint;
import java.util.Comparator;
import java.util.List;
import java.util.function.ToDoubleFunction;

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

  /** A shard is overloaded if it is offered this multiple of what it completes. */
  private static final double OVERLOAD_FACTOR = 1.125;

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
      boolean tooLarge = shard.view.storedBytes() > settings.maxShardBytes() && isSplittable(shard);
      shard.needsSplit |= tooLarge;
      if (tooLarge && shard.isStable() && shard.isFullyReplicated()) {
        projection.planSplit(
            shard, new SplitPoint.BySize(), "it stores " + shard.view.storedBytes() + " bytes");
      }
    }
  }

  void planSplitsByLoad() {
    double noisePerLoop = projection.getLoadNoise() / Math.sqrt(settings.shardsPerBroker());
    double maxSustainedLoad = computeMaxLoad(ShardView::operationsPerS);
    double maxCurrentLoad = computeMaxLoad(ShardView::currentOperationsPerS);
    double maxOfferedLoad = computeMaxLoad(ShardView::offeredOperationsPerS);
    for (ProjectedShard shard : projection.getShards()) {
      ShardView view = shard.view;
      // A backlog alone proves nothing: in a saturated cluster, it collects at the slowest shard.
      boolean overloaded =
          view.offeredOperationsPerS() > OVERLOAD_FACTOR * view.currentOperationsPerS()
              && view.currentOperationsPerS() > maxCurrentLoad;
      if ((!overloaded && view.operationsPerS() <= maxSustainedLoad + noisePerLoop)
          || !isSplittableByLoad(shard)) {
        continue;
      }
      shard.needsSplit = true;
      long imbalanceMs = projection.trackImbalance(Imbalance.Kind.SHARD_LOAD, shard.getId());
      if (imbalanceMs >= settings.loadWindowMs() && isAvailable(shard)) {
        planSplitByLoad(shard, view.offeredOperationsPerS() / maxOfferedLoad);
      }
    }
  }

  /** Splits the busiest of {@code shards} that can be split, if there is one. */
  void planSplitOfBusiest(List<ProjectedShard> shards, String reason) {
    shards.stream()
        .filter(shard -> isSplittableByLoad(shard) && isAvailable(shard))
        .max(Comparator.comparingDouble(shard -> shard.view.operationsPerS()))
        .ifPresent(shard -> projection.planSplit(shard, new SplitPoint.ByLoad(2), reason));
  }

  /** Plans parts that each have about an event loop's share of the offered load. */
  private void planSplitByLoad(ProjectedShard shard, double multipleOfMaxLoad) {
    long neededCount = Math.round(MAX_SHARE_OF_LOOP * multipleOfMaxLoad);
    int maxPartCount = Math.min(SplitPoint.MAX_PART_COUNT, getSpareShardCount() + 1);
    projection.planSplit(
        shard,
        new SplitPoint.ByLoad((int) Math.max(2, Math.min(neededCount, maxPartCount))),
        "it is offered %d operations/s and completes %d"
            .formatted(
                Math.round(shard.view.offeredOperationsPerS()),
                Math.round(shard.view.currentOperationsPerS())));
  }

  /** Returns the load, by one measure, above which a shard is too large for one event loop. */
  private double computeMaxLoad(ToDoubleFunction<ShardView> loadFunction) {
    double totalLoad =
        projection.getShards().stream().map(shard -> shard.view).mapToDouble(loadFunction).sum();
    return Math.max(settings.minSplitOperationsPerS(), MAX_SHARE_OF_LOOP * totalLoad / loopCount);
  }

  private int getSpareShardCount() {
    return MAX_LOAD_SPLIT_FACTOR * loopCount + 1 - projection.getMaxShardCount();
  }

  private boolean isSplittableByLoad(ProjectedShard shard) {
    return shard.view.currentOperationsPerS() >= settings.minSplitOperationsPerS()
        && getSpareShardCount() > 0
        && isSplittable(shard);
  }

  private static boolean isSplittable(ProjectedShard shard) {
    return !shard.isController() && shard.view.splittable();
  }

  /** Followers may lag, because overload can be the cause, but their brokers must be running. */
  private static boolean isAvailable(ProjectedShard shard) {
    return shard.isStable() && shard.areVotersRunning();
  }
}
