package dev.tiller.verifier.scenario.scale;

import dev.tiller.client.ReceiveOptions;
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
import java.time.Duration;
import java.time.Instant;

/** Sends every message to one key, and then gives one key of a live queue a long backlog. */
public final class HotKeyScenario implements Scenario {
  private static final int REQUIRED_COMMITS_PER_SECOND = 10_000;
  private static final int WAITING_MESSAGE_COUNT = 1_000_000;
  private static final Duration BLOCKED_TIME = Duration.ofSeconds(8);

  @Override
  public String getName() {
    return "hot-key";
  }

  @Override
  public String getDescription() {
    return "One key sustains 10,000 commits/s, and its backlog delays no other key.";
  }

  @Override
  public void run(ScenarioContext context, ScenarioReport report) throws IOException {
    int requiredRate = context.applyScale(REQUIRED_COMMITS_PER_SECOND);
    WorkloadBuilder workload =
        new WorkloadBuilder("hot_key")
            .removeFirstStage()
            .setLoad(1.2 * requiredRate, 10, 20)
            .setField("queues.count", 1)
            .setField("keys.count", 1);
    try (LocalCluster cluster = context.startCluster(3)) {
      StepResult step = report.expectVerified(context.runLoad(cluster, workload)).lastStep();
      report.expectAtLeast("hot_key.commits_per_s", step.commitsPerS(), requiredRate);
      report.addFigure("hot_key.p99_ms", step.latencyMs().p99());
      checkOtherKeys(context, cluster, report);
    }
  }

  /**
   * The backlog's key is blocked by a lease for part of the measurement, and drains in the rest.
   */
  private static void checkOtherKeys(
      ScenarioContext context, LocalCluster cluster, ScenarioReport report) throws IOException {
    LoadPlan plan =
        LoadPlan.create(
            new WorkloadBuilder("other_keys")
                .removeFirstStage()
                .setLoad(2000, 1, 20)
                .setField("queues.count", 1)
                .build());
    try (LoadRun run = LoadRun.connect(plan, cluster.getBootstrap());
        BrokerProbe probe = new BrokerProbe(cluster)) {
      run.createQueues();
      run.sendMinimalMessages(
          context.applyScale(WAITING_MESSAGE_COUNT), index -> plan.workload().keys().count());
      ReceiveOptions options =
          ReceiveOptions.DEFAULT.withWaitTime(BLOCKED_TIME).withLeaseDuration(BLOCKED_TIME);
      probe.getClient().getLowLevelClient().receive(plan.formatQueueName(0, 0), options).join();
      run.start(Instant.now());
      LoadResult result = report.expectVerified(run.finishAndVerify());
      report.expectAtMost(
          "other_keys.p99_ms", result.lastStep().latencyMs().p99(), QuietQueues.MAX_P99_MS);
      report.addFigure(
          "waiting_messages.drain_s", result.backlogDrainS() - BLOCKED_TIME.toSeconds());
      probe.checkResidentMemory(report, "hot_key");
    }
  }
}
