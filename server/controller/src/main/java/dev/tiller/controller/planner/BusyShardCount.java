package dev.tiller.controller.planner;

import dev.tiller.controller.PlannerSettings;
import java.util.Collection;

/** Decides into how many shards a cluster's load is divided. See journal/loop-migration.md. */
final class BusyShardCount {
  /** In a larger cluster, more shards would add to the brokers that each worker connects to. */
  private static final int MAX_FINE_SPLIT_BROKERS = 8;

  /** With fewer loops, a broker's initial shards can already occupy them all. */
  private static final int MIN_FINE_SPLIT_LOOPS = 4;

  private BusyShardCount() {}

  static int computeCount(Collection<ProjectedBroker> brokers, PlannerSettings settings) {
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
    boolean isFine = brokerCount <= MAX_FINE_SPLIT_BROKERS && loopCount >= MIN_FINE_SPLIT_LOOPS;
    return Math.max(settings.shardsPerBroker(), isFine ? 2 * loopCount : loopCount);
  }
}
