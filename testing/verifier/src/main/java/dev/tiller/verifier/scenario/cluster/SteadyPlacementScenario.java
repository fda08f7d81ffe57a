package dev.tiller.verifier.scenario.cluster;

import dev.tiller.localcluster.LocalCluster;
import dev.tiller.verifier.load.LoadRun;
import dev.tiller.verifier.scenario.Scenario;
import dev.tiller.verifier.scenario.ScenarioContext;
import dev.tiller.verifier.scenario.ScenarioReport;
import dev.tiller.verifier.workload.WorkloadBuilder;
import java.io.IOException;

/** Counts the controller's changes in the second minute of constant, skewed traffic. */
public final class SteadyPlacementScenario implements Scenario {
  private static final int BROKER_COUNT = 12;
  private static final int SENDS_PER_SECOND = 15_000;
  private static final int MAX_CHANGE_COUNT = 9;

  @Override
  public String getName() {
    return "steady-placement";
  }

  @Override
  public String getDescription() {
    return "Under steady traffic, the controller makes under 10 changes a minute after the first.";
  }

  @Override
  public void run(ScenarioContext context, ScenarioReport report) throws IOException {
    WorkloadBuilder workload =
        new WorkloadBuilder("steady")
            .setLoad(context.applyScale(SENDS_PER_SECOND), 60, 60)
            .setField("queues.count", 1000)
            .setField("keys.zipf", 0.4);
    try (LocalCluster cluster = context.startOneCoreCluster(BROKER_COUNT);
        ClusterOperator operator = new ClusterOperator(cluster);
        LoadRun run = context.connectLoad(cluster, workload)) {
      run.prepareAndStart();
      run.sleepUntilMeasuredTime(0);
      double initialCount = operator.countControllerChanges();
      report.addFigure("steady.first_minute_changes", initialCount);
      run.sleepUntilMeasuredTime(60);
      report.expectAtMost(
          "steady.second_minute_changes",
          operator.countControllerChanges() - initialCount,
          MAX_CHANGE_COUNT);
      report.addFigure(
          "steady.p99_ms",
          report.expectVerified(run.finishAndVerify()).lastStep().latencyMs().p99());
    }
  }
}
