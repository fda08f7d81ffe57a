package dev.tiller.verifier.scenario.scale;

import dev.tiller.localcluster.LocalCluster;
import dev.tiller.verifier.load.LoadRun;
import dev.tiller.verifier.scenario.Scenario;
import dev.tiller.verifier.scenario.ScenarioContext;
import dev.tiller.verifier.scenario.ScenarioReport;
import dev.tiller.verifier.workload.Workload;
import dev.tiller.verifier.workload.WorkloadBuilder;
import java.io.IOException;
import java.time.Duration;

/**
 * Compares the peak of freight.json on two clusters in which every key of both stages already has
 * state.
 */
public final class LargeStateScenario implements Scenario {
  @Override
  public String getName() {
    return "large-state";
  }

  @Override
  public String getDescription() {
    return "With state for 20 million keys, throughput is 70% of that with 1 million.";
  }

  @Override
  public void run(ScenarioContext context, ScenarioReport report) throws IOException {
    double smallRate = measurePeakRate(context, report, "small_state", 1_000_000);
    double largeRate = measurePeakRate(context, report, "large_state", 20_000_000);
    report.expectAtLeast("large_state.percent_of_small_state", 100 * largeRate / smallRate, 70);
  }

  private static double measurePeakRate(
      ScenarioContext context, ScenarioReport report, String name, int totalKeyCount)
      throws IOException {
    WorkloadBuilder workload =
        new WorkloadBuilder(name).setField("keys.count", context.applyScale(totalKeyCount / 2));
    try (LocalCluster cluster = context.startCluster(3);
        BrokerProbe probe = new BrokerProbe(cluster)) {
      double rate =
          new PeakSearch(context, report, cluster)
              .findPeak(workload, run -> createAllStates(run, workload.build()))
              .commitsPerS();
      probe.checkResidentMemory(report, name);
      return rate;
    }
  }

  private static void createAllStates(LoadRun run, Workload workload) {
    int keyCount = workload.keys().count();
    run.startWorkers();
    run.sendMinimalMessages(keyCount, index -> index);
    run.awaitCommits((long) keyCount * workload.stages().size());
    run.closeWorkers(Duration.ofMinutes(1)).join();
  }
}
