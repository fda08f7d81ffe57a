package dev.tiller.verifier.scenario.cluster;

import dev.tiller.localcluster.LocalCluster;
import dev.tiller.localcluster.PeriodicPause;
import dev.tiller.verifier.load.LoadPlan;
import dev.tiller.verifier.load.LoadResult;
import dev.tiller.verifier.load.LoadRun;
import dev.tiller.verifier.scenario.Scenario;
import dev.tiller.verifier.scenario.ScenarioContext;
import dev.tiller.verifier.scenario.ScenarioReport;
import dev.tiller.verifier.workload.Schedule;
import dev.tiller.verifier.workload.WorkloadBuilder;
import java.io.IOException;
import java.util.Collections;
import java.util.List;

/** Compares the p99 before one broker is paused periodically with that from 10 s afterwards. */
public final class PausedBrokerScenario implements Scenario {
  private static final int BROKER_COUNT = 9;
  private static final int SENDS_PER_SECOND = 12_000;
  private static final int RAMP_SECONDS = 30;
  private static final int STEP_SECONDS = 10;
  private static final int REACTION_SECONDS = 10;

  private final int pauseMs;
  private final int periodMs;

  public PausedBrokerScenario(int pauseMs, int periodMs) {
    this.pauseMs = pauseMs;
    this.periodMs = periodMs;
  }

  @Override
  public String getName() {
    return "paused-broker-" + pauseMs;
  }

  @Override
  public String getDescription() {
    return "With one broker of nine paused for %d ms of every %d, p99 at most doubles after 10 s."
        .formatted(pauseMs, periodMs);
  }

  @Override
  public void run(ScenarioContext context, ScenarioReport report) throws IOException {
    // The steps are the baseline, the controller's reaction and the result.
    Schedule schedule =
        Schedule.create(
                RAMP_SECONDS,
                STEP_SECONDS,
                Collections.nCopies(3, (double) context.applyScale(SENDS_PER_SECOND)),
                List.of())
            .withWarmupRamp();
    double lastStepSeconds =
        (schedule.steps().get(2).startUs() - schedule.steps().get(0).startUs()) / 1e6;
    LoadPlan plan =
        LoadPlan.create(new WorkloadBuilder("paused").setField("keys.zipf", 0.4).build())
            .withSchedule(schedule);
    try (LocalCluster cluster = context.startCluster(BROKER_COUNT);
        LoadRun run = LoadRun.connect(plan, cluster.getBootstrap())) {
      run.prepareAndStart();
      run.sleepUntilMeasuredTime(lastStepSeconds - REACTION_SECONDS);
      try (PeriodicPause unused =
          new PeriodicPause(
              cluster.getBrokerByAddress(run.findBusiestBroker()), pauseMs, periodMs)) {
        LoadResult result = report.expectVerified(run.finishAndVerify());
        double baselineMs = result.steps().get(0).latencyMs().p99();
        report.addFigure("baseline.p99_ms", baselineMs);
        report.addFigure("reaction.p99_ms", result.steps().get(1).latencyMs().p99());
        report.expectP99AtMost(result, 2 * baselineMs);
      }
    }
  }
}
