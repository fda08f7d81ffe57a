package dev.tiller.simulator.fault;

import dev.tiller.simulator.cluster.ReplicaInspector;
import dev.tiller.simulator.cluster.SimulatedBroker;
import dev.tiller.simulator.cluster.SimulatedCluster;
import dev.tiller.simulator.network.SimulatedNetwork;
import dev.tiller.simulator.runtime.Scheduler;
import dev.tiller.simulator.workload.Workload;
import java.util.List;

/**
 * Cuts one broker of a healthy cluster off in one direction, and requires every shard to serve
 * before the partition ends.
 */
record LastingPartition(SimulatedCluster cluster, Workload workload) {
  /** By then the broker has stepped down, so it answers no request of the check. */
  private static final int STEP_DOWN_MS = 3000;

  private static final int FAILOVER_TIMEOUT_MS = 10_000;

  /** Applies if the quorum may need a voter that must first catch up under traffic. */
  private static final int CATCH_UP_TIMEOUT_MS = 60_000;

  private enum Blockage {
    INCOMING_CONNECTIONS,
    INCOMING_FRAMES,
    OUTGOING_FRAMES
  }

  void injectFault() {
    Scheduler scheduler = cluster.getScheduler();
    ReplicaInspector inspector = new ReplicaInspector(cluster);
    boolean hasLaggingVoter = !inspector.areAllVotersCaughtUp() && scheduler.drawChance(0.5);
    if (hasLaggingVoter) {
      scheduler.addCount("fault.lasting-partition-with-lagging-voter", 1);
    } else {
      scheduler.runUntil(
          inspector::areAllVotersCaughtUp,
          SimulatedCluster.PROGRESS_TIMEOUT_MS,
          () -> "a voter did not catch up after the last fault");
    }
    int timeoutMs = hasLaggingVoter ? CATCH_UP_TIMEOUT_MS : FAILOVER_TIMEOUT_MS;
    SimulatedNetwork network = cluster.getNetwork();
    List<String> hosts = cluster.listBrokers().stream().map(SimulatedBroker::toString).toList();
    String host = scheduler.drawElement(hosts);
    List<String> otherHosts = hosts.stream().filter(other -> !other.equals(host)).toList();
    Blockage blockage = scheduler.drawElement(List.of(Blockage.values()));
    // A round trip can outlast a tick, at which requests for votes are repeated.
    int delayMs = scheduler.drawValue(0, 60);
    scheduler.writeTrace(() -> "block " + blockage + " of " + host + ", delay " + delayMs + " ms");

    int durationMs = STEP_DOWN_MS + timeoutMs;
    long endMs = scheduler.getNowMs() + durationMs;
    hosts.forEach(sender -> network.setSendDelayMs(sender, delayMs));
    switch (blockage) {
      case INCOMING_CONNECTIONS -> network.refuseConnections(host, durationMs);
      case INCOMING_FRAMES ->
          otherHosts.forEach(other -> network.blockPath(other, host, durationMs));
      case OUTGOING_FRAMES ->
          otherHosts.forEach(other -> network.blockPath(host, other, durationMs));
    }
    scheduler.runForMs(STEP_DOWN_MS);
    workload.awaitServingShards(timeoutMs, "during the one-way partition of " + host);
    hosts.forEach(sender -> network.setSendDelayMs(sender, 0));
    scheduler.runForMs(Math.max(0, endMs - scheduler.getNowMs()));
  }
}
