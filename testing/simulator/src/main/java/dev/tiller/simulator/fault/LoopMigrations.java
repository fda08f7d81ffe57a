package dev.tiller.simulator.fault;

import dev.tiller.broker.Broker;
import dev.tiller.protocol.wire.ShardRoute;
import dev.tiller.simulator.cluster.SimulatedBroker;
import dev.tiller.simulator.cluster.SimulatedCluster;
import dev.tiller.simulator.runtime.Scheduler;
import java.util.List;

/** Migrates random shards between event loops, which the simulator's load is too low to cause. */
final class LoopMigrations {
  private static final int MIGRATION_COUNT = 30;

  private final SimulatedCluster cluster;
  private final Scheduler scheduler;

  LoopMigrations(SimulatedCluster cluster) {
    this.cluster = cluster;
    scheduler = cluster.getScheduler();
  }

  void migrateShards(int durationMs) {
    for (int index = 0; index < MIGRATION_COUNT; index++) {
      scheduler.scheduleAfterMs(scheduler.getRandom().nextInt(durationMs + 1), this::migrateShard);
    }
  }

  private void migrateShard() {
    SimulatedBroker machine = scheduler.drawElement(cluster.listBrokers());
    Broker broker = machine.findBroker();
    List<ShardRoute> routes = broker == null ? List.of() : broker.getReplicaHost().listRoutes();
    if (broker != null && !routes.isEmpty()) {
      broker
          .getReplicaHost()
          .migrateShard(
              scheduler.drawElement(routes).getShardId(),
              scheduler.getRandom().nextInt(machine.getLoops().size()));
    }
  }
}
