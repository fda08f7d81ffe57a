package dev.tiller.verifier.scenario.cluster;

import dev.tiller.client.TillerClient;
import dev.tiller.client.admin.AdminClient;
import dev.tiller.client.admin.ClusterStatus;
import dev.tiller.localcluster.LocalBroker;
import dev.tiller.localcluster.LocalCluster;
import dev.tiller.localcluster.Waiting;
import java.time.Duration;
import java.util.Collections;
import java.util.DoubleSummaryStatistics;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/** Observes and administers a local cluster through the public client. Its methods block. */
final class ClusterOperator implements AutoCloseable {
  static final int CONTROLLER_SHARD_ID = 0;

  private static final Duration TIMEOUT = Duration.ofMinutes(3);

  /** Longer than the controller needs to decide its next action on a small shard. */
  private static final Duration STABLE_PERIOD = Duration.ofSeconds(8);

  private static final List<String> CHANGE_COUNTERS =
      List.of(
          "tiller.controller.splits",
          "tiller.controller.moves",
          "tiller.controller.leader.transfers");
  private static final int LOAD_SAMPLE_COUNT = 5;

  private final LocalCluster cluster;
  private final TillerClient client;

  ClusterOperator(LocalCluster cluster) {
    this.cluster = cluster;
    client = TillerClient.connect(cluster.getBootstrap());
  }

  /** Puts consecutive brokers into three zones in turn. */
  static void assignZone(LocalBroker broker) {
    broker.setZone("zone-" + broker.getIndex() % 3);
  }

  AdminClient getAdmin() {
    return client.getAdminClient();
  }

  ClusterStatus getStatus() {
    return getAdmin().getClusterStatus(true).join();
  }

  int getBrokerId(LocalBroker broker) {
    return getAdmin().describeBroker(broker.getAddress()).join().brokerId();
  }

  /** Starts brokers and waits until the controller sees them. */
  List<LocalBroker> addBrokers(int count) {
    List<LocalBroker> added = Stream.generate(cluster::addBroker).limit(count).toList();
    long expectedCount = cluster.getBrokers().stream().filter(LocalBroker::isAlive).count();
    awaitStatus(
        "all brokers are up",
        status ->
            status.brokers().stream().filter(ClusterStatus.Broker::up).count() == expectedCount);
    return added;
  }

  /** Returns the seconds until the status met {@code condition}, or throws after the timeout. */
  double awaitStatus(String description, Predicate<ClusterStatus> condition) {
    long startNs = System.nanoTime();
    if (!Waiting.waitUntil(() -> condition.test(getStatus()), TIMEOUT)) {
      throw new IllegalStateException(
          "timed out after %d s waiting until %s: %s"
              .formatted(
                  TIMEOUT.toSeconds(), description, getAdmin().getClusterStatus(false).join()));
    }
    return (System.nanoTime() - startNs) / 1e9;
  }

  double awaitHealthy() {
    return awaitStatus("all shards are healthy", ClusterOperator::isHealthy);
  }

  /** Returns the seconds until the given brokers had no replica and all shards were healthy. */
  double awaitNoReplicasOn(List<Integer> brokerIds) {
    return awaitStatus(
        "brokers " + brokerIds + " have no replica",
        status ->
            isHealthy(status)
                && status.shards().stream()
                    .allMatch(shard -> Collections.disjoint(shard.replicaIds(), brokerIds)));
  }

  /** Waits until balancing has ended, and returns the seconds until its last action. */
  double awaitStablePlacement() {
    AtomicReference<List<?>> placement = new AtomicReference<>(List.of());
    AtomicLong changedAtNs = new AtomicLong();
    double elapsedSeconds =
        awaitStatus(
            "the placement is stable",
            status -> {
              List<?> current =
                  status.shards().stream()
                      .map(shard -> Map.entry(shard.leaderId(), shard.replicaIds()))
                      .toList();
              if (!current.equals(placement.getAndSet(current))) {
                changedAtNs.set(System.nanoTime());
              }
              return isHealthy(status)
                  && System.nanoTime() - changedAtNs.get() >= STABLE_PERIOD.toNanos();
            });
    return elapsedSeconds - STABLE_PERIOD.toSeconds();
  }

  /** Returns the splits, moves and leadership transfers that controllers have started so far. */
  double countControllerChanges() {
    return cluster.getBrokers().stream()
        .map(broker -> getAdmin().getBrokerMetrics(broker.getAddress()).join().values())
        .flatMapToDouble(
            values -> CHANGE_COUNTERS.stream().mapToDouble(name -> values.getOrDefault(name, 0.0)))
        .sum();
  }

  /** Samples a load of each broker for some seconds, and summarizes it as multiples of the mean. */
  DoubleSummaryStatistics measureLoadRatios(ToLongFunction<ClusterStatus.Broker> load) {
    Map<Integer, Long> sums = new HashMap<>();
    for (int sample = 0; sample < LOAD_SAMPLE_COUNT; sample++) {
      Waiting.sleep(Duration.ofMillis(500));
      getStatus()
          .brokers()
          .forEach(broker -> sums.merge(broker.brokerId(), load.applyAsLong(broker), Long::sum));
    }
    double mean = sums.values().stream().mapToLong(Long::longValue).average().orElseThrow();
    return sums.values().stream().mapToDouble(sum -> sum / mean).summaryStatistics();
  }

  @Override
  public void close() {
    client.close();
  }

  private static boolean isHealthy(ClusterStatus status) {
    return status.shards().stream()
        .allMatch(shard -> shard.health() == ClusterStatus.Health.HEALTHY);
  }
}
