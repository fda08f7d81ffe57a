package dev.tiller.verifier.scenario.cluster;

import dev.tiller.localcluster.ChildProcess;
import dev.tiller.localcluster.LocalBroker;
import dev.tiller.localcluster.LocalCluster;
import dev.tiller.localcluster.Waiting;
import dev.tiller.verifier.scenario.Scenario;
import dev.tiller.verifier.scenario.ScenarioContext;
import dev.tiller.verifier.scenario.ScenarioReport;
import java.io.IOException;
import java.time.Duration;

/**
 * Replaces the brokers of the previous release one at a time, and finalizes the upgrade. The
 * variable {@value #LIBRARY_VARIABLE} names what {@code testing/build-previous-release} prints.
 */
public final class RollingUpgradeScenario implements Scenario {
  private static final String LIBRARY_VARIABLE = "PREVIOUS_RELEASE_LIB";
  private static final int MAX_STALL_MS = 1000;

  @Override
  public String getName() {
    return "rolling-upgrade";
  }

  @Override
  public String getDescription() {
    return "An upgrade from the previous release causes no client error and no stall over 1 s.";
  }

  @Override
  public void run(ScenarioContext context, ScenarioReport report) throws IOException {
    String libraryDirectory = System.getenv(LIBRARY_VARIABLE);
    if (libraryDirectory == null) {
      throw new IllegalArgumentException(
          "set " + LIBRARY_VARIABLE + " to the output of testing/build-previous-release");
    }
    try (LocalCluster cluster =
            context.startCluster(3, broker -> broker.setClassPath(libraryDirectory + "/*"));
        ClusterOperator operator = new ClusterOperator(cluster)) {
      new BackgroundLoad(context, report, cluster)
          .runProcedure(
              "rolling_upgrade",
              MAX_STALL_MS,
              () -> {
                for (LocalBroker broker : cluster.getBrokers()) {
                  broker.getProcess().terminate().join();
                  broker.setClassPath(ChildProcess.getClassPath()).start();
                  cluster.awaitReady(broker);
                  operator.awaitHealthy();
                }
                operator.awaitStatus(
                    "every broker reports its release",
                    status ->
                        status.brokers().stream().noneMatch(broker -> broker.release().isEmpty()));
                operator.getAdmin().upgradeCluster().join();
                Waiting.sleep(Duration.ofSeconds(3));
              });
    }
  }
}
