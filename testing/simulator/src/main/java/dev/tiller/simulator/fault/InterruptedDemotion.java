package dev.tiller.simulator.fault;

import dev.tiller.replication.ReplicationSettings;
import dev.tiller.simulator.cluster.ReplicaInspector;
import dev.tiller.simulator.cluster.SimulatedBroker;
import dev.tiller.simulator.cluster.SimulatedCluster;
import dev.tiller.simulator.runtime.Scheduler;
import java.util.List;

/**
 * Cuts one broker off until it is demoted, and a second one while that demotion starts or ends. A
 * shard then waits for the second, so only safety and the recovery afterwards are required.
 */
record InterruptedDemotion(SimulatedCluster cluster) {
  /** Covers the failure's detection, and a new leader's wait before it demotes. */
  private static final int DEMOTION_MARGIN_MS = 2500;

  private static final int MAX_PROMOTION_MS = 300;
  private static final int SECOND_ABSENCE_MS = 6000;

  /** Returns the remaining duration of the fault. */
  long injectFault(List<SimulatedBroker> brokers) {
    Scheduler scheduler = cluster.getScheduler();
    SimulatedBroker first = scheduler.drawElement(brokers);
    SimulatedBroker second =
        scheduler.drawElement(brokers.stream().filter(other -> other != first).toList());
    ReplicationSettings settings = cluster.getSettings().replication();
    int demotionMs = settings.raft().demotionTicks() * settings.tickMs();
    int absenceMs = demotionMs + scheduler.drawValue(0, DEMOTION_MARGIN_MS, DEMOTION_MARGIN_MS);
    isolateBroker(cluster, first, absenceMs);
    scheduler.runForMs(
        absenceMs + scheduler.getRandom().nextInt(scheduler.drawValue(20, MAX_PROMOTION_MS)));
    if (!new ReplicaInspector(cluster).areAllVotersPromoted()) {
      scheduler.addCount("fault.interrupted-demotion", 1);
    }
    scheduler.writeTrace(() -> "isolate " + second + " after " + first);
    isolateBroker(cluster, second, SECOND_ABSENCE_MS);
    return SECOND_ABSENCE_MS;
  }

  static void isolateBroker(SimulatedCluster cluster, SimulatedBroker broker, int durationMs) {
    for (SimulatedBroker other : cluster.listBrokers()) {
      if (other != broker) {
        cluster.getNetwork().blockPath(broker.toString(), other.toString(), durationMs);
        cluster.getNetwork().blockPath(other.toString(), broker.toString(), durationMs);
      }
    }
  }
}
