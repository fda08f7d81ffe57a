package dev.tiller.verifier.chaos;

import dev.tiller.client.TillerClient;
import dev.tiller.localcluster.Directories;
import dev.tiller.localcluster.LocalBroker;
import dev.tiller.localcluster.LocalCluster;
import dev.tiller.verifier.recording.HistoryReport;
import dev.tiller.verifier.recording.Recording;
import dev.tiller.verifier.recording.RecordingOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Records and checks a history on a local cluster under faults. The workload's seed determines the
 * sequence of faults, but not their timing relative to the traffic.
 *
 * @param brokerCustomizer configures each broker, and may override the settings of this class
 */
public record ChaosRun(
    RecordingOptions options,
    Set<FaultKind> faults,
    int brokerCount,
    Consumer<LocalBroker> brokerCustomizer) {
  private static final Logger LOGGER = LoggerFactory.getLogger(ChaosRun.class);
  private static final Duration ADMIN_TIMEOUT = Duration.ofSeconds(3);
  private static final int MIN_REPLICATED_BROKER_COUNT = 3;

  /** Small enough that checkpoints, segment reuse and snapshots happen in most episodes. */
  private static final Map<String, String> BROKER_SETTINGS =
      Map.of(
          "control.planner.merge-delay-ms",
          "500",
          "replication.checkpoints.wal-bytes",
          Integer.toString(128 << 20),
          "replication.checkpoints.interval-ms",
          "3000",
          "replication.scrub.bytes-per-second",
          Integer.toString(128 << 20),
          "replication.scrub.interval-ms",
          "3000",
          "wal.max-segment-bytes",
          Integer.toString(16 << 20),
          "wal.max-spare-bytes",
          Integer.toString(256 << 20));

  public ChaosRun {
    if (brokerCount < MIN_REPLICATED_BROKER_COUNT
        && faults.stream().anyMatch(FaultKind::damagesDisk)) {
      throw new IllegalArgumentException(
          "wipe, rollback, corrupt and corrupt-shards need at least 3 brokers, but the count is "
              + brokerCount);
    }
  }

  /** Runs in a new subdirectory of {@code parentDirectory}, which remains if the run fails. */
  public HistoryReport runAndCheck(Path parentDirectory) throws IOException {
    Path directory =
        Files.createTempDirectory(Files.createDirectories(parentDirectory), "tiller-chaos-");
    LOGGER.info("Starting {} brokers. A failed run leaves its files in {}", brokerCount, directory);
    Path historyDirectory = directory.resolve("history");
    Map<String, Integer> faultCounts = recordHistory(directory, historyDirectory);
    LOGGER.info("Checking the history");
    HistoryReport report = HistoryReport.checkHistory(historyDirectory, faultCounts);
    if (report.passed()) {
      Directories.deleteRecursively(directory);
    }
    return report;
  }

  private Map<String, Integer> recordHistory(Path directory, Path historyDirectory)
      throws IOException {
    List<ChaosBroker> brokers = new ArrayList<>();
    try (LocalCluster cluster =
            LocalCluster.builder(brokerCount)
                .directory(directory)
                .configureBrokers(ChaosRun::applySettings)
                .configureBrokers(brokerCustomizer)
                .configureBrokers(broker -> brokers.add(new ChaosBroker(broker, faults)))
                .start();
        TillerClient client =
            TillerClient.builder(cluster.getBootstrap()).requestTimeout(ADMIN_TIMEOUT).build();
        Recording recording = new Recording(options, cluster.getBootstrap(), historyDirectory)) {
      recording.start();
      recording.getClock().sleepUntil(options.load().schedule().steps().get(0).startUs());
      FaultLog log = new FaultLog(recording.getClock());
      injectFaults(recording, new FaultScheduler(brokers, client.getAdminClient(), log), log);
      recording.finish();
      new ClusterRecovery(brokers, client.getAdminClient(), log).awaitRecovery();
      return log.getCounts();
    }
  }

  /** A returning follower gets snapshots from some leaders, and log entries from the others. */
  private static void applySettings(LocalBroker broker) {
    BROKER_SETTINGS.forEach(broker::putSetting);
    broker.putSetting(
        "replication.disk.wal-retention-ms", broker.getIndex() % 2 == 0 ? "30000" : "2000");
  }

  private void injectFaults(Recording recording, FaultScheduler scheduler, FaultLog log)
      throws IOException {
    Random seeds = new Random(options.load().workload().seed());
    FaultSequence sequence = new FaultSequence(faults, new Random(seeds.nextLong()));
    try (ClientFaults unused =
        new ClientFaults(recording, faults, log, new Random(seeds.nextLong()))) {
      while (!faults.isEmpty() && !recording.hasScheduleEnded()) {
        scheduler.runEpisode(sequence.drawEpisode(), new Random(seeds.nextLong()));
      }
    }
  }
}
