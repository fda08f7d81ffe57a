package dev.tiller.verifier.scenario.scale;

import dev.tiller.localcluster.LocalCluster;
import dev.tiller.verifier.load.LoadPlan;
import dev.tiller.verifier.load.LoadRun;
import dev.tiller.verifier.measurement.StepResult;
import dev.tiller.verifier.scenario.Scenario;
import dev.tiller.verifier.scenario.ScenarioContext;
import dev.tiller.verifier.scenario.ScenarioReport;
import dev.tiller.verifier.workload.Schedule;
import dev.tiller.verifier.workload.WorkloadBuilder;
import java.io.IOException;
import java.util.List;

/**
 * Offers 1.5 times the peak rate and then 60% of it, for a minute each. The scale multiplies these
 * durations.
 */
public final class OverloadRecoveryScenario implements Scenario {
  private static final double OVERLOAD_FACTOR = 1.5;
  private static final double RECOVERY_FACTOR = 0.6;
  private static final int COMMITS_PER_SEND = 2;
  private static final int STEP_SECONDS = 60;
  private static final int SAMPLE_INTERVAL_SECONDS = 2;

  /** A backlog of fewer seconds of traffic than this counts as drained. */
  private static final double DRAINED_BACKLOG_SECONDS = 0.5;

  @Override
  public String getName() {
    return "overload-recovery";
  }

  @Override
  public String getDescription() {
    return "At 1.5 times the peak rate, commits stay at 90% of the peak. At 60%, the backlog then shrinks steadily.";
  }

  @Override
  public void run(ScenarioContext context, ScenarioReport report) throws IOException {
    try (LocalCluster cluster = context.startLargeHeapCluster(3)) {
      ScenarioContext unscaled =
          new ScenarioContext(1, context.temporaryParent(), context.brokerOverrides());
      double peakCommitRate =
          new PeakSearch(unscaled, report, cluster)
              .findPeak(new WorkloadBuilder("freight"))
              .commitsPerS();
      double peakSendRate = peakCommitRate / COMMITS_PER_SEND;
      List<Double> rates = List.of(OVERLOAD_FACTOR * peakSendRate, RECOVERY_FACTOR * peakSendRate);
      // As for the peak. A declared rate would split the queues for a larger cluster.
      LoadPlan plan =
          LoadPlan.create(new WorkloadBuilder("overload").build())
              .withSchedule(Schedule.create(0, context.applyScale(STEP_SECONDS), rates, List.of()))
              .withoutDeclaredRates();
      try (LoadRun run = LoadRun.connect(plan, cluster.getBootstrap())) {
        run.prepareAndStart();
        checkRecovery(run, plan.schedule().steps().get(1), report);
        List<StepResult> steps = report.expectVerified(run.finishAndVerify()).steps();
        report.expectAtLeast(
            "overload.percent_of_peak", 100 * steps.get(0).commitsPerS() / peakCommitRate, 90);
        report.addFigure("recovery.p99_ms", steps.get(1).latencyMs().p99());
      }
    }
  }

  /**
   * Samples the backlog until it has drained, and counts the intervals in which it did not shrink.
   */
  private static void checkRecovery(LoadRun run, Schedule.Interval step, ScenarioReport report) {
    double drainedCount = DRAINED_BACKLOG_SECONDS * step.sendsPerSecond();
    run.sleepUntilMeasuredTime(step.startUs() / 1e6);
    long backlogCount = run.countUncommittedMessages();
    report.addFigure("recovery.initial_backlog", (double) backlogCount);
    int seconds = 0;
    int growthCount = 0;
    while (backlogCount > drainedCount
        && seconds + SAMPLE_INTERVAL_SECONDS <= step.computeDurationSeconds()) {
      seconds += SAMPLE_INTERVAL_SECONDS;
      run.sleepUntilMeasuredTime(step.startUs() / 1e6 + seconds);
      long previousCount = backlogCount;
      backlogCount = run.countUncommittedMessages();
      growthCount += backlogCount < previousCount ? 0 : 1;
    }
    report.addFigure("recovery.duration_s", seconds);
    report.addFigure("recovery.final_backlog", (double) backlogCount);
    report.expectAtMost("recovery.intervals_with_growth", growthCount, 0);
  }
}
