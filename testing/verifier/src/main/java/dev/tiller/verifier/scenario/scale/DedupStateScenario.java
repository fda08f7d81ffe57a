package dev.tiller.verifier.scenario.scale;

import com.google.common.math.Stats;
import dev.tiller.localcluster.Directories;
import dev.tiller.localcluster.Leaders;
import dev.tiller.localcluster.LocalBroker;
import dev.tiller.localcluster.LocalCluster;
import dev.tiller.localcluster.Waiting;
import dev.tiller.verifier.fault.FaultInjector;
import dev.tiller.verifier.scenario.Scenario;
import dev.tiller.verifier.scenario.ScenarioContext;
import dev.tiller.verifier.scenario.ScenarioReport;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** Opens millions of producer sessions, and replays their requests after each kind of recovery. */
public final class DedupStateScenario implements Scenario {
  private static final int SESSIONS_OF_EACH_KIND = 1_000_000;
  private static final int TRANSIENT_FACTOR = 10;
  private static final Duration PARTITION_TIME = Duration.ofSeconds(35);
  private static final Duration SHORT_RETENTION = Duration.ofSeconds(40);
  private static final double MAX_MEMORY_GROWTH_MIB = 64;
  private static final int COMPARED_SAMPLE_COUNT = 3;

  /** 5 bytes for each transient session that a broker leads. */
  private static final double MAX_IDLE_HEAP_GROWTH_MIB = 16;

  /** The store's cache and memtables, which are bounded, fill during these rounds. */
  private static final int NATIVE_WARM_UP_ROUND_COUNT = 7;

  /** 11 bytes for each session of the later rounds. */
  private static final double MAX_NATIVE_GROWTH_MIB = 32;

  @Override
  public String getName() {
    return "dedup-state";
  }

  @Override
  public String getDescription() {
    return "12 million producer sessions use bounded memory, and no replayed send is stored twice.";
  }

  @Override
  public void run(ScenarioContext context, ScenarioReport report) throws IOException {
    int kindCount = context.applyScale(SESSIONS_OF_EACH_KIND);
    List<FaultInjector> injectors = new ArrayList<>();
    try (LocalCluster cluster =
            context.startCluster(3, broker -> injectors.add(FaultInjector.attach(broker)));
        BrokerProbe probe = new BrokerProbe(cluster)) {
      SessionLoad load = new SessionLoad(cluster, probe.getClient());
      double seconds = BrokerProbe.measureSeconds(() -> load.openSessions(2 * kindCount, true));
      report.expectAtLeast("sessions_per_s", 2 * kindCount / seconds, 10_000);

      Phases phases = new Phases(context, report, cluster, probe, load);
      phases.replayAfterPartition(injectors.get(0));
      phases.replayAfterSnapshot();
      probe.checkResidentMemory(report, "retained_sessions");
      probe.restartAllBrokers(() -> {});
      phases.checkReplay("restart");
      phases.trimSessions(kindCount);
      phases.checkReplay("trimming");
      report.expectAtMost("lost_or_duplicated_messages", load.countViolations(), 0);
      probe.checkResidentMemory(report, "transient_sessions");
    }
  }

  private record Phases(
      ScenarioContext context,
      ScenarioReport report,
      LocalCluster cluster,
      BrokerProbe probe,
      SessionLoad load) {

    /** The isolated broker leads every shard before the partition, and again for the replay. */
    void replayAfterPartition(FaultInjector firstBroker) {
      Leaders.moveAllLeaders(probe.getClient(), cluster.getBroker(0));
      firstBroker.dropAllTraffic();
      load.openSessions(context.applyScale(20_000) * 2, true);
      Waiting.sleep(PARTITION_TIME);
      firstBroker.restoreTraffic();
      cluster.awaitReady();
      Leaders.moveAllLeaders(probe.getClient(), cluster.getBroker(0));
      checkReplay("partition");
    }

    /** The replay is answered by a broker that has received all its data as snapshots. */
    void replayAfterSnapshot() {
      LocalBroker broker = cluster.getBroker(1);
      broker.getProcess().kill();
      Directories.deleteRecursively(broker.getDataDirectory());
      broker.start();
      cluster.awaitReady();
      Leaders.moveAllLeaders(probe.getClient(), broker);
      checkReplay("snapshot");
      probe.getClient().getAdminClient().setBalancingEnabled(true).join();
    }

    void trimSessions(int kindCount) throws IOException {
      String retentionMs = Long.toString(SHORT_RETENTION.toMillis());
      probe.restartAllBrokers(
          () ->
              cluster
                  .getBrokers()
                  .forEach(b -> b.putSetting("queue.timing.session-retention-ms", retentionMs)));
      double idleHeapMib = probe.measureIdleHeapMib();
      report.addFigure("retained_sessions.idle_heap_mib", idleHeapMib);
      openTransientSessions(kindCount);

      try (QuietQueues steady = new QuietQueues(context, cluster, "steady_producer")) {
        report.addFigure("mass_expiry.sessions", countUntrimmedSessions());
        Waiting.waitUntil(() -> countUntrimmedSessions() <= 0, SHORT_RETENTION.multipliedBy(5));
        steady.finishAndCheck(report);
      }
      report.expectAtMost("mass_expiry.remaining_sessions", countUntrimmedSessions(), 0);
      report.expectAtMost(
          "mass_expiry.idle_heap_growth_mib",
          probe.measureIdleHeapMib() - idleHeapMib,
          MAX_IDLE_HEAP_GROWTH_MIB);
    }

    void checkReplay(String event) {
      report.expectAtMost("replay_after_" + event + ".stored_again", load.replaySample(), 0);
    }

    /**
     * Write buffers fill and empty with each checkpoint, so growth is the difference between the
     * means of the first and of the last samples.
     */
    private void openTransientSessions(int kindCount) throws IOException {
      List<Double> residentSamplesMib = new ArrayList<>();
      List<Double> samplesMib = new ArrayList<>();
      for (int round = 1; round <= TRANSIENT_FACTOR; round++) {
        load.openSessions(kindCount, false);
        double liveMib = probe.measureLiveHeapMib();
        samplesMib.add(liveMib);
        report.addFigure("transient_sessions.round_" + round + ".live_heap_mib", liveMib);
        double residentMib = probe.measureResidentMib();
        residentSamplesMib.add(residentMib);
        report.addFigure("transient_sessions.round_" + round + ".resident_mib", residentMib);
      }
      double earlyMib = Stats.meanOf(samplesMib.subList(0, COMPARED_SAMPLE_COUNT));
      double finalMib =
          Stats.meanOf(
              samplesMib.subList(TRANSIENT_FACTOR - COMPARED_SAMPLE_COUNT, TRANSIENT_FACTOR));
      report.expectAtMost(
          "transient_sessions.live_heap_growth_mib", finalMib - earlyMib, MAX_MEMORY_GROWTH_MIB);
      report.expectAtMost(
          "transient_sessions.native_growth_mib",
          residentSamplesMib.get(TRANSIENT_FACTOR - 1)
              - residentSamplesMib.get(NATIVE_WARM_UP_ROUND_COUNT - 1),
          MAX_NATIVE_GROWTH_MIB);
    }

    private double countUntrimmedSessions() {
      return load.getAnonymousCount() - probe.readMetric("tiller.sessions.expired").sum();
    }
  }
}
