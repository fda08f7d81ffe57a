package dev.tiller.simulator.fault;

import dev.tiller.shard.replica.ReplicaManager;
import dev.tiller.simulator.cluster.SimulatedBroker;
import dev.tiller.simulator.cluster.SimulatedCluster;
import dev.tiller.simulator.runtime.Scheduler;
import dev.tiller.simulator.workload.Workload;

/**
 * Blocks either the checkpoint store or the reads of one broker until it halts, and requires every
 * shard to serve before the fault would end by itself.
 */
record LastingStorageHang(SimulatedCluster cluster, Workload workload, StallMonitor stalls) {
  /** The first read or write can follow the start of the fault by seconds. */
  private static final int DETECTION_MS = ReplicaManager.STORAGE_HANG_TIMEOUT_MS + 5000;

  private static final int RECOVERY_TIMEOUT_MS = 10_000;

  void injectFault(SimulatedBroker broker) {
    Scheduler scheduler = cluster.getScheduler();
    int durationMs = DETECTION_MS + RECOVERY_TIMEOUT_MS;
    long endMs = scheduler.getNowMs() + durationMs;
    int haltCount = broker.getHangHaltCount();
    boolean blocksStore = scheduler.drawChance(0.5);
    String name = blocksStore ? "hung-store" : "hung-reads";
    scheduler.addCount("fault." + name, 1);
    scheduler.writeTrace(() -> "fault " + name + " " + broker);
    stalls.recordImpairment(broker, durationMs);
    if (blocksStore) {
      broker.stallStore(durationMs);
    } else {
      broker.stallReads(durationMs);
    }
    scheduler.runForMs(DETECTION_MS);
    workload.awaitServingShards(RECOVERY_TIMEOUT_MS, "during the fault " + name + " of " + broker);
    if (broker.getHangHaltCount() == haltCount) {
      scheduler.runForMs(Math.max(0, endMs - scheduler.getNowMs()));
    } else {
      scheduler.addCount("broker.hang-halt", 1);
    }
  }
}
