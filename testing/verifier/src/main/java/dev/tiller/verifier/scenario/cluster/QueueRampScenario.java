package dev.tiller.verifier.scenario.cluster;

import dev.tiller.localcluster.LocalCluster;
import dev.tiller.verifier.load.LoadPlan;
import dev.tiller.verifier.load.LoadResult;
import dev.tiller.verifier.scenario.Scenario;
import dev.tiller.verifier.scenario.ScenarioContext;
import dev.tiller.verifier.scenario.ScenarioReport;
import dev.tiller.verifier.workload.WorkloadBuilder;
import java.io.IOException;

/** Raises the rate of one queue per stage, which starts within one shard. */
public final class QueueRampScenario implements Scenario {
  private static final int BROKER_COUNT = 12;
  private static final int SENDS_PER_SECOND = 30_000;
  private static final int RAMP_SECONDS = 40;
  private static final int MEASURED_SECONDS = 15;
  private static final int MAX_P99_MS = 200;

  @Override
  public String getName() {
    return "queue-ramp";
  }

  @Override
  public String getDescription() {
    return "One undeclared queue on 12 one-core brokers has a p99 of 200 ms after a ramp to 30,000/s.";
  }

  @Override
  public void run(ScenarioContext context, ScenarioReport report) throws IOException {
    LoadPlan plan =
        LoadPlan.create(
                new WorkloadBuilder("one_queue")
                    .setLoad(context.applyScale(SENDS_PER_SECOND), RAMP_SECONDS, MEASURED_SECONDS)
                    .setField("queues.count", 1)
                    .build())
            .withoutDeclaredRates();
    try (LocalCluster cluster = context.startOneCoreCluster(BROKER_COUNT);
        ClusterOperator operator = new ClusterOperator(cluster)) {
      LoadResult result =
          context.runLoad(cluster, plan.withSchedule(plan.schedule().withWarmupRamp()));
      report.expectP99AtMost(report.expectVerified(result), MAX_P99_MS);
      report.addFigure("one_queue.commits_per_s", result.lastStep().commitsPerS());
      report.addFigure(
          "one_queue.shards",
          operator.getAdmin().getQueue(plan.formatQueueName(0, 0)).join().shardCount());
    }
  }
}
