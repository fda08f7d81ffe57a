package dev.tiller.verifier.scenario.scale;

import dev.tiller.localcluster.LocalCluster;
import dev.tiller.verifier.load.LoadResult;
import dev.tiller.verifier.load.LoadRun;
import dev.tiller.verifier.measurement.StepResult;
import dev.tiller.verifier.scenario.Scenario;
import dev.tiller.verifier.scenario.ScenarioContext;
import dev.tiller.verifier.scenario.ScenarioReport;
import dev.tiller.verifier.workload.WorkloadBuilder;
import java.io.IOException;

/**
 * Drains a backlog whose workers fill the brokers' write buffers, and measures the longest stall of
 * a queue.
 */
public final class BacklogStallScenario implements Scenario {
  private static final int LEASE_COUNT = 450_000;
  private static final int MAX_SECONDS = 3600;

  private final Load load;

  /** What the workers burden the brokers with. */
  public enum Load {
    LEASES,
    OUTPUTS
  }

  public BacklogStallScenario(Load load) {
    this.load = load;
  }

  @Override
  public String getName() {
    return load == Load.LEASES ? "backlog-leases" : "backlog-outputs";
  }

  @Override
  public String getDescription() {
    return load == Load.LEASES
        ? "Slow handlers hold 450,000 leases from a backlog, and no queue stalls for over 2 s."
        : "25,000 waiting messages commit 200 outputs each, without a stall of over 1 s or an expired lease.";
  }

  @Override
  public void run(ScenarioContext context, ScenarioReport report) throws IOException {
    WorkloadBuilder workload =
        (load == Load.LEASES ? createLeaseWorkload(context) : createOutputWorkload(context))
            .setLoad(0, 0, MAX_SECONDS);
    try (LocalCluster cluster = context.startLargeHeapCluster(load == Load.LEASES ? 5 : 3);
        LoadRun run = context.connectLoad(cluster, workload)) {
      context.warmUp(cluster, report);
      run.prepareAndStart();
      long commitsPerSend = 1L + workload.build().stages().get(0).outputs();
      run.awaitCommits(commitsPerSend * workload.build().backlogMessages());
      run.stopSending();
      LoadResult result = report.expectVerified(run.finishAndVerify());
      StepResult step = result.lastStep();
      report.addFigure("drain.commits_per_s", result.commits() / result.backlogDrainS());
      report.expectAtMost(
          "drain.max_stall_ms", step.maxStallMs(), load == Load.LEASES ? 2000 : 1000);
      if (load == Load.LEASES) {
        report.expectAtLeast(
            "drain.peak_leases", (double) step.peakLeases(), 0.9 * context.applyScale(LEASE_COUNT));
        report.addFigure("drain.expired_leases", (double) step.expiredLeases());
      } else {
        report.expectAtMost("drain.expired_leases", (double) step.expiredLeases(), 0);
      }
    }
  }

  /** Both stages together have LEASE_COUNT handlers, and almost every message has its own key. */
  private static WorkloadBuilder createLeaseWorkload(ScenarioContext context) {
    int workersPerStage = 100;
    return new WorkloadBuilder("leases")
        .setField("backlog_messages", context.applyScale(1_500_000))
        .setField("queues.count", 20)
        .setField("queues.zipf", 0)
        .setField("keys.count", 100_000_000)
        .setField("keys.zipf", 0)
        .setHandlerTime(3000, 8000)
        .setStageField("workers", workersPerStage)
        .setStageField("concurrency", context.applyScale(LEASE_COUNT / 2 / workersPerStage))
        .setStageField("lease_ms", 15_000)
        .setStageField("fail_fraction", 0.02)
        .setStageField("abandon_fraction", 0.005);
  }

  private static WorkloadBuilder createOutputWorkload(ScenarioContext context) {
    return new WorkloadBuilder("outputs")
        .setField("backlog_messages", context.applyScale(25_000))
        .setPayloadBytes(30)
        .setStageField("lease_ms", 10_000)
        .setOutputCount(200);
  }
}
