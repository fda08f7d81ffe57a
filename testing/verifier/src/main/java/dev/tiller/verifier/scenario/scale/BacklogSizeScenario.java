package dev.tiller.verifier.scenario.scale;

import dev.tiller.localcluster.LocalCluster;
import dev.tiller.verifier.load.LoadRun;
import dev.tiller.verifier.scenario.Scenario;
import dev.tiller.verifier.scenario.ScenarioContext;
import dev.tiller.verifier.scenario.ScenarioReport;
import dev.tiller.verifier.workload.WorkloadBuilder;
import java.io.IOException;
import java.time.Instant;

/**
 * Compares a backlog with a tenth of it, each on a new cluster. The default size needs 31 GB for
 * the three brokers, and the scale adapts it to the disk.
 */
public final class BacklogSizeScenario implements Scenario {
  private static final int SMALL_MESSAGE_COUNT = 400_000;
  private static final int SIZE_RATIO = 10;

  private record Figures(
      double heapMib,
      double residentMib,
      double restartSeconds,
      double sendsPerSecond,
      double commitsPerSecond) {}

  @Override
  public String getName() {
    return "backlog-size";
  }

  @Override
  public String getDescription() {
    return "With 4 million waiting messages, memory, start time and rates are within 20% of those with a tenth.";
  }

  @Override
  public void run(ScenarioContext context, ScenarioReport report) throws IOException {
    Figures small = measureBacklog(context, report, "small", 1);
    Figures large = measureBacklog(context, report, "large", SIZE_RATIO);
    report.expectAtMost("heap_percent_of_small", 100 * large.heapMib / small.heapMib, 120);
    report.expectAtMost(
        "resident_percent_of_small", 100 * large.residentMib / small.residentMib, 120);
    report.expectAtMost(
        "restart_percent_of_small", 100 * large.restartSeconds / small.restartSeconds, 120);
    report.expectAtLeast(
        "send_rate_percent_of_small", 100 * large.sendsPerSecond / small.sendsPerSecond, 80);
    report.expectAtLeast(
        "commit_rate_percent_of_small", 100 * large.commitsPerSecond / small.commitsPerSecond, 80);
  }

  /**
   * Loads {@code batchCount} times the small backlog. The rates are those of the last batch that is
   * sent and of the first that is committed, so both sizes time the same number of messages.
   */
  private static Figures measureBacklog(
      ScenarioContext context, ScenarioReport report, String name, int batchCount)
      throws IOException {
    int batchSize = context.applyScale(SMALL_MESSAGE_COUNT);
    WorkloadBuilder workload =
        new WorkloadBuilder(name)
            .removeFirstStage()
            .setLoad(0, 0, 1)
            .setField("keys.zipf", 0)
            .setField("backlog_messages", batchSize);
    try (LocalCluster cluster = context.startCluster(3);
        BrokerProbe probe = new BrokerProbe(cluster);
        LoadRun run = context.connectLoad(cluster, workload)) {
      context.warmUp(cluster, report);
      run.createQueues();
      for (int batch = 1; batch < batchCount; batch++) {
        run.sendBacklog();
      }
      double sendsPerSecond = batchSize / BrokerProbe.measureSeconds(run::sendBacklog);
      double heapMib = probe.measureIdleHeapMib();
      double residentMib = probe.measureResidentMib();
      report.addFigure(name + ".disk_mib", probe.measureDiskMib());
      double restartSeconds = probe.restartWithColdCache();
      context.warmUp(cluster, report);
      run.start(Instant.now());
      double commitsPerSecond =
          batchSize / BrokerProbe.measureSeconds(() -> run.awaitCommits(batchSize));
      report.expectVerified(run.finishAndVerify());
      report.addFigure(name + ".live_heap_mib", heapMib);
      report.addFigure(name + ".resident_mib", residentMib);
      report.addFigure(name + ".restart_s", restartSeconds);
      report.addFigure(name + ".sends_per_s", sendsPerSecond);
      report.addFigure(name + ".commits_per_s", commitsPerSecond);
      return new Figures(heapMib, residentMib, restartSeconds, sendsPerSecond, commitsPerSecond);
    }
  }
}
