package dev.tiller.verifier.scenario.cluster;

import dev.tiller.localcluster.LocalBroker;
import dev.tiller.localcluster.LocalCluster;
import dev.tiller.localcluster.Waiting;
import dev.tiller.verifier.scenario.Scenario;
import dev.tiller.verifier.scenario.ScenarioContext;
import dev.tiller.verifier.scenario.ScenarioReport;
import java.io.IOException;
import java.time.Duration;
import java.util.List;

/**
 * Moves the controller to three brokers of its own and kills them. It then kills and restarts two
 * of the remaining brokers in turn, so that shards elect leaders without a controller.
 */
public final class ControllerOutageScenario implements Scenario {
  private static final int MAX_STALL_MS = 1000;

  /** Longer than the stall limit, so a shard that waits for the restart fails the scenario. */
  private static final Duration BROKER_OUTAGE = Duration.ofSeconds(4);

  @Override
  public String getName() {
    return "controller-outage";
  }

  @Override
  public String getDescription() {
    return "Sends, commits, elections and restarts continue while the controller is destroyed.";
  }

  @Override
  public void run(ScenarioContext context, ScenarioReport report) throws IOException {
    try (LocalCluster cluster = context.startCluster(3)) {
      List<LocalBroker> controllerBrokers = moveControllerToNewBrokers(cluster);
      new BackgroundLoad(context, report, cluster)
          .runProcedure(
              "controller_outage",
              MAX_STALL_MS,
              () -> {
                controllerBrokers.forEach(broker -> broker.getProcess().kill());
                for (LocalBroker broker : cluster.getBrokers().subList(0, 2)) {
                  broker.getProcess().kill();
                  Waiting.sleep(BROKER_OUTAGE);
                  broker.start();
                  cluster.awaitReady(broker);
                }
              });
    }
  }

  private static List<LocalBroker> moveControllerToNewBrokers(LocalCluster cluster) {
    try (ClusterOperator operator = new ClusterOperator(cluster)) {
      operator.getAdmin().setBalancingEnabled(false).join();
      operator.getAdmin().setControllerReplicaCount(3).join();
      List<LocalBroker> targets = operator.addBrokers(3);
      for (int index = 0; index < targets.size(); index++) {
        operator
            .getAdmin()
            .moveReplica(
                ClusterOperator.CONTROLLER_SHARD_ID,
                operator.getBrokerId(cluster.getBroker(index)),
                operator.getBrokerId(targets.get(index)))
            .join();
        operator.awaitHealthy();
      }
      return targets;
    }
  }
}
