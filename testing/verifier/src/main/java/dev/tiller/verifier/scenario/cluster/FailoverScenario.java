package dev.tiller.verifier.scenario.cluster;

import dev.tiller.client.admin.ClusterStatus;
import dev.tiller.localcluster.CpuContention;
import dev.tiller.localcluster.LocalBroker;
import dev.tiller.localcluster.LocalCluster;
import dev.tiller.verifier.fault.FaultInjector;
import dev.tiller.verifier.load.LoadPlan;
import dev.tiller.verifier.load.LoadResult;
import dev.tiller.verifier.load.LoadRun;
import dev.tiller.verifier.measurement.StepResult;
import dev.tiller.verifier.scenario.Scenario;
import dev.tiller.verifier.scenario.ScenarioContext;
import dev.tiller.verifier.scenario.ScenarioReport;
import dev.tiller.verifier.scenario.scale.PeakSearch;
import dev.tiller.verifier.workload.WorkloadBuilder;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;

/** Subjects one broker of three to each {@link BrokerFailure} in turn, under the main job. */
public final class FailoverScenario implements Scenario {
  private static final int FIXED_SENDS_PER_SECOND = 20_000;
  private static final double PEAK_FRACTION = 0.6;
  private static final int COMMITS_PER_SEND = 2;
  private static final int WARMUP_SECONDS = 3;
  private static final int FAILURE_START_SECONDS = 1;
  private static final int MEASURED_SECONDS = 6;

  /** How the rate is chosen. */
  public enum Load {
    FIXED,
    RELATIVE_TO_PEAK
  }

  private final Load load;

  public FailoverScenario(Load load) {
    this.load = load;
  }

  @Override
  public String getName() {
    return load == Load.FIXED ? "failover-fixed-rate" : "failover";
  }

  @Override
  public String getDescription() {
    return "At %s, each of eight failures of one broker stalls queues only briefly."
        .formatted(load == Load.FIXED ? "20,000 sends/s" : "60% of the peak rate");
  }

  @Override
  public void run(ScenarioContext context, ScenarioReport report) throws IOException {
    List<FaultInjector> injectors = new ArrayList<>();
    try (LocalCluster cluster =
            context.startLargeHeapCluster(
                3, broker -> injectors.add(FaultInjector.attach(broker)));
        ClusterOperator operator = new ClusterOperator(cluster)) {
      double rate = chooseRate(context, report, cluster);
      report.addFigure("failover.sends_per_s", rate);
      LocalBroker broker = cluster.getBroker(0);
      for (BrokerFailure failure : BrokerFailure.values()) {
        if (failure == BrokerFailure.CONTENTION && !CpuContention.hasOwnCores(broker)) {
          continue;
        }
        String name = failure.name().toLowerCase(Locale.ROOT);
        WorkloadBuilder workload =
            new WorkloadBuilder(name).setLoad(rate, WARMUP_SECONDS, MEASURED_SECONDS);
        LoadPlan plan = LoadPlan.create(workload.build()).withoutDeclaredRates();
        try (LoadRun run = LoadRun.connect(plan, cluster.getBootstrap())) {
          run.createQueues();
          spreadLeaders(operator);
          run.start(Instant.now());
          run.sleepUntilMeasuredTime(FAILURE_START_SECONDS);
          Runnable recovery = failure.startFailure(cluster, broker, injectors.get(0));
          run.sleepUntilMeasuredTime(MEASURED_SECONDS);
          recovery.run();
          LoadResult result = report.expectVerified(run.finishAndVerify());
          report.expectAtMost(
              name + ".max_stall_ms", result.lastStep().maxStallMs(), failure.getMaxStallMs());
          report.addFigure(name + ".p99_ms", result.lastStep().latencyMs().p99());
          run.deleteQueues();
        }
        cluster.awaitReady(broker);
        operator.awaitHealthy();
      }
    }
  }

  private double chooseRate(ScenarioContext context, ScenarioReport report, LocalCluster cluster) {
    if (load == Load.FIXED) {
      context.warmUp(cluster, report);
      return context.applyScale(FIXED_SENDS_PER_SECOND);
    }
    StepResult peak =
        new PeakSearch(context, report, cluster).findPeak(new WorkloadBuilder("peak"));
    return PEAK_FRACTION * peak.commitsPerS() / COMMITS_PER_SEND;
  }

  /** The controller gives a broker that has just failed no leadership for a while. */
  private static void spreadLeaders(ClusterOperator operator) {
    operator.getAdmin().setBalancingEnabled(false).join();
    operator.awaitStatus(
        "adjacent shards have different leaders",
        status -> {
          List<ClusterStatus.Shard> shards = new ArrayList<>(status.shards());
          shards.sort(Comparator.comparingLong(ClusterStatus.Shard::startKey));
          boolean isSpread = true;
          for (int index = 0; index < shards.size(); index++) {
            ClusterStatus.Shard shard = shards.get(index);
            int leaderId = status.brokers().get(index % status.brokers().size()).brokerId();
            if (shard.leaderId() != leaderId) {
              isSpread = false;
              // A refused transfer is requested again by the next poll.
              operator
                  .getAdmin()
                  .transferLeader(shard.shardId(), leaderId)
                  .exceptionally(failure -> null)
                  .join();
            }
          }
          return isSpread;
        });
  }
}
