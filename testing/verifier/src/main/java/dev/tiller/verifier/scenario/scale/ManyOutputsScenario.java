package dev.tiller.verifier.scenario.scale;

import dev.tiller.localcluster.LocalCluster;
import dev.tiller.localcluster.Waiting;
import dev.tiller.verifier.load.LoadPlan;
import dev.tiller.verifier.load.LoadResult;
import dev.tiller.verifier.load.LoadRun;
import dev.tiller.verifier.measurement.Event;
import dev.tiller.verifier.scenario.Scenario;
import dev.tiller.verifier.scenario.ScenarioContext;
import dev.tiller.verifier.scenario.ScenarioReport;
import dev.tiller.verifier.workload.WorkloadBuilder;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;

/**
 * Drains a backlog whose commits have many small outputs, beside quiet queues. An output consists
 * of the 28-byte header that the verification needs.
 */
public final class ManyOutputsScenario implements Scenario {
  private static final int INPUT_COUNT = 10_000;
  private static final int OUTPUT_COUNT = 300;
  private static final int WORKER_COUNT = 8;

  @Override
  public String getName() {
    return "many-outputs";
  }

  @Override
  public String getDescription() {
    return "Eight workers commit 300 small outputs each without errors, and quiet queues stay fast.";
  }

  @Override
  public void run(ScenarioContext context, ScenarioReport report) throws IOException {
    int inputCount = context.applyScale(INPUT_COUNT);
    WorkloadBuilder workload =
        new WorkloadBuilder("many_outputs")
            .setLoad(0, 0, 1)
            .setField("backlog_messages", inputCount)
            .setField("queues.count", 1)
            .setField("keys.count", 100_000)
            .setField("keys.zipf", 0)
            .setPayloadBytes(10)
            .setStageField("workers", WORKER_COUNT)
            .setOutputCount(OUTPUT_COUNT);
    try (LocalCluster cluster = context.startCluster(3);
        LoadRun run =
            LoadRun.connectWithDefaultTimeouts(
                LoadPlan.create(workload.build()), cluster.getBootstrap())) {
      context.warmUp(cluster, report);
      run.createQueues();
      run.sendBacklog();
      try (QuietQueues quiet = new QuietQueues(context, cluster, "quiet_queues")) {
        run.start(Instant.now());
        // A commit with an unknown outcome is never counted as a commit.
        Waiting.waitUntil(
            () ->
                run.countEvents(Event.COMMIT) + run.countEvents(Event.UNKNOWN_OUTCOME)
                    >= inputCount * (1L + OUTPUT_COUNT),
            Duration.ofMinutes(2));
        quiet.finishAndCheck(report);
      }
      LoadResult result = report.expectVerified(run.finishAndVerify());
      report.expectNoClientErrors(result);
      report.addFigure("many_outputs.unknown_outcomes", (double) result.unknownOutcomes());
      report.addFigure("many_outputs.commits_per_s", result.commits() / result.backlogDrainS());
    }
  }
}
