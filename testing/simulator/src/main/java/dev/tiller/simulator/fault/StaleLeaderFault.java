package dev.tiller.simulator.fault;

import dev.tiller.client.admin.AdminClient;
import dev.tiller.client.admin.ClusterStatus;
import dev.tiller.simulator.cluster.ReplicaInspector;
import dev.tiller.simulator.cluster.SimulatedBroker;
import dev.tiller.simulator.cluster.SimulatedCluster;
import dev.tiller.simulator.runtime.Scheduler;
import java.util.List;
import java.util.function.BooleanSupplier;

/**
 * Pauses the leader of a shard, drains it and other members, restores or erases the disks of those
 * others, and resumes the leader. It needs a healthy cluster.
 */
final class StaleLeaderFault {
  private static final int PAUSE_STEP_MS = 100;
  private static final int MAX_ISOLATION_MS = 5000;

  private final SimulatedCluster cluster;
  private final Scheduler scheduler;
  private final AdminClient admin;
  private boolean isPaused;

  StaleLeaderFault(SimulatedCluster cluster) {
    this.cluster = cluster;
    scheduler = cluster.getScheduler();
    admin = cluster.getAdmin();
  }

  /**
   * Runs until the leader resumes. Returns how many ms the former members then stay cut off from
   * the other brokers, which would have the stale replicas deleted.
   */
  int injectFault() {
    ClusterStatus status = readStatus();
    ClusterStatus.Shard shard = scheduler.drawElement(status.shards());
    if (!shard.replicaIds().contains(shard.leaderId())) {
      return 0;
    }
    int maxFollowerCount = ClusterOperator.MAX_BROKER_COUNT - cluster.getReplicaCount() - 1;
    List<Integer> followerIds =
        shard.replicaIds().stream()
            .filter(brokerId -> brokerId != shard.leaderId())
            .limit(Math.min(maxFollowerCount, scheduler.drawValue(0, 1, 2, 2, 2)))
            .toList();
    SimulatedBroker leader = getBroker(status, shard.leaderId());
    List<SimulatedBroker> followers =
        followerIds.stream().map(brokerId -> getBroker(status, brokerId)).toList();
    scheduler.writeTrace(() -> "drain the paused " + leader + " and " + followers);

    cancelDrains(status);
    while (countMembers(status) <= cluster.getReplicaCount() + followers.size()) {
      cluster.addBroker();
    }
    isPaused = true;
    cluster.setAbsentBroker(leader);
    extendPause(leader);
    drainBroker(shard.leaderId());
    followerIds.forEach(this::drainBroker);
    waitUntil(this::areDrainsComplete, "the paused " + leader + " was not drained");
    damageDisks(followers);
    cancelDrains(readStatus());
    if (!followers.isEmpty() && scheduler.drawChance(0.3)) {
      // This one keeps its old replicas until the isolation ends.
      SimulatedBroker restored = scheduler.drawElement(followers);
      restartWithDamage(restored, restored.getDisk()::restoreBackup);
    }

    int isolationMs = scheduler.getRandom().nextInt(MAX_ISOLATION_MS);
    for (SimulatedBroker other : cluster.listBrokers()) {
      if (other != leader && !followers.contains(other)) {
        cluster.getNetwork().blockPath(other.toString(), leader.toString(), isolationMs);
        followers.forEach(
            follower ->
                cluster.getNetwork().blockPath(other.toString(), follower.toString(), isolationMs));
      }
    }
    isPaused = false;
    cluster.setAbsentBroker(null);
    scheduler.writeTrace(() -> "resume " + leader + ", cut off for " + isolationMs + " ms");
    return isolationMs;
  }

  /**
   * Counts the brokers that are in {@code status} or have yet to join. A removed broker keeps its
   * ID and runs until it learns of the removal.
   */
  private long countMembers(ClusterStatus status) {
    return cluster.listBrokers().stream()
        .map(SimulatedBroker::findBroker)
        .map(broker -> broker == null ? 0 : broker.getControlAgent().getBrokerId())
        .filter(
            brokerId ->
                brokerId == 0
                    || status.brokers().stream().anyMatch(member -> member.brokerId() == brokerId))
        .count();
  }

  private void extendPause(SimulatedBroker broker) {
    if (isPaused) {
      broker.getProcess().pauseForMs(PAUSE_STEP_MS + 1);
      scheduler.scheduleAfterMs(PAUSE_STEP_MS, () -> extendPause(broker));
    }
  }

  private void drainBroker(int brokerId) {
    cluster.awaitSuccess(() -> admin.drainBroker(brokerId));
  }

  private void cancelDrains(ClusterStatus status) {
    for (ClusterStatus.Broker broker : status.brokers()) {
      if (broker.draining()) {
        cluster.awaitSuccess(() -> admin.cancelDrain(broker.brokerId()));
      }
    }
  }

  private boolean areDrainsComplete() {
    scheduler.runForMs(PAUSE_STEP_MS);
    return readStatus().brokers().stream()
        .noneMatch(broker -> broker.draining() && broker.replicaCount() > 0);
  }

  /**
   * A former member counts as damaged until its restored replicas are deleted again and it has the
   * current metadata, so the next disk waits for that.
   */
  private void damageDisks(List<SimulatedBroker> formerMembers) {
    ReplicaInspector inspector = new ReplicaInspector(cluster);
    for (SimulatedBroker broker : formerMembers) {
      if (scheduler.drawChance(0.5)) {
        scheduler.addCount("fault.erased-former-member", 1);
        restartWithDamage(broker, broker.getDisk()::eraseData);
      } else {
        scheduler.addCount("fault.restored-former-member", 1);
        restartWithDamage(broker, broker.getDisk()::restoreBackup);
      }
      waitUntil(
          () -> inspector.isRunningWithoutReplicas(broker) && inspector.hasCurrentRoutes(broker),
          "the drained " + broker + " did not return with current routes and no replicas");
    }
  }

  private static void restartWithDamage(SimulatedBroker broker, Runnable damage) {
    broker.crashProcess(false);
    damage.run();
    broker.startProcess();
  }

  private void waitUntil(BooleanSupplier condition, String problem) {
    scheduler.runUntil(
        condition, SimulatedCluster.PROGRESS_TIMEOUT_MS, () -> problem + ": " + readStatus());
  }

  private ClusterStatus readStatus() {
    return cluster.awaitSuccess(() -> admin.getClusterStatus(true));
  }

  private SimulatedBroker getBroker(ClusterStatus status, int brokerId) {
    return status.brokers().stream()
        .filter(broker -> broker.brokerId() == brokerId)
        .flatMap(
            broker ->
                cluster.listBrokers().stream()
                    .filter(machine -> broker.address().equals(machine + ":1")))
        .findFirst()
        .orElseThrow();
  }
}
