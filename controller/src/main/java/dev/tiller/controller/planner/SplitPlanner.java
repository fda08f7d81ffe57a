package dev.tiller.controller.planner;

import dev.tiller.controller.PlannerSettings;
import dev.tiller.shard.KeyRange;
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

  /** Lower, so that the shards of deleted queues cannot prevent every split by load. */
  private static final int MAX_ADVANCE_SPLIT_FACTOR = 8;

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

  /**
   * Divides the queue into equal parts, and halves the number of parts in a shard with each split.
   */
  void planSplitsInAdvance(ExpectedRate rate) {
    double queuePartCount =
        Math.min(
            loopCount, Math.ceil((double) rate.sendsPerS() / settings.expectedSendsPerShard()));
    for (ProjectedShard shard : projection.getShardsOfQueue(rate.queueId())) {
      long partCount = Math.round(queuePartCount * shard.computeShareOf(rate) / rate.sendsPerS());
      // No measurement is involved, so the shard need not be stable.
      boolean idle =
          shard.view.state() != ShardView.State.BLOCKED
              && !shard.isMoving()
              && !shard.hasPlannedAction;
      if (partCount > 1
          && projection.getMaxShardCount() < MAX_ADVANCE_SPLIT_FACTOR * loopCount
          && idle
          && shard.view.splittable()
          && shard.isFullyReplicated()) {
        KeyRange range = shard.intersectQueue(rate.queueId());
        long splitKey = range.start() + (range.end() - range.start()) * (partCount / 2) / partCount;
        projection.planSplit(
            shard,
            new SplitPoint.AtKey(splitKey),
            "queue %d expects %d sends/s".formatted(rate.queueId(), rate.sendsPerS()));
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
