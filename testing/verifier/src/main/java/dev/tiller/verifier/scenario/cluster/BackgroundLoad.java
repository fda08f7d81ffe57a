package dev.tiller.verifier.scenario.cluster;

import dev.tiller.localcluster.LocalCluster;
import dev.tiller.verifier.load.LoadPlan;
import dev.tiller.verifier.load.LoadResult;
import dev.tiller.verifier.load.LoadRun;
import dev.tiller.verifier.scenario.ScenarioContext;
import dev.tiller.verifier.scenario.ScenarioReport;
import dev.tiller.verifier.workload.WorkloadBuilder;

/** Runs a verified load for as long as a procedure on the cluster takes. */
record BackgroundLoad(ScenarioContext context, ScenarioReport report, LocalCluster cluster) {
  private static final int SENDS_PER_SECOND = 10_000;
  private static final int WARMUP_SECONDS = 15;
  private static final int MAX_DURATION_SECONDS = 1800;

  /** Returns freight.json with a duration that no procedure reaches. */
  WorkloadBuilder createWorkload(String name) {
    return new WorkloadBuilder(name)
        .setLoad(context.applyScale(SENDS_PER_SECOND), WARMUP_SECONDS, MAX_DURATION_SECONDS);
  }

  void runProcedure(String name, double maxStallMs, Runnable procedure) {
    runProcedure(createWorkload(name), maxStallMs, procedure);
  }

  /**
   * Runs {@code procedure} after the warm-up, on queues that were not split in advance. It expects
   * every effect verified, no client error and no stall above {@code maxStallMs}.
   */
  void runProcedure(WorkloadBuilder workload, double maxStallMs, Runnable procedure) {
    LoadPlan plan = LoadPlan.create(workload.build()).withoutDeclaredRates();
    try (LoadRun run = LoadRun.connect(plan, cluster.getBootstrap())) {
      run.prepareAndStart();
      run.sleepUntilMeasuredTime(0);
      procedure.run();
      run.stopSending();
      LoadResult result = report.expectVerified(run.finishAndVerify());
      String name = result.workload();
      report.expectNoClientErrors(result);
      report.expectAtMost(name + ".max_stall_ms", result.lastStep().maxStallMs(), maxStallMs);
      report.addFigure(name + ".p99_ms", result.lastStep().latencyMs().p99());
      report.addFigure(name + ".max_latency_ms", result.lastStep().latencyMs().max());
    }
  }
}
