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

  /**
   * Returns one shard per event loop, and at least {@link PlannerSettings#shardsPerBroker} per
   * broker. A small cluster gets two per loop, which migrations can balance although they are
   * unequal.
   */
  static int computeCount(Collection<ProjectedBroker> brokers, PlannerSettings settings) {
    int shardCount = 0;
    for (ProjectedBroker broker : brokers) {
      int loopCount = broker.view.capacity().loopCount();
      boolean isFine =
          brokers.size() <= MAX_FINE_SPLIT_BROKERS && loopCount >= MIN_FINE_SPLIT_LOOPS;
      shardCount += Math.max(settings.shardsPerBroker(), isFine ? 2 * loopCount : loopCount);
    }
    return shardCount;
  }
}
