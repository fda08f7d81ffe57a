package dev.tiller.verifier.scenario.scale;

import dev.tiller.localcluster.Leaders;
import dev.tiller.localcluster.LocalCluster;
import dev.tiller.localcluster.Waiting;
import dev.tiller.verifier.load.LoadRun;
import dev.tiller.verifier.measurement.Event;
import dev.tiller.verifier.measurement.MetricNames;
import dev.tiller.verifier.scenario.Scenario;
import dev.tiller.verifier.scenario.ScenarioContext;
import dev.tiller.verifier.scenario.ScenarioReport;
import dev.tiller.verifier.workload.WorkloadBuilder;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.CompletableFuture;

/** Lets all leases of one broker expire while their holders and replacement workers both commit. */
public final class ExpiryStormScenario implements Scenario {
  private static final int LEASE_COUNT = 500_000;
  private static final int LEASE_MS = 30_000;
  private static final int LATE_HANDLER_MS = LEASE_MS + 1000;
  private static final int REPLACEMENT_HANDLER_MS = 100;
  private static final int REPLACEMENT_CONCURRENCY = 30;

  /** Covers the other queues' warm-up. An earlier start would dilute their percentile. */
  private static final int OTHER_QUEUES_LEAD_SECONDS = 4;

  @Override
  public String getName() {
    return "expiry-storm";
  }

  @Override
  public String getDescription() {
    return "The holders of 500,000 leases pass their deadlines and race their replacements.";
  }

  @Override
  public void run(ScenarioContext context, ScenarioReport report) throws IOException {
    int leaseCount = context.applyScale(LEASE_COUNT);
    // Messages that share a key are not leased together, so the backlog needs a margin.
    WorkloadBuilder workload =
        MassLeaseWorkload.create("storm")
            .setLoad(0, 0, 1)
            .setField("backlog_messages", leaseCount + leaseCount / 100)
            .setHandlerTime(LATE_HANDLER_MS, LATE_HANDLER_MS)
            .setStageField("lease_ms", LEASE_MS);
    try (LocalCluster cluster = context.startCluster(3);
        BrokerProbe probe = new BrokerProbe(cluster);
        LoadRun run = context.connectLoad(cluster, workload)) {
      context.warmUp(cluster, report);
      run.createQueues();
      Leaders.moveAllLeaders(probe.getClient(), cluster.getBroker(0));
      run.sendBacklog();
      run.start(Instant.now());
      Waiting.requireWithin(
          leaseCount + " deliveries",
          Duration.ofMillis(LEASE_MS),
          () -> run.countEvents(Event.DELIVERY) >= leaseCount);
      run.sleepUntilMeasuredTime(LEASE_MS / 1000.0 - OTHER_QUEUES_LEAD_SECONDS);
      try (QuietQueues quiet = new QuietQueues(context, cluster, "other_queues")) {
        raceReplacements(run, workload, probe, report);
        quiet.finishAndCheck(report);
      }
      report.expectVerified(run.finishAndVerify());
      probe.checkResidentMemory(report, "storm");
    }
  }

  private static void raceReplacements(
      LoadRun run, WorkloadBuilder workload, BrokerProbe probe, ScenarioReport report) {
    CompletableFuture<Void> lateWorkers = run.closeWorkers(Duration.ofMillis(3L * LEASE_MS));
    run.sleepUntilMeasuredTime(LEASE_MS / 1000.0 - 1);
    long lateCount = run.countEvents(Event.DELIVERY);
    workload
        .setHandlerTime(REPLACEMENT_HANDLER_MS, REPLACEMENT_HANDLER_MS)
        .setStageField("concurrency", REPLACEMENT_CONCURRENCY);
    run.startWorkers(0, workload.build().stages().get(0));
    lateWorkers.join();
    report.expectAtLeast(
        "storm.rejected_late_commits",
        (double) run.countEvents(Event.REJECTED_COMMIT),
        (double) lateCount);

    Waiting.requireWithin(
        lateCount + " expired leases",
        Duration.ofMillis(LEASE_MS),
        () -> probe.readMetric("tiller.leases.expired").sum() >= lateCount);
    // A handler's slot is reused while its commit is pending, so a slot can hold two leases.
    report.expectAtMost(
        "storm.leases_during_redelivery",
        probe.readMetric(MetricNames.ACTIVE_LEASES).sum(),
        2 * MassLeaseWorkload.WORKER_COUNT * REPLACEMENT_CONCURRENCY);
    run.awaitCommits(run.countEvents(Event.SAVED_SEND));
  }
}
