package dev.tiller.verifier.scenario.scale;

import dev.tiller.localcluster.LocalCluster;
import dev.tiller.localcluster.Waiting;
import dev.tiller.verifier.load.LoadResult;
import dev.tiller.verifier.load.LoadRun;
import dev.tiller.verifier.measurement.Event;
import dev.tiller.verifier.measurement.Measurements;
import dev.tiller.verifier.scenario.Scenario;
import dev.tiller.verifier.scenario.ScenarioContext;
import dev.tiller.verifier.scenario.ScenarioReport;
import dev.tiller.verifier.workload.WorkloadBuilder;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.DoubleSummaryStatistics;

/**
 * Drains a backlog beside live traffic on the same queues. Every whole second of the drain is
 * judged except the first, in which workers subscribe.
 */
public final class SteadyDrainScenario implements Scenario {
  private static final int LIVE_SENDS_PER_SECOND = 5000;
  private static final int MAX_SECONDS = 3600;

  private final Cache cache;

  /** Whether the backlog is in the page cache when the drain starts. */
  public enum Cache {
    WARM,
    COLD
  }

  public SteadyDrainScenario(Cache cache) {
    this.cache = cache;
  }

  @Override
  public String getName() {
    return cache == Cache.WARM ? "steady-drain" : "cold-drain";
  }

  @Override
  public String getDescription() {
    return (cache == Cache.WARM ? "A backlog" : "After a restart, a backlog of 4 million")
        + " drains beside live traffic, with each second's commits within 25% of the mean.";
  }

  @Override
  public void run(ScenarioContext context, ScenarioReport report) throws IOException {
    int backlogCount = context.applyScale(cache == Cache.WARM ? 1_000_000 : 4_000_000);
    WorkloadBuilder workload =
        new WorkloadBuilder("drain")
            .setLoad(context.applyScale(LIVE_SENDS_PER_SECOND), 0, MAX_SECONDS)
            .setField("backlog_messages", backlogCount);
    long stageCount = workload.build().stages().size();
    try (LocalCluster cluster =
            cache == Cache.WARM ? context.startCluster(3) : context.startLargeHeapCluster(3);
        BrokerProbe probe = new BrokerProbe(cluster);
        LoadRun run = context.connectLoad(cluster, workload)) {
      context.warmUp(cluster, report);
      run.createQueues();
      run.sendBacklog();
      if (cache == Cache.COLD) {
        report.addFigure("restart_s", probe.restartWithColdCache());
        context.warmUp(cluster, report);
      }
      run.start(Instant.now());
      Waiting.waitUntil(
          () ->
              run.countEvents(Event.SAVED_SEND) - run.countEvents(Event.COMMIT) / stageCount
                  <= backlogCount / 100,
          Duration.ofMinutes(10));
      run.stopSending();
      LoadResult result = report.expectVerified(run.finishAndVerify());
      DoubleSummaryStatistics commits =
          result.timeline().stream()
              .limit((long) result.backlogDrainS())
              .skip(1)
              .mapToDouble(Measurements.Second::commits)
              .summaryStatistics();
      report.addFigure("drain.duration_s", result.backlogDrainS());
      if (cache == Cache.COLD) {
        report.addFigure(
            "drain.read_bytes_per_commit", result.lastStep().diskBytesByCause().kernelRead());
        report.expectAtLeast("drain.mean_commits_per_s", commits.getAverage(), 160_000);
        report.expectAtMost("drain.live_send_p99_ms", result.lastStep().sendLatencyMs().p99(), 100);
      } else {
        report.addFigure("drain.mean_commits_per_s", commits.getAverage());
      }
      report.expectAtLeast(
          "drain.min_percent_of_mean", 100 * commits.getMin() / commits.getAverage(), 75);
      report.expectAtMost(
          "drain.max_percent_of_mean", 100 * commits.getMax() / commits.getAverage(), 125);
    }
  }
}
