package dev.tiller.verifier.scenario.cluster;

import dev.tiller.localcluster.LocalBroker;
import dev.tiller.localcluster.LocalCluster;
import dev.tiller.verifier.scenario.Scenario;
import dev.tiller.verifier.scenario.ScenarioContext;
import dev.tiller.verifier.scenario.ScenarioReport;
import java.io.IOException;

/** Stops each broker with SIGTERM as soon as the previous one reports that it is ready again. */
public final class RollingRestartScenario implements Scenario {
  private static final int MAX_STALL_MS = 250;

  @Override
  public String getName() {
    return "rolling-restart";
  }

  @Override
  public String getDescription() {
    return "Restarting every broker in turn causes no client error and no stall over 250 ms.";
  }

  @Override
  public void run(ScenarioContext context, ScenarioReport report) throws IOException {
    try (LocalCluster cluster = context.startCluster(3);
        ClusterOperator operator = new ClusterOperator(cluster)) {
      new BackgroundLoad(context, report, cluster)
          .runProcedure(
              "rolling_restart",
              MAX_STALL_MS,
              () -> {
                for (LocalBroker broker : cluster.getBrokers()) {
                  long startNs = System.nanoTime();
                  broker.getProcess().terminate().join();
                  broker.start();
                  cluster.awaitReady(broker);
                  report.addFigure(
                      "rolling_restart.broker_%d_s".formatted(broker.getIndex()),
                      (System.nanoTime() - startNs) / 1e9);
                }
                report.addFigure("rolling_restart.balancing_s", operator.awaitStablePlacement());
              });
    }
  }
}
