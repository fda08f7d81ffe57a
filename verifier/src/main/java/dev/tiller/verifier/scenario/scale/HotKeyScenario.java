package dev.tiller.verifier.scenario.scale;

import dev.tiller.verifier.cluster.LocalCluster;
import dev.tiller.verifier.measurement.StepResult;
import dev.tiller.verifier.scenario.Scenario;
import dev.tiller.verifier.scenario.ScenarioContext;
import dev.tiller.verifier.scenario.ScenarioReport;
import dev.tiller.verifier.workload.WorkloadBuilder;
import java.io.IOException;

/** Sends every message to one key. */
public final class HotKeyScenario implements Scenario {
  private static final int REQUIRED_COMMITS_PER_SECOND = 10_000;

  @Override
  public String getName() {
    return "hot-key";
  }

  @Override
  public String getDescription() {
    return "One key with instant handlers sustains 10,000 commits/s, in order.";
  }

  @Override
  public void run(ScenarioContext context, ScenarioReport report) throws IOException {
    int requiredRate = context.applyScale(REQUIRED_COMMITS_PER_SECOND);
    WorkloadBuilder workload =
        new WorkloadBuilder("hot_key")
            .removeFirstStage()
            .setLoad(1.2 * requiredRate, 10, 20)
            .setField("queues.count", 1)
            .setField("keys.count", 1);
    try (LocalCluster cluster = context.startCluster(3)) {
      StepResult step = report.expectVerified(context.runLoad(cluster, workload)).lastStep();
      report.expectAtLeast("hot_key.commits_per_s", step.commitsPerS(), requiredRate);
      report.addFigure("hot_key.p99_ms", step.latencyMs().p99());
    }
  }
}
