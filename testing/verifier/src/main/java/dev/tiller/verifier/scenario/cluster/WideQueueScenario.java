package dev.tiller.verifier.scenario.cluster;

import dev.tiller.client.admin.QueueOptions;
import dev.tiller.localcluster.LocalCluster;
import dev.tiller.verifier.load.LoadPlan;
import dev.tiller.verifier.load.LoadRun;
import dev.tiller.verifier.measurement.StepResult;
import dev.tiller.verifier.scenario.Scenario;
import dev.tiller.verifier.scenario.ScenarioContext;
import dev.tiller.verifier.scenario.ScenarioReport;
import dev.tiller.verifier.workload.WorkloadBuilder;
import java.io.IOException;
import java.time.Instant;
import java.util.List;

/**
 * Measures how long messages of a queue with 18 shards wait while some worker is always idle. The
 * wait is the latency minus the constant handler time, so it includes the flushes of the send and
 * the commit.
 */
public final class WideQueueScenario implements Scenario {
  private static final int MAX_WAIT_MS = 100;
  private static final int SHARD_COUNT = 18;
  private static final int DECLARED_SENDS_PER_SECOND = 90_000;

  /** The rate occupies at most 60% of the handler slots. */
  private record Case(
      String name, int workerCount, int concurrency, int handlerMs, int sendsPerSecond) {}

  private static final List<Case> CASES =
      List.of(
          new Case("two_fast_workers", 2, 256, 0, 5000),
          new Case("few_slow_workers", 8, 1, 200, 5),
          new Case("many_slow_workers", 500, 1, 200, 1500));

  @Override
  public String getName() {
    return "wide-queue";
  }

  @Override
  public String getDescription() {
    return "With fewer workers than shards, or many more, no message waits 100 ms for an idle one.";
  }

  @Override
  public void run(ScenarioContext context, ScenarioReport report) throws IOException {
    try (LocalCluster cluster = context.startCluster(6);
        ClusterOperator operator = new ClusterOperator(cluster)) {
      for (Case workerCase : CASES) {
        LoadPlan plan = LoadPlan.create(createWorkload(context, workerCase).build());
        try (LoadRun run = LoadRun.connect(plan, cluster.getBootstrap())) {
          run.createQueues();
          String queue = plan.formatQueueName(0, 0);
          operator
              .getAdmin()
              .updateQueue(queue, QueueOptions.DEFAULT.withExpectedRate(DECLARED_SENDS_PER_SECOND))
              .join();
          operator.awaitStablePlacement();
          report.expectAtLeast(
              workerCase.name() + ".shards",
              operator.getAdmin().getQueue(queue).join().shardCount(),
              SHARD_COUNT);
          run.start(Instant.now());
          StepResult.Latency latency =
              report.expectVerified(run.finishAndVerify()).lastStep().latencyMs();
          report.addFigure(
              workerCase.name() + ".p99_wait_ms", latency.p99() - workerCase.handlerMs());
          report.expectAtMost(
              workerCase.name() + ".max_wait_ms",
              latency.max() - workerCase.handlerMs(),
              MAX_WAIT_MS);
          // Queues share the 18 shards in proportion to their expected rates.
          operator.getAdmin().deleteQueue(queue).join();
        }
      }
    }
  }

  private static WorkloadBuilder createWorkload(ScenarioContext context, Case workerCase) {
    return new WorkloadBuilder(workerCase.name())
        .removeFirstStage()
        .setLoad(context.applyScale(workerCase.sendsPerSecond()), 10, 15)
        .setField("queues.count", 1)
        // A keyed message would also wait for the handler of its key's previous message.
        .setField("keys.unkeyed_fraction", 1)
        .setStageField("workers", workerCase.workerCount())
        .setStageField("concurrency", workerCase.concurrency())
        .setHandlerTime(workerCase.handlerMs(), workerCase.handlerMs());
  }
}
