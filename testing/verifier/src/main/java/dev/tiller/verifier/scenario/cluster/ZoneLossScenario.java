package dev.tiller.verifier.scenario.cluster;

import dev.tiller.localcluster.ChildProcess;
import dev.tiller.localcluster.LocalCluster;
import dev.tiller.localcluster.Waiting;
import dev.tiller.verifier.scenario.Scenario;
import dev.tiller.verifier.scenario.ScenarioContext;
import dev.tiller.verifier.scenario.ScenarioReport;
import java.io.IOException;
import java.time.Duration;
import java.util.List;

/** Pauses one zone, which peers notice only by timeout, and later kills another. */
public final class ZoneLossScenario implements Scenario {
  private static final int MAX_STALL_MS = 2500;
  private static final Duration OUTAGE = Duration.ofSeconds(10);

  @Override
  public String getName() {
    return "zone-loss";
  }

  @Override
  public String getDescription() {
    return "Losing one of three zones, silently or by a crash, stalls no queue for over 2.5 s.";
  }

  @Override
  public void run(ScenarioContext context, ScenarioReport report) throws IOException {
    try (LocalCluster cluster = context.startCluster(6, ClusterOperator::assignZone);
        ClusterOperator operator = new ClusterOperator(cluster)) {
      new BackgroundLoad(context, report, cluster)
          .runProcedure(
              "zone_loss",
              MAX_STALL_MS,
              () -> {
                listProcesses(cluster, 0).forEach(ChildProcess::pause);
                Waiting.sleep(OUTAGE);
                listProcesses(cluster, 0).forEach(ChildProcess::resume);
                report.addFigure("zone_loss.catch_up_s", operator.awaitHealthy());
                listProcesses(cluster, 1).forEach(ChildProcess::kill);
                Waiting.sleep(OUTAGE);
              });
    }
  }

  private static List<ChildProcess> listProcesses(LocalCluster cluster, int zoneIndex) {
    return List.of(
        cluster.getBroker(zoneIndex).getProcess(), cluster.getBroker(zoneIndex + 3).getProcess());
  }
}
