package dev.tiller.verifier.scenario.scale;

import dev.tiller.localcluster.LocalCluster;
import dev.tiller.verifier.load.LoadRun;
import dev.tiller.verifier.measurement.Event;
import dev.tiller.verifier.measurement.StepResult;
import dev.tiller.verifier.scenario.Scenario;
import dev.tiller.verifier.scenario.ScenarioContext;
import dev.tiller.verifier.scenario.ScenarioReport;
import dev.tiller.verifier.workload.Workload;
import dev.tiller.verifier.workload.WorkloadBuilder;
import java.io.IOException;
import java.time.Duration;

/**
 * Starts workers late and gives them just enough handlers for the send rate, so that the backlog
 * stays constant. That lasts longer than the allowed wait, and then fast workers drain the rest.
 */
public final class ConstantBacklogScenario implements Scenario {
  private static final int SENDS_PER_SECOND = 3000;
  private static final int WORKER_COUNT = 4;
  private static final int KEY_COUNT = 2_000_000_000;
  private static final int EXTRA_SECONDS = 10;

  /** Slightly under a second, so that a handler takes one message per second with its overhead. */
  private static final int HANDLER_MS = 995;

  private final int backlogSeconds;

  public ConstantBacklogScenario(int backlogSeconds) {
    this.backlogSeconds = backlogSeconds;
  }

  @Override
  public String getName() {
    return "constant-backlog-" + backlogSeconds;
  }

  @Override
  public String getDescription() {
    return "With a constant backlog of %d s on distinct keys, no message waits twice as long."
        .formatted(backlogSeconds);
  }

  @Override
  public void run(ScenarioContext context, ScenarioReport report) throws IOException {
    int concurrency = context.applyScale(SENDS_PER_SECOND / WORKER_COUNT);
    double rate = (double) concurrency * WORKER_COUNT;
    int seconds = 3 * backlogSeconds + EXTRA_SECONDS;
    WorkloadBuilder workload =
        new WorkloadBuilder("backlog")
            .removeFirstStage()
            .setLoad(rate, 0, seconds)
            .setField("queues.count", 1)
            .setField("keys.count", KEY_COUNT)
            .setField("keys.zipf", 0)
            .setStageField("workers", WORKER_COUNT);
    try (LocalCluster cluster = context.startCluster(3);
        LoadRun run = context.connectLoad(cluster, workload)) {
      Workload.Stage slowStage =
          workload
              .setStageField("concurrency", concurrency)
              .setHandlerTime(HANDLER_MS, HANDLER_MS)
              .build()
              .stages()
              .get(0);
      run.prepareAndStart();
      run.closeWorkers(Duration.ofSeconds(5)).join();
      run.sleepUntilMeasuredTime(backlogSeconds - HANDLER_MS / 1e3);
      run.startWorkers(0, slowStage);
      run.sleepUntilMeasuredTime(seconds);
      report.addFigure(
          "backlog.final_backlog_s",
          (run.countEvents(Event.SAVED_SEND) - run.countEvents(Event.COMMIT)) / rate);
      run.startWorkers();
      StepResult.Latency latency =
          report.expectVerified(run.finishAndVerify()).lastStep().latencyMs();
      report.addFigure("backlog.p50_wait_s", latency.p50() / 1000);
      report.expectAtMost("backlog.max_wait_s", latency.max() / 1000, 2.0 * backlogSeconds);
    }
  }
}
