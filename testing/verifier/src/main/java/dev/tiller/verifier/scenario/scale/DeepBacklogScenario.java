package dev.tiller.verifier.scenario.scale;

import dev.tiller.localcluster.LocalCluster;
import dev.tiller.localcluster.Waiting;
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
import java.util.DoubleSummaryStatistics;
import java.util.concurrent.CompletableFuture;

/**
 * Loads a backlog far larger than memory, restarts the cluster and drains the backlog from disk.
 */
public final class DeepBacklogScenario implements Scenario {
  private static final int SMALL_PAYLOAD_BYTES = 100;
  private static final int LOAD_INTERVAL_COUNT = 4;
  private static final double MIN_RECLAIMED_PERCENT = 80;
  private static final Duration RECLAIM_TIMEOUT = Duration.ofMinutes(2);

  private final MessageSize size;

  /** The payloads of the backlog. */
  public enum MessageSize {
    FULL,
    SMALL
  }

  public DeepBacklogScenario(MessageSize size) {
    this.size = size;
  }

  @Override
  public String getName() {
    return size == MessageSize.FULL ? "deep-backlog" : "deep-backlog-small";
  }

  @Override
  public String getDescription() {
    return (size == MessageSize.FULL ? "4 million 1-4 KB" : "50 million 100-byte")
        + " messages load, survive a restart and drain from a cold cache.";
  }

  @Override
  public void run(ScenarioContext context, ScenarioReport report) throws IOException {
    int messageCount = context.applyScale(size == MessageSize.FULL ? 4_000_000 : 50_000_000);
    WorkloadBuilder workload =
        new WorkloadBuilder("backlog")
            .removeFirstStage()
            .setLoad(0, 0, 1)
            .setField("backlog_messages", messageCount);
    if (size == MessageSize.SMALL) {
      workload.setPayloadBytes(SMALL_PAYLOAD_BYTES);
    }
    double peakRate;
    try (LocalCluster cluster = context.startCluster(3)) {
      peakRate =
          new PeakSearch(context, report, cluster)
              .findPeak(new WorkloadBuilder("freight"))
              .commitsPerS();
    }
    try (LocalCluster cluster = context.startCluster(3);
        BrokerProbe probe = new BrokerProbe(cluster);
        LoadRun run = context.connectLoad(cluster, workload)) {
      context.warmUp(cluster, report);
      double initialMib = probe.measureDiskMib();
      run.createQueues();
      try (QuietQueues live = new QuietQueues(context, cluster, "live_during_load")) {
        loadBacklog(run, messageCount, report);
        live.finishAndCheck(report);
      }
      double loadedMib = probe.measureDiskMib();
      probe.checkResidentMemory(report, "load");
      report.expectAtMost("restart_s", probe.restartWithColdCache(), 10);

      context.warmUp(cluster, report);
      try (QuietQueues live = new QuietQueues(context, cluster, "live_during_drain")) {
        run.start(Instant.now());
        run.awaitCommits(messageCount);
        live.finishAndCheck(report);
      }
      LoadResult result = report.expectVerified(run.finishAndVerify());
      report.expectAtLeast(
          "drain.commits_per_s", messageCount / result.backlogDrainS(), peakRate / 2);
      probe.checkResidentMemory(report, "drain");
      checkReclaimedDisk(probe, initialMib, loadedMib, report);
    }
  }

  /**
   * The rate counts as steady if no quarter of the backlog loads at less than half the mean rate.
   */
  private static void loadBacklog(LoadRun run, long messageCount, ScenarioReport report) {
    CompletableFuture<Void> loading = CompletableFuture.runAsync(run::sendBacklog);
    DoubleSummaryStatistics seconds = new DoubleSummaryStatistics();
    for (int interval = 1; interval <= LOAD_INTERVAL_COUNT; interval++) {
      long targetCount = messageCount * interval / LOAD_INTERVAL_COUNT;
      seconds.accept(
          BrokerProbe.measureSeconds(
              () ->
                  Waiting.requireWithin(
                      targetCount + " saved messages",
                      Duration.ofHours(1),
                      () -> loading.isDone() || run.countEvents(Event.SAVED_SEND) >= targetCount)));
    }
    loading.join();
    double meanRate = messageCount / seconds.getSum();
    report.addFigure("load.sends_per_s", meanRate);
    report.expectAtLeast(
        "load.slowest_quarter_sends_per_s",
        messageCount / (LOAD_INTERVAL_COUNT * seconds.getMax()),
        meanRate / 2);
  }

  private static void checkReclaimedDisk(
      BrokerProbe probe, double initialMib, double loadedMib, ScenarioReport report) {
    double maxMib = loadedMib - (loadedMib - initialMib) * MIN_RECLAIMED_PERCENT / 100;
    Waiting.waitUntil(() -> probe.measureDiskMib() <= maxMib, RECLAIM_TIMEOUT);
    report.addFigure("disk.initial_mib", initialMib);
    report.addFigure("disk.loaded_mib", loadedMib);
    report.expectAtMost("disk.drained_mib", probe.measureDiskMib(), maxMib);
  }
}
