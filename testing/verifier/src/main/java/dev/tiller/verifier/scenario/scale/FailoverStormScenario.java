package dev.tiller.verifier.scenario.scale;

import dev.tiller.localcluster.Leaders;
import dev.tiller.localcluster.LocalBroker;
import dev.tiller.localcluster.LocalCluster;
import dev.tiller.verifier.fault.FaultInjector;
import dev.tiller.verifier.load.LoadResult;
import dev.tiller.verifier.load.LoadRun;
import dev.tiller.verifier.measurement.MetricNames;
import dev.tiller.verifier.scenario.Scenario;
import dev.tiller.verifier.scenario.ScenarioContext;
import dev.tiller.verifier.scenario.ScenarioReport;
import dev.tiller.verifier.workload.WorkloadBuilder;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/** Fails the broker that leads every shard while slow workers hold and commit its leases. */
public final class FailoverStormScenario implements Scenario {
  private static final int LEASE_COUNT = 500_000;
  private static final int HANDLER_SECONDS = 20;
  private static final int WARMUP_SECONDS = HANDLER_SECONDS + 5;
  private static final int FAULT_SECONDS = 2;
  private static final int MEASURED_SECONDS = 8;

  private final Fault fault;

  /** How the broker fails. */
  public enum Fault {
    KILL,
    PAUSE,
    PARTITION
  }

  public FailoverStormScenario(Fault fault) {
    this.fault = fault;
  }

  @Override
  public String getName() {
    return "failover-storm"
        + (fault == Fault.KILL ? "" : "-" + fault.name().toLowerCase(Locale.ROOT));
  }

  @Override
  public String getDescription() {
    return "A broker with 500,000 leases %s while slow workers commit."
        .formatted(
            switch (fault) {
              case KILL -> "is killed";
              case PAUSE -> "is paused";
              case PARTITION -> "silently loses its network";
            });
  }

  @Override
  public void run(ScenarioContext context, ScenarioReport report) throws IOException {
    int leaseCount = context.applyScale(LEASE_COUNT);
    List<Runnable> faultsByBroker = new ArrayList<>();
    try (LocalCluster cluster =
            context.startCluster(3, broker -> faultsByBroker.add(prepareFault(broker)));
        BrokerProbe probe = new BrokerProbe(cluster);
        LoadRun run = context.connectLoad(cluster, createWorkload(leaseCount))) {
      context.warmUp(cluster, report);
      run.createQueues();
      Leaders.moveAllLeaders(probe.getClient(), cluster.getBroker(0));
      run.start(Instant.now());
      run.sleepUntilMeasuredTime(FAULT_SECONDS);
      double heldCount = probe.readMetric(MetricNames.ACTIVE_LEASES).findFirst().orElseThrow();
      report.expectAtLeast("failed_broker.leases", heldCount, leaseCount);
      probe.checkResidentMemory(report, "before_fault");
      faultsByBroker.get(0).run();

      LoadResult result = report.expectVerified(run.finishAndVerify());
      report.expectAtLeast(
          "storm.original_token_percent", 100 * (1 - result.redeliveries() / heldCount), 99.9);
      report.expectAtMost("storm.max_stall_ms", result.lastStep().maxStallMs(), 750);
      probe.checkResidentMemory(report, "after_fault");
    }
  }

  private Runnable prepareFault(LocalBroker broker) {
    return switch (fault) {
      case KILL -> () -> broker.getProcess().kill();
      case PAUSE -> () -> broker.getProcess().pause();
      case PARTITION -> FaultInjector.attach(broker)::dropAllTraffic;
    };
  }

  private static WorkloadBuilder createWorkload(int leaseCount) {
    return MassLeaseWorkload.create("storm")
        .setLoad(1.05 * leaseCount / HANDLER_SECONDS, WARMUP_SECONDS, MEASURED_SECONDS)
        .setHandlerTime(HANDLER_SECONDS * 1000, WARMUP_SECONDS * 1000)
        .setStageField("lease_ms", 2 * HANDLER_SECONDS * 1000);
  }
}
