package dev.tiller.verifier.scenario.scale;

import dev.tiller.localcluster.LocalCluster;
import dev.tiller.verifier.load.LoadPlan;
import dev.tiller.verifier.load.LoadResult;
import dev.tiller.verifier.load.LoadRun;
import dev.tiller.verifier.measurement.Event;
import dev.tiller.verifier.measurement.StepResult;
import dev.tiller.verifier.scenario.ScenarioContext;
import dev.tiller.verifier.scenario.ScenarioReport;
import dev.tiller.verifier.workload.Schedule;
import dev.tiller.verifier.workload.Schedule.Interval;
import dev.tiller.verifier.workload.WorkloadBuilder;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Raises the send rate in steps until the commits no longer follow it. The peak is the step with
 * the most commits, at any latency. Each send must yield one commit per stage.
 */
public record PeakSearch(ScenarioContext context, ScenarioReport report, LocalCluster cluster) {
  private static final int FIRST_SENDS_PER_SECOND = 20_000;
  private static final double RATE_FACTOR = 1.2;
  private static final int MAX_STEP_COUNT = 40;
  private static final int WARMUP_SECONDS = 12;
  private static final int STEP_SECONDS = 5;
  private static final double MIN_COMMITTED_FRACTION = 0.9;

  public StepResult findPeak(WorkloadBuilder workload) {
    return findPeak(workload, run -> {});
  }

  /** Runs {@code preparation} after the queues are created and before the load starts. */
  StepResult findPeak(WorkloadBuilder workload, Consumer<LoadRun> preparation) {
    List<Double> rates =
        Stream.iterate(
                (double) context.applyScale(FIRST_SENDS_PER_SECOND),
                rate -> Math.ceil(rate * RATE_FACTOR))
            .limit(MAX_STEP_COUNT)
            .toList();
    LoadPlan plan =
        LoadPlan.create(workload.build())
            .withSchedule(Schedule.create(WARMUP_SECONDS, STEP_SECONDS, rates, List.of()));
    try (LoadRun run = LoadRun.connect(plan.withoutDeclaredRates(), cluster.getBootstrap())) {
      run.createQueues();
      preparation.accept(run);
      run.start(Instant.now());
      for (Interval step : plan.schedule().steps()) {
        double offeredCount =
            step.sendsPerSecond() * STEP_SECONDS * plan.workload().stages().size();
        if (countCommits(run, step) < MIN_COMMITTED_FRACTION * offeredCount) {
          break;
        }
      }
      run.stopSending();
      LoadResult result = report.expectVerified(run.finishAndVerify());
      StepResult peak =
          result.steps().stream().max(Comparator.comparing(StepResult::commitsPerS)).orElseThrow();
      report.addFigure(result.workload() + ".peak_commits_per_s", peak.commitsPerS());
      return peak;
    }
  }

  private static long countCommits(LoadRun run, Interval step) {
    run.sleepUntilMeasuredTime(step.startUs() / 1e6 - WARMUP_SECONDS);
    long initialCount = run.countEvents(Event.COMMIT);
    run.sleepUntilMeasuredTime(step.endUs() / 1e6 - WARMUP_SECONDS);
    return run.countEvents(Event.COMMIT) - initialCount;
  }
}
