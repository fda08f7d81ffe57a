package dev.tiller.verifier.scenario.features;

import dev.tiller.client.TillerClient;
import dev.tiller.client.admin.BackupLocation;
import dev.tiller.client.admin.QueueStats;
import dev.tiller.client.admin.RestoreOptions;
import dev.tiller.localcluster.ChildProcess;
import dev.tiller.localcluster.Directories;
import dev.tiller.localcluster.LocalCluster;
import dev.tiller.localcluster.Waiting;
import dev.tiller.verifier.scenario.Scenario;
import dev.tiller.verifier.scenario.ScenarioContext;
import dev.tiller.verifier.scenario.ScenarioReport;
import dev.tiller.verifier.scenario.scale.BrokerProbe;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/**
 * Restores one broker from a backup in the page cache, and compares that with a direct write by
 * {@code dd} just before. The time counts from the request to a broker that has finished its start,
 * until it is ready. That of a {@code cluster init} is subtracted.
 */
public final class RestoreScenario implements Scenario {
  private static final int ROUND_COUNT = 3;

  private final int bodyBytes;
  private final int messageCount;
  private final int keyCount;

  public RestoreScenario(int bodyBytes, int messageCount, boolean hasDistinctKeys) {
    keyCount = hasDistinctKeys ? messageCount : ClosedLoopLoad.FEW_KEYS;
    this.bodyBytes = bodyBytes;
    this.messageCount = messageCount;
  }

  @Override
  public String getName() {
    return "restore-" + bodyBytes;
  }

  @Override
  public String getDescription() {
    return "A backup with bodies of %d bytes is restored at half of the disk's speed."
        .formatted(bodyBytes);
  }

  @Override
  public void run(ScenarioContext context, ScenarioReport report) throws IOException {
    Path directory = Files.createTempDirectory(context.temporaryParent(), "tiller-backup-");
    try {
      BackupLocation location = BackupLocation.ofDirectory(directory.toString());
      int expectedCount = context.applyScale(messageCount);
      String queue;
      long sizeBytes;
      try (LocalCluster cluster = context.startCluster(1);
          ClosedLoopLoad load = new ClosedLoopLoad(cluster)) {
        queue = load.saveBacklog(expectedCount, bodyBytes, keyCount);
        sizeBytes =
            load.getAdmin().createBackup(location, 1L << 31, progress -> {}).join().copiedBytes();
      }
      report.addFigure("restore.size_gb", sizeBytes / 1e9);
      RateComparison rates = new RateComparison(report, "restore.mb");
      for (int round = 0; round < ROUND_COUNT; round++) {
        double diskSeconds = measureDirectWrite(directory.resolve("probe"), sizeBytes);
        double emptySeconds =
            measureStart(context.createClusterBuilder(1, broker -> {}), cluster -> {});
        double totalSeconds =
            measureStart(
                context
                    .createClusterBuilder(1, broker -> {})
                    .restoreFrom(RestoreOptions.of(location), progress -> {}),
                cluster -> verifyCount(cluster, queue, expectedCount));
        report.addFigure("restore.round_" + (round + 1) + ".init_s", emptySeconds);
        rates.addRound(
            sizeBytes / 1e6 / diskSeconds, sizeBytes / 1e6 / (totalSeconds - emptySeconds));
      }
      rates.expectMedianRatio(0.5);
    } finally {
      Directories.deleteRecursively(directory);
    }
  }

  private static double measureDirectWrite(Path file, long sizeBytes) throws IOException {
    double seconds =
        BrokerProbe.measureSeconds(
            () ->
                ChildProcess.runUtility(
                    "dd",
                    "if=/dev/zero",
                    "of=" + file,
                    "bs=1M",
                    "count=" + (sizeBytes >> 20),
                    "oflag=direct",
                    "conv=fsync"));
    Files.delete(file);
    return seconds;
  }

  private static double measureStart(LocalCluster.Builder builder, Consumer<LocalCluster> verifier)
      throws IOException {
    AtomicLong startNs = new AtomicLong();
    builder.beforeForming(
        cluster -> {
          Waiting.requireWithin(
              "the broker's warm-up",
              Duration.ofMinutes(2),
              () -> cluster.getBroker(0).readLogTail().contains("Warmed up"));
          startNs.set(System.nanoTime());
        });
    try (LocalCluster cluster = builder.start()) {
      double seconds = (System.nanoTime() - startNs.get()) / 1e9;
      verifier.accept(cluster);
      return seconds;
    }
  }

  private static void verifyCount(LocalCluster cluster, String queue, int expectedCount) {
    try (TillerClient client = cluster.createClientBuilder().build()) {
      QueueStats stats = client.getAdminClient().getMessageAdmin().getQueueStats(queue).join();
      if (stats.ready() != expectedCount) {
        throw new IllegalStateException(
            "expected " + expectedCount + " messages, but got " + stats);
      }
    }
  }
}
