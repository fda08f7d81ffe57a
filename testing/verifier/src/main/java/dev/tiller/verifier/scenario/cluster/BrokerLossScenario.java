package dev.tiller.verifier.scenario.cluster;

import dev.tiller.localcluster.Directories;
import dev.tiller.localcluster.LocalBroker;
import dev.tiller.localcluster.LocalCluster;
import dev.tiller.verifier.scenario.Scenario;
import dev.tiller.verifier.scenario.ScenarioContext;
import dev.tiller.verifier.scenario.ScenarioReport;
import java.io.IOException;
import java.util.List;

/** Empties one broker's disk, and then destroys another broker for good. */
public final class BrokerLossScenario implements Scenario {
  private static final int MAX_STALL_MS = 1000;

  @Override
  public String getName() {
    return "broker-loss";
  }

  @Override
  public String getDescription() {
    return "The shards of an emptied broker and of a destroyed one return to three replicas unaided.";
  }

  @Override
  public void run(ScenarioContext context, ScenarioReport report) throws IOException {
    try (LocalCluster cluster = context.startCluster(5);
        ClusterOperator operator = new ClusterOperator(cluster)) {
      new BackgroundLoad(context, report, cluster)
          .runProcedure(
              "broker_loss",
              MAX_STALL_MS,
              () -> {
                LocalBroker emptied = cluster.getBroker(1);
                emptied.getProcess().kill();
                Directories.deleteRecursively(emptied.getDataDirectory());
                long startNs = System.nanoTime();
                emptied.start();
                cluster.awaitReady(emptied);
                operator.awaitHealthy();
                report.addFigure(
                    "broker_loss.emptied_repair_s", (System.nanoTime() - startNs) / 1e9);

                int destroyedId = operator.getBrokerId(cluster.getBroker(0));
                cluster.getBroker(0).getProcess().kill();
                report.addFigure(
                    "broker_loss.destroyed_repair_s",
                    operator.awaitNoReplicasOn(List.of(destroyedId)));
              });
    }
  }
}
