package dev.tiller.verifier.scenario.cluster;

import dev.tiller.client.admin.ClusterStatus;
import dev.tiller.localcluster.LocalBroker;
import dev.tiller.localcluster.LocalCluster;
import dev.tiller.localcluster.Waiting;
import dev.tiller.verifier.scenario.Scenario;
import dev.tiller.verifier.scenario.ScenarioContext;
import dev.tiller.verifier.scenario.ScenarioReport;
import java.io.IOException;
import java.time.Duration;
import java.util.List;

/** Adds nine brokers, and then removes six that include the controller's leader. */
public final class GrowAndShrinkScenario implements Scenario {
  private static final double MAX_LOAD_RATIO = 1.25;
  private static final int MAX_STALL_MS = 1000;

  /** Two of each zone. One bootstrap address remains for clients that have been idle throughout. */
  private static final List<Integer> REMOVED_INDEXES = List.of(0, 1, 3, 4, 5, 8);

  @Override
  public String getName() {
    return "grow-and-shrink";
  }

  @Override
  public String getDescription() {
    return "A cluster grows from 3 to 12 brokers and shrinks to 6, and balances itself each time.";
  }

  @Override
  public void run(ScenarioContext context, ScenarioReport report) throws IOException {
    try (LocalCluster cluster = context.startCluster(3, ClusterOperator::assignZone);
        ClusterOperator operator = new ClusterOperator(cluster)) {
      new BackgroundLoad(context, report, cluster)
          .runProcedure(
              "grow_and_shrink",
              MAX_STALL_MS,
              () -> {
                operator.addBrokers(9);
                expectBalance(operator, report, "grow");
                removeBrokers(
                    operator, report, REMOVED_INDEXES.stream().map(cluster::getBroker).toList());
                expectBalance(operator, report, "shrink");
              });
    }
  }

  private static void removeBrokers(
      ClusterOperator operator, ScenarioReport report, List<LocalBroker> brokers) {
    List<Integer> brokerIds = brokers.stream().map(operator::getBrokerId).toList();
    brokerIds.forEach(brokerId -> operator.getAdmin().drainBroker(brokerId).join());
    report.addFigure("shrink.drain_s", operator.awaitNoReplicasOn(brokerIds));
    brokerIds.forEach(brokerId -> operator.getAdmin().removeBroker(brokerId).join());
    Waiting.waitUntil(
        () -> brokers.stream().noneMatch(LocalBroker::isAlive), Duration.ofSeconds(30));
    report.expectAtMost(
        "shrink.removed_brokers_running",
        (double) brokers.stream().filter(LocalBroker::isAlive).count(),
        0);
  }

  private static void expectBalance(ClusterOperator operator, ScenarioReport report, String phase) {
    report.addFigure(phase + ".balancing_s", operator.awaitStablePlacement());
    report.addFigure(phase + ".shards", operator.getStatus().shardCount());
    report.expectAtMost(
        phase + ".max_leader_load_ratio",
        operator.measureLoadRatios(ClusterStatus.Broker::leaderOperationsPerSecond).getMax(),
        MAX_LOAD_RATIO);
    report.expectAtMost(
        phase + ".max_replica_load_ratio",
        operator.measureLoadRatios(ClusterStatus.Broker::replicaOperationsPerSecond).getMax(),
        MAX_LOAD_RATIO);
  }
}
