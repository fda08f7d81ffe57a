package dev.tiller.verifier.chaos;

import dev.tiller.client.admin.AdminClient;
import dev.tiller.client.admin.BrokerMetrics;
import dev.tiller.client.admin.ClusterStatus;
import dev.tiller.client.admin.ClusterStatus.Health;
import dev.tiller.localcluster.Waiting;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Restarts brokers and checks that the cluster recovers unaided once faults have ended. */
record ClusterRecovery(List<ChaosBroker> brokers, AdminClient admin, FaultLog log) {
  private static final Duration TIMEOUT = Duration.ofMinutes(3);

  /** Waits until every replica is verified and caught up, or throws after a timeout. */
  void awaitRecovery() {
    boolean recovered =
        Waiting.waitUntil(
            () -> {
              brokers.forEach(ChaosBroker::restartIfExited);
              return listProblems().isEmpty();
            },
            TIMEOUT);
    if (!recovered) {
      throw new IllegalStateException(
          "the cluster has not recovered %d s after the last fault: %s"
              .formatted(TIMEOUT.toSeconds(), listProblems()));
    }
    for (ChaosBroker broker : brokers) {
      if (broker.getLocalBroker().isAlive() && broker.deleteQuarantine()) {
        log.logEvent(broker + " found its corruption and was rebuilt");
      }
    }
    log.logEvent("all replicas are verified");
  }

  private List<String> listProblems() {
    List<CompletableFuture<List<String>>> probes = new ArrayList<>();
    for (ChaosBroker broker : brokers) {
      probes.add(
          admin
              .getBrokerMetrics(broker.getLocalBroker().getAddress())
              .thenApply(
                  metrics ->
                      isRecovered(metrics) ? List.<String>of() : List.of(broker + " is not ready"))
              .exceptionally(failure -> List.of(broker + ": " + failure.getMessage())));
    }
    probes.add(
        admin
            .getClusterStatus(false)
            .thenApply(ClusterRecovery::listShardProblems)
            .exceptionally(failure -> List.of("controller: " + failure.getMessage())));
    return probes.stream().flatMap(probe -> probe.join().stream()).toList();
  }

  private static List<String> listShardProblems(ClusterStatus status) {
    return status.shards().stream()
        .filter(shard -> shard.health() != Health.HEALTHY && shard.health() != Health.MOVING)
        .map(
            shard ->
                "shard %d is %s: %s".formatted(shard.shardId(), shard.health(), shard.reason()))
        .toList();
  }

  /** Until a scrub has finished, a replica may have damage that its broker does not know of. */
  private static boolean isRecovered(BrokerMetrics metrics) {
    return metrics.ready()
        && metrics.values().getOrDefault("tiller.replication.scrub.passes", 0.0) > 0
        && metrics.values().getOrDefault("tiller.replication.stores.damaged", 0.0) == 0;
  }
}
