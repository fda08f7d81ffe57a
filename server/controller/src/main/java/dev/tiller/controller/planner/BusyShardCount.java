package dev.tiller.controller.planner;

import static com.google.common.primitives.Doubles.constrainToRange;

import dev.tiller.controller.PlannerSettings;
import java.util.Collection;

/** Decides into how many shards a cluster's load is divided. See journal/loop-migration.md. */
final class BusyShardCount {
  /** In a larger cluster, more shards would add to the brokers that each worker connects to. */
  private static final int MAX_FINE_SPLIT_BROKERS = 8;

  /** With fewer loops, a broker's initial shards can already occupy them all. */
  private static final int MIN_FINE_SPLIT_LOOPS = 4;

  /**
   * Beyond the initial shards, none gets less than this multiple of {@link
   * PlannerSettings#expectedSendsPerShard}, which is about a sixth of what a loop can serve.
   */
  private static final int MIN_FINE_RATE_FACTOR = 4;

  private BusyShardCount() {}

  /** Returns the count for a load of {@code sendsPerS} in all, at most {@link #computeMaxCount}. */
  static double computeCountForRate(
      Collection<ProjectedBroker> brokers, PlannerSettings settings, double sendsPerS) {
    return constrainToRange(
        sendsPerS / MIN_FINE_RATE_FACTOR / settings.expectedSendsPerShard(),
        brokers.size() * settings.shardsPerBroker(),
        computeMaxCount(brokers, settings));
  }

  static int computeMaxCount(Collection<ProjectedBroker> brokers, PlannerSettings settings) {
    return brokers.stream()
        .mapToInt(
            broker ->
                computeCountPerBroker(brokers.size(), broker.view.capacity().loopCount(), settings))
        .sum();
  }

  /**
   * Returns one shard per event loop, and at least {@link PlannerSettings#shardsPerBroker}. A small
   * cluster gets two per loop, which migrations can balance although they are unequal.
   */
  static int computeCountPerBroker(int brokerCount, int loopCount, PlannerSettings settings) {
    boolean hasTwoPerLoop =
        brokerCount <= MAX_FINE_SPLIT_BROKERS && loopCount >= MIN_FINE_SPLIT_LOOPS;
    return Math.max(settings.shardsPerBroker(), hasTwoPerLoop ? 2 * loopCount : loopCount);
  }
}
