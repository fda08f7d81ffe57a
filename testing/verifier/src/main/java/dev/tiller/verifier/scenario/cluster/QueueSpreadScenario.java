package dev.tiller.verifier.scenario.cluster;

import dev.tiller.client.admin.ClusterStatus;
import dev.tiller.localcluster.LocalCluster;
import dev.tiller.verifier.scenario.Scenario;
import dev.tiller.verifier.scenario.ScenarioContext;
import dev.tiller.verifier.scenario.ScenarioReport;
import java.io.IOException;
import java.util.DoubleSummaryStatistics;

/** Sends all traffic to one queue, which starts within one shard. */
public final class QueueSpreadScenario implements Scenario {
  private static final int MAX_STALL_MS = 1000;

  @Override
  public String getName() {
    return "queue-spread";
  }

  @Override
  public String getDescription() {
    return "One queue created with defaults spreads across six brokers by itself.";
  }

  @Override
  public void run(ScenarioContext context, ScenarioReport report) throws IOException {
    try (LocalCluster cluster = context.startCluster(6);
        ClusterOperator operator = new ClusterOperator(cluster)) {
      BackgroundLoad load = new BackgroundLoad(context, report, cluster);
      load.runProcedure(
          load.createWorkload("queue_spread").removeFirstStage().setField("queues.count", 1),
          MAX_STALL_MS,
          () -> {
            report.addFigure(
                "queue_spread.balancing_after_warmup_s", operator.awaitStablePlacement());
            report.addFigure("queue_spread.shards", operator.getStatus().shardCount());
            DoubleSummaryStatistics ratios =
                operator.measureLoadRatios(ClusterStatus.Broker::leaderOperationsPerSecond);
            report.expectAtLeast("queue_spread.min_leader_load_ratio", ratios.getMin(), 0.5);
            report.expectAtMost("queue_spread.max_leader_load_ratio", ratios.getMax(), 1.25);
          });
    }
  }
}
