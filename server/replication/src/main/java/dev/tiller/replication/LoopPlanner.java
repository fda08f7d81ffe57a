package dev.tiller.replication;

import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** Chooses the migration, or the exchange of two shards, that most relieves the busiest loop. */
final class LoopPlanner {
  /** A migration restarts a service, which costs more latency than a loop below this causes. */
  private static final double MIN_SOURCE_UTILIZATION = 0.6;

  /** The utilization that each migration must take from the busiest loop. */
  private static final double MIN_GAIN = 0.04;

  /** Followers and connections take about this fraction of the mean loop, and do not migrate. */
  private static final double FIXED_FRACTION = 0.25;

  /**
   * This many intervals outlast a compaction that shares a loop's core. A migrated shard reads its
   * states from disk again, which costs more than such an imbalance.
   */
  static final int CONFIRMATION_INTERVALS = 5;

  /** A shard migrates at most once in this many intervals, however its load varies. */
  private static final int COOLDOWN_INTERVALS = 30;

  /**
   * One loop's activity in an interval.
   *
   * @param utilization the fraction of the interval in which it ran or waited for a core
   * @param operationsPerS by shard ID, the load of each shard that it led
   */
  record LoopLoad(double utilization, Map<Integer, Double> operationsPerS) {
    double sumOperationsPerS() {
      return operationsPerS.values().stream().mapToDouble(Double::doubleValue).sum();
    }

    /** Divides the utilization above {@code fixedUtilization} among the shards that may move. */
    private Map<Integer, Double> computeWeights(double fixedUtilization, Set<Integer> pinnedIds) {
      double weightPerOperation =
          Math.max(0, utilization - fixedUtilization) / Math.max(1, sumOperationsPerS());
      Map<Integer, Double> weights = new TreeMap<>(operationsPerS);
      weights.keySet().removeAll(pinnedIds);
      weights.replaceAll((shardId, rate) -> rate * weightPerOperation);
      return weights;
    }
  }

  record Migration(int shardId, int sourceIndex, int targetIndex) {}

  /** By shard ID, the interval in which the shard may migrate again. */
  private final Map<Integer, Long> cooldownEnds = new HashMap<>();

  private long intervalCount;
  private int overloadedIndex;

  /** The consecutive intervals that have called for a migration from that loop. */
  private int overloadedCount;

  /** Returns no migration unless the previous intervals called for one from the same loop. */
  List<Migration> planForMeasuredLoad(List<LoopLoad> loads) {
    intervalCount++;
    cooldownEnds.values().removeIf(end -> end <= intervalCount);
    double meanUtilization = loads.stream().mapToDouble(LoopLoad::utilization).average().orElse(0);
    List<Migration> candidate =
        findBestMigrations(loads, FIXED_FRACTION * meanUtilization, cooldownEnds.keySet());
    if (candidate.isEmpty()) {
      overloadedCount = 0;
      return candidate;
    }
    overloadedCount = candidate.get(0).sourceIndex() == overloadedIndex ? overloadedCount + 1 : 1;
    overloadedIndex = candidate.get(0).sourceIndex();
    if (overloadedCount < CONFIRMATION_INTERVALS) {
      return List.of();
    }
    overloadedCount = 0;
    candidate.forEach(
        migration -> cooldownEnds.put(migration.shardId(), intervalCount + COOLDOWN_INTERVALS));
    return candidate;
  }

  /**
   * Plans for traffic that has not started. Such loads have no noise, so each step lowers the peak
   * and needs neither confirmation nor cooldown.
   *
   * @param ratesByLoop for each loop, the expected operations per second by shard ID
   */
  static List<Migration> planForExpectedLoad(
      List<Map<Integer, Double>> ratesByLoop, Set<Integer> pinnedIds) {
    List<LoopLoad> loads = ratesByLoop.stream().map(rates -> new LoopLoad(0, rates)).toList();
    double maxRate = loads.stream().mapToDouble(LoopLoad::sumOperationsPerS).max().orElseThrow();
    return findBestMigrations(
        loads.stream()
            .map(load -> new LoopLoad(load.sumOperationsPerS() / maxRate, load.operationsPerS()))
            .toList(),
        0,
        pinnedIds);
  }

  private static List<Migration> findBestMigrations(
      List<LoopLoad> loads, double fixedUtilization, Set<Integer> pinnedIds) {
    LoopLoad source = Collections.max(loads, Comparator.comparingDouble(LoopLoad::utilization));
    if (source.utilization() < MIN_SOURCE_UTILIZATION) {
      return List.of();
    }
    int sourceIndex = loads.indexOf(source);
    Map<Integer, Double> sourceWeights = source.computeWeights(fixedUtilization, pinnedIds);
    List<Migration> best = List.of();
    double bestNetGain = 0;
    for (int targetIndex = 0; targetIndex < loads.size(); targetIndex++) {
      LoopLoad target = loads.get(targetIndex);
      double difference = source.utilization() - target.utilization();
      Map<Integer, Double> targetWeights = target.computeWeights(fixedUtilization, pinnedIds);
      for (Map.Entry<Integer, Double> leaving : sourceWeights.entrySet()) {
        Migration migration = new Migration(leaving.getKey(), sourceIndex, targetIndex);
        double netGain = computeGain(difference, leaving.getValue()) - MIN_GAIN;
        if (netGain > bestNetGain) {
          bestNetGain = netGain;
          best = List.of(migration);
        }
        for (Map.Entry<Integer, Double> arriving : targetWeights.entrySet()) {
          netGain =
              computeGain(difference, leaving.getValue() - arriving.getValue()) - 2 * MIN_GAIN;
          if (netGain > bestNetGain) {
            bestNetGain = netGain;
            best = List.of(migration, new Migration(arriving.getKey(), targetIndex, sourceIndex));
          }
        }
      }
    }
    return best;
  }

  /** Returns by how much the busier of two loops improves if {@code weight} goes to the other. */
  private static double computeGain(double utilizationDifference, double weight) {
    return Math.min(weight, utilizationDifference - weight);
  }
}
