package dev.tiller.controller.planner;

import dev.tiller.controller.PlannerSettings;
import dev.tiller.shard.replica.SplitPoint;
import java.util.Comparator;
import java.util.List;
import java.util.function.ToDoubleFunction;

/**
 * Decides when a shard splits. Only empty shards merge, and larger ones batch better, so each rule
 * splits only as far as it must.
 */
final class SplitPlanner {
  /** A shard above this multiple of a busy shard's fair share of the load is split. */
  private static final double MAX_SHARE_FACTOR = 1.5;

  /**
   * Splitting by load ends at this multiple of {@link #busyShardCount}, however the load shifts.
   */
  private static final int MAX_LOAD_SPLIT_FACTOR = 12;

  /** This many parts can leave their broker at once. They split again where they arrive. */
  private static final int MAX_LOAD_PART_COUNT = 32;

  /** Without a backlog, a current load below this multiple of the maximum may be a burst. */
  private static final double BURST_FACTOR = 2;

  private final Projection projection;
  private final PlannerSettings settings;

  /** The number of shards that keeps every event loop of the cluster busy. */
  private final int busyShardCount;

  private final double maxLoad;
  private final double maxOfferedLoad;

  SplitPlanner(Projection projection) {
    this.projection = projection;
    settings = projection.getSettings();
    busyShardCount = BusyShardCount.computeMaxCount(projection.getEligibleBrokers(), settings);
    maxLoad = computeMaxLoad(ShardView::operationsPerS);
    maxOfferedLoad = Math.max(maxLoad, computeMaxLoad(ShardView::offeredOperationsPerS));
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
    for (ProjectedShard shard : projection.getShards()) {
      if (isTooBusy(shard.view) && isSplittableByLoad(shard)) {
        shard.needsSplit = true;
        long imbalanceMs = projection.trackImbalance(Imbalance.Kind.SHARD_LOAD, shard.getId());
        if (imbalanceMs >= computeDelayMs(shard.view) && shard.isStable()) {
          planSplitByLoad(
              shard,
              "it is offered %d operations/s and completes %d"
                  .formatted(
                      Math.round(shard.view.offeredOperationsPerS()),
                      Math.round(shard.view.currentOperationsPerS())));
        } else if (imbalanceMs >= settings.loadWindowMs() && shouldCancelMove(shard)) {
          projection.planMoveCancellation(shard, "it is overloaded and must split first");
        }
      }
    }
  }

  /** Splits the busiest of {@code shards} that can be split, if there is one. */
  void planSplitOfBusiest(List<ProjectedShard> shards, String reason) {
    shards.stream()
        .filter(shard -> isSplittableByLoad(shard) && shard.isStable())
        .max(Comparator.comparingDouble(shard -> shard.view.operationsPerS()))
        .ifPresent(shard -> planSplitByLoad(shard, reason));
  }

  /** Returns whether a long copy, which is no repair, keeps an overloaded shard from splitting. */
  private boolean shouldCancelMove(ProjectedShard shard) {
    return isOverloaded(shard.view)
        && shard.view.state() == ShardView.State.CHANGING
        && !shard.hasPlannedAction
        && shard.view.storedBytes() >= PlannerSettings.SMALL_SHARD_BYTES
        && !shard.currentVoters.containsAll(shard.voters)
        && shard.currentVoters.size() == shard.voters.size()
        && shard.currentVoters.stream().allMatch(voter -> voter.view.isEligible())
        && countZones(shard.currentVoters) >= countZones(shard.voters);
  }

  private static long countZones(List<ProjectedBroker> brokers) {
    return brokers.stream().map(broker -> broker.view.zone()).distinct().count();
  }

  /** A backlog alone proves nothing: in a saturated cluster, it collects at the slowest shard. */
  private boolean isOverloaded(ShardView view) {
    return view.currentOperationsPerS() > maxLoad && view.hasBacklog();
  }

  private boolean isTooBusy(ShardView view) {
    double noisePerLoop = projection.getLoadNoise() / Math.sqrt(settings.shardsPerBroker());
    return view.operationsPerS() > maxLoad + noisePerLoop
        || exceedsBursts(view)
        || isOverloaded(view);
  }

  private boolean exceedsBursts(ShardView view) {
    return view.currentOperationsPerS() > BURST_FACTOR * maxLoad;
  }

  /** Returns how long a shard must have been too busy. */
  private int computeDelayMs(ShardView view) {
    return settings.loadWindowMs() / (isOverloaded(view) && exceedsBursts(view) ? 2 : 1);
  }

  /** Plans parts that each have about a busy shard's share of the offered load. */
  private void planSplitByLoad(ProjectedShard shard, String reason) {
    ShardView view = shard.view;
    double multipleOfMax =
        isOverloaded(view)
            ? view.offeredOperationsPerS() / maxOfferedLoad
            : view.currentOperationsPerS() / maxLoad;
    long partCount = Math.max(2, Math.round(MAX_SHARE_FACTOR * multipleOfMax));
    int maxPartCount = Math.min(MAX_LOAD_PART_COUNT, getSpareShardCount() + 1);
    projection.planSplit(
        shard, new SplitPoint.ByLoad((int) Math.min(partCount, maxPartCount)), reason);
  }

  /** Returns the load, by one measure, above which a shard is too busy. */
  private double computeMaxLoad(ToDoubleFunction<ShardView> loadFunction) {
    double totalLoad =
        projection.getShards().stream().map(shard -> shard.view).mapToDouble(loadFunction).sum();
    double shardCount =
        BusyShardCount.computeCountForRate(
            projection.getEligibleBrokers(),
            settings,
            totalLoad / ProjectedShard.OPERATIONS_PER_SEND);
    return Math.max(settings.minSplitOperationsPerS(), MAX_SHARE_FACTOR * totalLoad / shardCount);
  }

  private int getSpareShardCount() {
    return MAX_LOAD_SPLIT_FACTOR * busyShardCount + 1 - projection.getMaxShardCount();
  }

  /** Followers may lag, because overload can be the cause, but their brokers must be running. */
  private boolean isSplittableByLoad(ProjectedShard shard) {
    return shard.view.currentOperationsPerS() >= settings.minSplitOperationsPerS()
        && getSpareShardCount() > 0
        && isSplittable(shard)
        && shard.areVotersRunning();
  }

  private static boolean isSplittable(ProjectedShard shard) {
    return !shard.isController() && shard.view.splittable();
  }
}
