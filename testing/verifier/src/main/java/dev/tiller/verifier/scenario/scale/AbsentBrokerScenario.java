package dev.tiller.verifier.scenario.scale;

import dev.tiller.localcluster.LocalBroker;
import dev.tiller.localcluster.LocalCluster;
import dev.tiller.localcluster.Waiting;
import dev.tiller.verifier.load.LoadRun;
import dev.tiller.verifier.measurement.Event;
import dev.tiller.verifier.scenario.Scenario;
import dev.tiller.verifier.scenario.ScenarioContext;
import dev.tiller.verifier.scenario.ScenarioReport;
import dev.tiller.verifier.workload.WorkloadBuilder;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.CompletableFuture;

/** Kills a broker while a backlog is sent, so that it misses a minute's worth of 5,000 sends/s. */
public final class AbsentBrokerScenario implements Scenario {
  private static final Duration ABSENCE = Duration.ofSeconds(60);
  private static final String PROPOSED_BYTES = "tiller.replication.proposed.bytes";
  private static final double BYTES_PER_MIB = 1 << 20;

  @Override
  public String getName() {
    return "absent-broker";
  }

  @Override
  public String getDescription() {
    return "A broker with a backlog of 5 GB is away for 60 s, and receives at most twice what it"
        + " missed.";
  }

  @Override
  public void run(ScenarioContext context, ScenarioReport report) throws IOException {
    int storedCount = context.applyScale(2_000_000);
    WorkloadBuilder workload =
        new WorkloadBuilder("drain")
            .setLoad(1, 0, 1)
            .setField("backlog_messages", storedCount + context.applyScale(300_000));
    try (LocalCluster cluster = context.startCluster(3);
        BrokerProbe probe = new BrokerProbe(cluster);
        LoadRun run = context.connectLoad(cluster, workload)) {
      run.createQueues();
      CompletableFuture<Void> sends = CompletableFuture.runAsync(run::sendBacklog);
      Waiting.requireWithin(
          storedCount + " saved messages",
          Duration.ofMinutes(10),
          () -> sends.isDone() || run.countEvents(Event.SAVED_SEND) >= storedCount);
      LocalBroker absent = cluster.getBrokers().get(2);
      absent.getProcess().kill();
      double proposedBytes = probe.readMetric(PROPOSED_BYTES).sum();
      Waiting.sleep(ABSENCE);
      sends.join();
      double missedMib = (probe.readMetric(PROPOSED_BYTES).sum() - proposedBytes) / BYTES_PER_MIB;

      absent.start();
      report.addFigure("catch_up_s", BrokerProbe.measureSeconds(cluster::awaitReady));

      report.addFigure("missed_mib", missedMib);
      report.expectAtMost(
          "received_mib",
          probe.readMetric(absent, "tiller.network.received.bytes") / BYTES_PER_MIB,
          2 * missedMib);
      report.addFigure(
          "snapshots", probe.readMetric(absent, "tiller.replication.snapshots.installed"));
      run.start(Instant.now());
      report.expectVerified(run.finishAndVerify());
    }
  }
}
