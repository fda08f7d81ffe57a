package dev.tiller.simulator.fault;

import dev.tiller.client.admin.AdminClient;
import dev.tiller.client.admin.ClusterStatus;
import dev.tiller.simulator.cluster.SimulatedCluster;
import dev.tiller.simulator.runtime.Scheduler;
import dev.tiller.simulator.workload.Workload;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Reshapes the cluster through the administrative API. The controller may refuse any request. */
final class ClusterOperator {
  static final int MAX_BROKER_COUNT = 6;
  private static final int MAX_SHARD_COUNT = 16;

  private final SimulatedCluster cluster;
  private final Scheduler scheduler;
  private final Workload workload;
  private final AdminClient admin;
  private final List<CompletableFuture<Void>> requests = new ArrayList<>();

  ClusterOperator(SimulatedCluster cluster, Workload workload) {
    this.cluster = cluster;
    this.scheduler = cluster.getScheduler();
    this.workload = workload;
    this.admin = cluster.getAdmin();
  }

  void addBroker() {
    if (cluster.getReplicaCount() > 1 && cluster.listBrokers().size() < MAX_BROKER_COUNT) {
      cluster.addBroker();
    }
  }

  void splitShard() {
    requestChange(
        "split",
        status -> {
          List<ClusterStatus.Shard> busyShards =
              status.shards().stream()
                  .filter(shard -> shard.shardId() != 0 && shard.operationsPerSecond() > 0)
                  .toList();
          return status.shardCount() >= MAX_SHARD_COUNT
              ? CompletableFuture.completedFuture(null)
              : admin.splitShardIntoParts(
                  scheduler
                      .drawElement(busyShards.isEmpty() ? status.shards() : busyShards)
                      .shardId(),
                  scheduler.drawValue(2, 2, 3, 4, 8));
        });
  }

  void moveReplica() {
    requestChange(
        "move",
        status -> {
          ClusterStatus.Shard shard = scheduler.drawElement(status.shards());
          List<ClusterStatus.Broker> targets =
              status.brokers().stream()
                  .filter(broker -> !shard.replicaIds().contains(broker.brokerId()))
                  .toList();
          int targetId =
              scheduler.drawElement(targets.isEmpty() ? status.brokers() : targets).brokerId();
          return admin.moveReplica(
              shard.shardId(), scheduler.drawElement(shard.replicaIds()), targetId);
        });
  }

  void transferLeadership() {
    requestChange(
        "transfer-leader",
        status -> {
          ClusterStatus.Shard shard = scheduler.drawElement(status.shards());
          return admin.transferLeader(shard.shardId(), scheduler.drawElement(shard.replicaIds()));
        });
  }

  /** Removes a broker that is draining, or else starts to drain one. */
  void drainOrRemoveBroker() {
    requestChange(
        "drain-or-remove",
        status ->
            status.brokers().stream()
                .filter(ClusterStatus.Broker::draining)
                .findFirst()
                .map(broker -> admin.removeBroker(broker.brokerId()))
                .orElseGet(
                    () -> admin.drainBroker(scheduler.drawElement(status.brokers()).brokerId())));
  }

  /** Runs until each earlier request has succeeded or failed. */
  void awaitRequests() {
    scheduler.runUntil(
        () -> requests.stream().allMatch(CompletableFuture::isDone),
        SimulatedCluster.PROGRESS_TIMEOUT_MS,
        () -> "an operator's request never completed");
  }

  private void requestChange(String name, Function<ClusterStatus, CompletableFuture<Void>> change) {
    CompletableFuture<Void> request = admin.getClusterStatus(true).thenCompose(change);
    requests.add(request);
    workload.countOutcome(name, request);
  }
}
