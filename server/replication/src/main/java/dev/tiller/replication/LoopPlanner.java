package dev.tiller.replication;

import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Chooses the migration that most reduces the utilization of a broker's busiest loop. */
final class LoopPlanner {
  /** A migration restarts a service, which costs more latency than a loop below this causes. */
  private static final double MIN_SOURCE_UTILIZATION = 0.5;

  private static final double MIN_UTILIZATION_GAIN = 0.04;

  /** A shard migrates at most once in this many intervals, however its load varies. */
  private static final int COOLDOWN_INTERVALS = 30;

  /**
   * One loop's activity in an interval.
   *
   * @param utilization the fraction of the interval in which it ran or waited for a core
   * @param operationCounts by shard ID, the operations of each shard that it led
   */
  record LoopLoad(double utilization, Map<Integer, Long> operationCounts) {}

  record Migration(int shardId, int sourceIndex, int targetIndex) {}

  /** By shard ID, the interval in which the shard may migrate again. */
  private final Map<Integer, Long> cooldownEnds = new HashMap<>();

  private long intervalCount;
  private @Nullable Migration previousCandidate;

  /** Returns a migration if the previous interval called for one from the same loop. */
  @Nullable Migration planMigration(List<LoopLoad> loads) {
    intervalCount++;
    cooldownEnds.values().removeIf(end -> end <= intervalCount);
    Migration candidate = findBestMigration(loads);
    if (candidate == null
        || previousCandidate == null
        || candidate.sourceIndex() != previousCandidate.sourceIndex()) {
      previousCandidate = candidate;
      return null;
    }
    previousCandidate = null;
    cooldownEnds.put(candidate.shardId(), intervalCount + COOLDOWN_INTERVALS);
    return candidate;
  }

  /**
   * A shard's weight is its share of its loop's operations times the loop's utilization. That
   * includes followers and connections, which stay, so the target's utilization is overestimated
   * and the reverse migration is unlikely to qualify.
   */
  private @Nullable Migration findBestMigration(List<LoopLoad> loads) {
    Comparator<LoopLoad> byUtilization = Comparator.comparingDouble(LoopLoad::utilization);
    LoopLoad source = Collections.max(loads, byUtilization);
    LoopLoad target = Collections.min(loads, byUtilization);
    long totalCount = source.operationCounts().values().stream().mapToLong(Long::longValue).sum();
    if (source.utilization() < MIN_SOURCE_UTILIZATION || totalCount == 0) {
      return null;
    }
    Migration best = null;
    double bestGain = MIN_UTILIZATION_GAIN;
    for (Map.Entry<Integer, Long> shard : source.operationCounts().entrySet()) {
      double weight = source.utilization() * shard.getValue() / totalCount;
      double gain = Math.min(weight, source.utilization() - target.utilization() - weight);
      if (gain > bestGain && !cooldownEnds.containsKey(shard.getKey())) {
        bestGain = gain;
        best = new Migration(shard.getKey(), loads.indexOf(source), loads.indexOf(target));
      }
    }
    return best;
  }
}
