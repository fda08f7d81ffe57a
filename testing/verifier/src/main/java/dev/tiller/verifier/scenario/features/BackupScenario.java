package dev.tiller.verifier.scenario.features;

import dev.tiller.client.admin.BackupLocation;
import dev.tiller.client.admin.BackupProgress;
import dev.tiller.localcluster.Directories;
import dev.tiller.localcluster.LocalCluster;
import dev.tiller.verifier.load.LoadResult;
import dev.tiller.verifier.load.LoadRun;
import dev.tiller.verifier.scenario.Scenario;
import dev.tiller.verifier.scenario.ScenarioContext;
import dev.tiller.verifier.scenario.ScenarioReport;
import dev.tiller.verifier.scenario.scale.PeakSearch;
import dev.tiller.verifier.workload.WorkloadBuilder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * Measures the main job at 60% of its peak, without and with a backup of a standing backlog, half
 * of which is in tails. The backup goes to {@code java.io.tmpdir}, which can be another device.
 */
public final class BackupScenario implements Scenario {
  private static final int BACKLOG_MESSAGE_COUNT = 2_500_000;
  private static final int BACKLOG_BODY_BYTES = 4000;
  private static final double PEAK_FRACTION = 0.6;
  private static final int WARMUP_SECONDS = 10;
  private static final int BASELINE_SECONDS = 25;
  private static final int MAX_BACKUP_SECONDS = 1800;

  @Override
  public String getName() {
    return "backup-under-load";
  }

  @Override
  public String getDescription() {
    return "A backup of 10 GB beside 60% of the peak at most doubles p99.";
  }

  @Override
  public void run(ScenarioContext context, ScenarioReport report) throws IOException {
    Path backupDirectory = Files.createTempDirectory("tiller-backup-");
    try (LocalCluster cluster = context.startLargeHeapCluster(3);
        ClosedLoopLoad backlog = new ClosedLoopLoad(cluster)) {
      int messageCount = context.applyScale(BACKLOG_MESSAGE_COUNT / 2);
      backlog.saveBacklog(messageCount, BACKLOG_BODY_BYTES, ClosedLoopLoad.FEW_KEYS);
      backlog.saveBacklog(messageCount, BACKLOG_BODY_BYTES, messageCount);
      // Cold code would lower the peak, and the backlog's compactions would raise the baseline.
      context.warmUp(cluster, report);
      double sendsPerSecond =
          PEAK_FRACTION
              * new PeakSearch(context, report, cluster)
                  .findPeak(new WorkloadBuilder("peak"))
                  .commitsPerS()
              / 2;
      LoadResult baseline =
          report.expectVerified(
              context.runLoad(
                  cluster,
                  new WorkloadBuilder("baseline")
                      .setLoad(sendsPerSecond, WARMUP_SECONDS, BASELINE_SECONDS)));
      double baselineP99Ms = baseline.lastStep().latencyMs().p99();
      report.addFigure("baseline.p99_ms", baselineP99Ms);
      WorkloadBuilder workload =
          new WorkloadBuilder("backup").setLoad(sendsPerSecond, WARMUP_SECONDS, MAX_BACKUP_SECONDS);
      try (LoadRun run = context.connectLoad(cluster, workload)) {
        run.prepareAndStart();
        run.sleepUntilMeasuredTime(0);
        long startNs = System.nanoTime();
        BackupProgress backup =
            backlog
                .getAdmin()
                .createBackup(
                    BackupLocation.ofDirectory(backupDirectory.toString()), 0, progress -> {})
                .join();
        run.stopSending();
        report.addFigure("backup.duration_s", (System.nanoTime() - startNs) / 1e9);
        report.addFigure("backup.size_gb", backup.copiedBytes() / 1e9);
        report.expectP99AtMost(report.expectVerified(run.finishAndVerify()), 2 * baselineP99Ms);
      }
    } finally {
      Directories.deleteRecursively(backupDirectory);
    }
  }
}
