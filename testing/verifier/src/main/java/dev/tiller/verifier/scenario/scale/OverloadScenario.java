package dev.tiller.verifier.scenario.scale;

import dev.tiller.localcluster.LocalCluster;
import dev.tiller.verifier.load.LoadPlan;
import dev.tiller.verifier.load.LoadResult;
import dev.tiller.verifier.load.LoadRun;
import dev.tiller.verifier.measurement.StepResult;
import dev.tiller.verifier.scenario.Scenario;
import dev.tiller.verifier.scenario.ScenarioContext;
import dev.tiller.verifier.scenario.ScenarioReport;
import dev.tiller.verifier.workload.WorkloadBuilder;
import java.io.IOException;

/** Offers three times the peak rate beside quiet queues. */
public final class OverloadScenario implements Scenario {
  private static final int OVERLOAD_FACTOR = 3;
  private static final int COMMITS_PER_SEND = 2;
  private static final int MEASURED_SECONDS = 30;

  @Override
  public String getName() {
    return "overload";
  }

  @Override
  public String getDescription() {
    return "At three times the peak rate, commits stay at 90% of the peak and quiet queues stay fast.";
  }

  @Override
  public void run(ScenarioContext context, ScenarioReport report) throws IOException {
    try (LocalCluster cluster = context.startCluster(3);
        BrokerProbe probe = new BrokerProbe(cluster)) {
      StepResult peak =
          new PeakSearch(context, report, cluster).findPeak(new WorkloadBuilder("freight"));
      double offeredRate = OVERLOAD_FACTOR * peak.commitsPerS() / COMMITS_PER_SEND;
      WorkloadBuilder workload =
          new WorkloadBuilder("overload").setLoad(offeredRate, 5, MEASURED_SECONDS);
      // As for the peak. A declared rate would split the queues for a cluster three times as large.
      LoadPlan plan = LoadPlan.create(workload.build()).withoutDeclaredRates();
      try (LoadRun run = LoadRun.connect(plan, cluster.getBootstrap());
          QuietQueues quiet = new QuietQueues(context, cluster, "quiet_queues")) {
        run.prepareAndStart();
        run.sleepUntilMeasuredTime(MEASURED_SECONDS);
        quiet.finishAndCheck(report);
        LoadResult result = report.expectVerified(run.finishAndVerify());
        report.expectAtLeast(
            "overload.percent_of_peak",
            100 * result.lastStep().commitsPerS() / peak.commitsPerS(),
            90);
        report.addFigure("overload.offered_sends_per_s", offeredRate);
        report.expectAtMost(
            "overload.accepted_sends_per_s", result.lastStep().sendsPerS(), offeredRate / 2);
      }
      probe.checkResidentMemory(report, "overload");
    }
  }
}
