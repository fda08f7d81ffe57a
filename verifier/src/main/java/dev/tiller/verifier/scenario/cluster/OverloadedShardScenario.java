package dev.tiller.verifier.scenario.cluster;

import dev.tiller.verifier.cluster.LocalCluster;
import dev.tiller.verifier.load.LoadPlan;
import dev.tiller.verifier.load.LoadResult;
import dev.tiller.verifier.scenario.Scenario;
import dev.tiller.verifier.scenario.ScenarioContext;
import dev.tiller.verifier.scenario.ScenarioReport;
import dev.tiller.verifier.workload.WorkloadBuilder;
import java.io.IOException;
import java.util.Collections;
import java.util.List;

/**
 * Measures one shard's capacity with balancing off, then offers five times that to a new queue. The
 * queue counts as spread from the first of three consecutive seconds that each commit three times
 * the capacity. That is about 90% of what this cluster commits under the same load if the queue is
 * split in advance (journal/simulated-fleet.md).
 */
public final class OverloadedShardScenario implements Scenario {
  private static final int BROKER_COUNT = 15;
  private static final int OVERLOAD_FACTOR = 5;
  private static final int SATURATING_SENDS_PER_SECOND = 60_000;
  private static final int OVERLOAD_SECONDS = 25;
  private static final int SUSTAINED_SECONDS = 3;
  private static final int SPREAD_FACTOR = 3;
  private static final int MAX_SPREAD_SECONDS = 10;

  @Override
  public String getName() {
    return "overloaded-shard";
  }

  @Override
  public String getDescription() {
    return "A shard that is offered five times its capacity spreads to free brokers within 10 s.";
  }

  @Override
  public void run(ScenarioContext context, ScenarioReport report) throws IOException {
    try (LocalCluster cluster = context.startOneCoreCluster(BROKER_COUNT);
        ClusterOperator operator = new ClusterOperator(cluster)) {
      context.warmUp(cluster, report);
      operator.getAdmin().setBalancingEnabled(false).join();
      LoadPlan capacityPlan =
          createPlan("one_shard", context.applyScale(SATURATING_SENDS_PER_SECOND), 3, 4);
      double capacity =
          report.expectVerified(context.runLoad(cluster, capacityPlan)).lastStep().commitsPerS();
      report.expectAtLeast("one_shard.commits_per_s", capacity, 1);
      operator.getAdmin().setBalancingEnabled(true).join();

      LoadPlan plan = createPlan("overloaded", OVERLOAD_FACTOR * capacity, 0, OVERLOAD_SECONDS);
      LoadResult result = report.expectVerified(context.runLoad(cluster, plan));
      report.addFigure("overloaded.commits_per_s", result.lastStep().commitsPerS());
      report.addFigure(
          "overloaded.shards",
          operator.getAdmin().getQueue(plan.formatQueueName(0, 0)).join().shardCount());
      report.expectAtMost(
          "overloaded.spread_s",
          findSpreadSecond(result, SPREAD_FACTOR * capacity),
          MAX_SPREAD_SECONDS);
    }
  }

  private static LoadPlan createPlan(
      String name, double sendsPerSecond, int warmupSeconds, int seconds) {
    return LoadPlan.create(
            new WorkloadBuilder(name)
                .removeFirstStage()
                .setLoad(sendsPerSecond, warmupSeconds, seconds)
                .setField("queues.count", 1)
                .setField("keys.count", 100_000)
                .setField("keys.zipf", 0.4)
                .build())
        .withoutDeclaredRates();
  }

  /** Returns the duration of the overload if the queue never spread. */
  private static int findSpreadSecond(LoadResult result, double minCommitCount) {
    List<Boolean> reachedRate =
        result.timeline().stream().map(second -> second.commits() >= minCommitCount).toList();
    int index =
        Collections.indexOfSubList(reachedRate, Collections.nCopies(SUSTAINED_SECONDS, true));
    return index < 0 ? OVERLOAD_SECONDS : index;
  }
}
