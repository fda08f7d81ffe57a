package dev.tiller.verifier.scenario.cluster;

import dev.tiller.client.admin.ClusterStatus;
import dev.tiller.localcluster.ChildProcess;
import dev.tiller.localcluster.LocalBroker;
import dev.tiller.localcluster.LocalCluster;
import dev.tiller.localcluster.Waiting;
import dev.tiller.verifier.fault.FaultInjector;
import dev.tiller.verifier.measurement.MetricNames;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Selects the targets of {@link FleetFaultsScenario} and injects its faults. Its methods block. */
record FleetFaults(LocalCluster cluster, ClusterOperator operator, List<FaultInjector> injectors) {
  private static final Logger LOGGER = LoggerFactory.getLogger(FleetFaults.class);
  private static final Duration START_TIMEOUT = Duration.ofMinutes(1);

  double countLeases(LocalBroker broker) {
    return operator
        .getAdmin()
        .getBrokerMetrics(broker.getAddress())
        .join()
        .values()
        .getOrDefault(MetricNames.ACTIVE_LEASES, 0.0);
  }

  LocalBroker findBrokerWithMostLeases() {
    return cluster.getBrokers().stream()
        .max(Comparator.comparingDouble(this::countLeases))
        .orElseThrow();
  }

  /** Returns the busiest leader among the brokers that share no shard with {@code broker}. */
  LocalBroker findIndependentBroker(LocalBroker broker) {
    int brokerId = operator.getBrokerId(broker);
    ClusterStatus status = operator.getStatus();
    Set<Integer> peerIds =
        status.shards().stream()
            .map(ClusterStatus.Shard::replicaIds)
            .filter(replicaIds -> replicaIds.contains(brokerId))
            .flatMap(List::stream)
            .collect(Collectors.toSet());
    return cluster.getBrokerByAddress(
        status.brokers().stream()
            .filter(candidate -> !peerIds.contains(candidate.brokerId()))
            .max(Comparator.comparingLong(ClusterStatus.Broker::leaderOperationsPerSecond))
            .orElseThrow()
            .address());
  }

  List<LocalBroker> listReplicasOfBusiestShard() {
    ClusterStatus status = operator.getStatus();
    List<Integer> replicaIds =
        status.shards().stream()
            .max(Comparator.comparingLong(ClusterStatus.Shard::operationsPerSecond))
            .orElseThrow()
            .replicaIds();
    return status.brokers().stream()
        .filter(broker -> replicaIds.contains(broker.brokerId()))
        .map(broker -> cluster.getBrokerByAddress(broker.address()))
        .toList();
  }

  /** Kills {@code brokers} together and discards all their unsynced writes. */
  void cutPower(List<LocalBroker> brokers) {
    brokers.parallelStream().forEach(this::killBroker);
    for (LocalBroker broker : brokers) {
      long discardedBytes = getInjector(broker).discardUnsyncedWrites(new Random(0), 1);
      LOGGER.info("Discarded {} unsynced bytes of {}", discardedBytes, broker);
    }
  }

  void killBroker(LocalBroker broker) {
    LOGGER.info("Killing {}", broker);
    broker.getProcess().kill();
  }

  /** Waits until {@code broker} answers a request, whatever the state of its replicas. */
  void awaitListener(LocalBroker broker) {
    Waiting.requireWithin(
        "a response from " + broker,
        START_TIMEOUT,
        () ->
            operator
                .getAdmin()
                .describeBroker(broker.getAddress())
                .handle((description, failure) -> failure == null)
                .join());
  }

  static void pauseProcess(ChildProcess process, Duration duration) {
    process.pause();
    Waiting.sleep(duration);
    process.resume();
  }

  /** Separates {@code brokers} from all other brokers and from clients for {@code duration}. */
  void partitionNetwork(List<LocalBroker> brokers, Duration duration) {
    LOGGER.info("Isolating {}", brokers);
    for (LocalBroker broker : brokers) {
      FaultInjector injector = getInjector(broker);
      injector.dropTraffic(FaultInjector.CLIENT_PORT, true, true);
      cluster.getBrokers().stream()
          .filter(peer -> !brokers.contains(peer))
          .forEach(peer -> injector.dropTraffic(peer.getPort(), true, true));
    }
    Waiting.sleep(duration);
    brokers.forEach(broker -> getInjector(broker).restoreTraffic());
  }

  private FaultInjector getInjector(LocalBroker broker) {
    return injectors.get(broker.getIndex());
  }
}
