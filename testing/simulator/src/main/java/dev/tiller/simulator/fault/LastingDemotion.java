package dev.tiller.simulator.fault;

import dev.tiller.broker.Broker;
import dev.tiller.protocol.FeatureLevel;
import dev.tiller.replication.ReplicationSettings;
import dev.tiller.simulator.cluster.ReplicaInspector;
import dev.tiller.simulator.cluster.SimulatedBroker;
import dev.tiller.simulator.cluster.SimulatedCluster;
import dev.tiller.simulator.runtime.Scheduler;
import dev.tiller.simulator.workload.Workload;
import java.util.List;

/**
 * Cuts one of three brokers off until it is demoted, and restarts a second with an intact, old or
 * empty disk. Every shard must serve before the first returns.
 */
record LastingDemotion(SimulatedCluster cluster, Workload workload) {
  private static final int BROKER_COUNT = 3;

  /** Covers a failover, a new leader's wait before it demotes, and both steps. */
  private static final int DEMOTION_MARGIN_MS = 6000;

  /** Covers the snapshots for an old or empty disk. */
  private static final int RECOVERY_TIMEOUT_MS = 40_000;

  private enum DiskState {
    INTACT,
    ROLLED_BACK,
    EMPTY
  }

  /** With more brokers, a move could end the demotion, after which a restart stops the shard. */
  boolean isApplicable() {
    return cluster.listBrokers().size() == BROKER_COUNT
        && cluster.listBrokers().stream().allMatch(LastingDemotion::canDemoteVoters);
  }

  /** Returns the remaining duration of the fault. */
  long injectFault() {
    Scheduler scheduler = cluster.getScheduler();
    scheduler.runUntil(
        new ReplicaInspector(cluster)::areAllVotersCaughtUp,
        SimulatedCluster.PROGRESS_TIMEOUT_MS,
        () -> "a voter did not catch up after the last fault");
    List<SimulatedBroker> brokers = cluster.listBrokers();
    SimulatedBroker absent = scheduler.drawElement(brokers);
    SimulatedBroker restarted =
        scheduler.drawElement(brokers.stream().filter(other -> other != absent).toList());
    ReplicationSettings settings = cluster.getSettings().replication();
    int demotionMs = settings.raft().demotionTicks() * settings.tickMs() + DEMOTION_MARGIN_MS;
    long endMs = scheduler.getNowMs() + demotionMs + RECOVERY_TIMEOUT_MS;
    restarted.getDisk().takeBackup();
    InterruptedDemotion.isolateBroker(cluster, absent, demotionMs + RECOVERY_TIMEOUT_MS);
    scheduler.runForMs(demotionMs);

    DiskState diskState = scheduler.drawElement(List.of(DiskState.values()));
    scheduler.writeTrace(() -> "restart " + restarted + ", " + diskState + ", without " + absent);
    restarted.crashProcess(scheduler.drawChance(0.5));
    switch (diskState) {
      case INTACT -> {}
      case ROLLED_BACK -> restarted.getDisk().restoreBackup();
      case EMPTY -> restarted.getDisk().eraseData();
    }
    restarted.startProcess();
    workload.awaitServingShards(RECOVERY_TIMEOUT_MS, "during the demotion of " + absent);
    return endMs - scheduler.getNowMs();
  }

  private static boolean canDemoteVoters(SimulatedBroker machine) {
    Broker broker = machine.findBroker();
    return broker != null && broker.getControlAgent().getCatalog().hasFeatureLevel(FeatureLevel.V4);
  }
}
