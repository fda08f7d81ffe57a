package dev.tiller.verifier.scenario.scale;

import dev.tiller.localcluster.LocalCluster;
import dev.tiller.verifier.load.LoadRun;
import dev.tiller.verifier.scenario.Scenario;
import dev.tiller.verifier.scenario.ScenarioContext;
import dev.tiller.verifier.scenario.ScenarioReport;
import dev.tiller.verifier.workload.WorkloadBuilder;
import java.io.IOException;
import java.time.Instant;
import java.util.Arrays;

/**
 * Drains one queue before and after other queues get a backlog with more keys than the brokers
 * cache. The scale multiplies the number of those queues.
 */
public final class IdleBacklogScenario implements Scenario {
  private static final int IDLE_QUEUE_COUNT = 2400;
  private static final int MESSAGES_PER_IDLE_QUEUE = 300;
  private static final int ACTIVE_MESSAGE_COUNT = 100_000;
  private static final int DRAIN_COUNT = 3;

  @Override
  public String getName() {
    return "idle-backlog";
  }

  @Override
  public String getDescription() {
    return "A queue drains at 80% of its rate beside 720,000 waiting keys that nobody consumes.";
  }

  @Override
  public void run(ScenarioContext context, ScenarioReport report) throws IOException {
    int queueCount = context.applyScale(IDLE_QUEUE_COUNT);
    try (LocalCluster cluster = context.startCluster(3);
        LoadRun idle =
            context.connectLoad(
                cluster, createBacklog("idle", queueCount, queueCount * MESSAGES_PER_IDLE_QUEUE))) {
      measureDrainRate(context, report, cluster, "warmup");
      double initialRate = measureDrainRate(context, report, cluster, "alone");
      idle.createQueues();
      idle.sendBacklog();
      double rate = measureDrainRate(context, report, cluster, "beside_backlog");
      report.expectAtLeast("beside_backlog.percent_of_alone", 100 * rate / initialRate, 80);
      idle.start(Instant.now());
      report.expectVerified(idle.finishAndVerify());
    }
  }

  /** Returns the median commits per second of DRAIN_COUNT drains. */
  private static double measureDrainRate(
      ScenarioContext context, ScenarioReport report, LocalCluster cluster, String name) {
    double[] rates = new double[DRAIN_COUNT];
    for (int index = 0; index < DRAIN_COUNT; index++) {
      WorkloadBuilder workload =
          createBacklog(name, 1, ACTIVE_MESSAGE_COUNT).setStageField("workers", 1);
      rates[index] =
          ACTIVE_MESSAGE_COUNT
              / report.expectVerified(context.runLoad(cluster, workload)).backlogDrainS();
    }
    Arrays.sort(rates);
    report.addFigure(name + ".commits_per_s", rates[DRAIN_COUNT / 2]);
    return rates[DRAIN_COUNT / 2];
  }

  private static WorkloadBuilder createBacklog(String name, int queueCount, int messageCount) {
    return new WorkloadBuilder(name)
        .removeFirstStage()
        .setLoad(0, 0, 1)
        .setField("backlog_messages", messageCount)
        .setField("queues.count", queueCount)
        .setField("queues.zipf", 0)
        .setField("keys.count", 2_000_000_000)
        .setField("keys.zipf", 0)
        .setPayloadBytes(100);
  }
}
