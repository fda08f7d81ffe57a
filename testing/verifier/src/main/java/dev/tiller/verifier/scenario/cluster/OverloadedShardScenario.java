package dev.tiller.verifier.scenario.cluster;

import dev.tiller.client.admin.AdminClient;
import dev.tiller.client.admin.ClusterStatus;
import dev.tiller.localcluster.LocalCluster;
import dev.tiller.protocol.RouteKeys;
import dev.tiller.verifier.load.LoadPlan;
import dev.tiller.verifier.load.LoadResult;
import dev.tiller.verifier.load.LoadRun;
import dev.tiller.verifier.scenario.Scenario;
import dev.tiller.verifier.scenario.ScenarioContext;
import dev.tiller.verifier.scenario.ScenarioReport;
import dev.tiller.verifier.workload.WorkloadBuilder;
import java.io.IOException;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * Measures one shard's capacity with balancing off, then offers five times that to a new queue. The
 * queue counts as spread from the first of three consecutive seconds in which no broker leads over
 * a fifth of its keys, so that none is offered more than that capacity, and three times the
 * capacity is committed. The whole offered rate takes nearly all the cluster's CPU time, so the
 * second from which 90% of it is committed is only reported (journal/splits.md).
 */
public final class OverloadedShardScenario implements Scenario {
  private static final int BROKER_COUNT = 15;
  private static final int OVERLOAD_FACTOR = 5;
  private static final int SATURATING_SENDS_PER_SECOND = 60_000;
  private static final int OVERLOAD_SECONDS = 25;
  private static final int SUSTAINED_SECONDS = 3;
  private static final int SPREAD_FACTOR = 3;
  private static final double FULL_RATE_FACTOR = 0.9 * OVERLOAD_FACTOR;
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
      double[] maxLeaderShares = new double[OVERLOAD_SECONDS];
      LoadResult result;
      try (LoadRun run = LoadRun.connect(plan, cluster.getBootstrap())) {
        run.prepareAndStart();
        int queueId = operator.getAdmin().getQueue(plan.formatQueueName(0, 0)).join().id();
        for (int second = 0; second < OVERLOAD_SECONDS; second++) {
          run.sleepUntilMeasuredTime(second);
          maxLeaderShares[second] = readMaxLeaderShare(operator.getAdmin(), queueId);
        }
        result = report.expectVerified(run.finishAndVerify());
      }
      double[] capacityMultiples =
          Arrays.copyOf(
              result.timeline().stream()
                  .mapToDouble(second -> second.commits() / capacity)
                  .toArray(),
              OVERLOAD_SECONDS);
      report.addFigure("overloaded.commits_per_s", result.lastStep().commitsPerS());
      report.addFigure(
          "overloaded.shards",
          operator.getAdmin().getQueue(plan.formatQueueName(0, 0)).join().shardCount());
      report.addFigure(
          "overloaded.full_rate_s",
          findFirstSecond(second -> capacityMultiples[second] >= FULL_RATE_FACTOR));
      report.expectAtMost(
          "overloaded.spread_s",
          findFirstSecond(
              second ->
                  maxLeaderShares[second] <= 1.0 / OVERLOAD_FACTOR
                      && capacityMultiples[second] >= SPREAD_FACTOR),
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

  /** Returns the largest fraction of a queue's route keys that one broker leads. */
  private static double readMaxLeaderShare(AdminClient admin, int queueId) {
    long startKey = RouteKeys.getQueueStart(queueId);
    long endKey = RouteKeys.getQueueEnd(queueId);
    Map<Integer, Long> keyCountsByLeader = new HashMap<>();
    for (ClusterStatus.Shard shard : admin.getClusterStatus(true).join().shards()) {
      if (shard.startKey() < endKey && shard.endKey() > startKey) {
        long keyCount = Math.min(endKey, shard.endKey()) - Math.max(startKey, shard.startKey());
        keyCountsByLeader.merge(shard.leaderId(), keyCount, Long::sum);
      }
    }
    return (double) Collections.max(keyCountsByLeader.values()) / (endKey - startKey);
  }

  /** Returns the duration of the overload if {@code condition} was never sustained. */
  private static int findFirstSecond(IntPredicate condition) {
    return IntStream.rangeClosed(0, OVERLOAD_SECONDS - SUSTAINED_SECONDS)
        .filter(start -> IntStream.range(start, start + SUSTAINED_SECONDS).allMatch(condition))
        .findFirst()
        .orElse(OVERLOAD_SECONDS);
  }
}
