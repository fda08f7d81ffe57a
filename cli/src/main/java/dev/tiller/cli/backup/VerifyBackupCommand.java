package dev.tiller.cli.backup;

import dev.tiller.backup.BackupLocation;
import dev.tiller.backup.BackupReader;
import dev.tiller.backup.format.ShardBackup;
import dev.tiller.cli.common.Table;
import dev.tiller.controller.backup.BackupCatalog;
import dev.tiller.controller.backup.BackupSelection;
import java.io.IOException;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The {@code tiller backup verify} command. */
@Command(
    name = "verify",
    description = "Read a whole backup and check its checksums. It fails for any damage.",
    footer = "  tiller backup verify --from s3://backups/tiller")
final class VerifyBackupCommand extends LocationCommand {
  private static final int THREAD_COUNT = 8;
  private static final int PROGRESS_INTERVAL_S = 3;

  @Option(
      names = "--backup-id",
      paramLabel = "ID",
      description = "The backup to verify. Default: the newest complete one.")
  private String backupId = "";

  @Override
  protected void runCommand(BackupLocation location) throws IOException, InterruptedException {
    BackupReader backup = BackupSelection.openBackup(location, backupId);
    BackupCatalog.readCatalog(backup);
    ExecutorService executor = Executors.newFixedThreadPool(THREAD_COUNT);
    try {
      verifyShards(backup, new ExecutorCompletionService<>(executor));
    } catch (ExecutionException e) {
      throw e.getCause() instanceof IOException cause ? cause : new IOException(e);
    } finally {
      executor.shutdownNow();
    }
    BackupSummary summary = BackupSummary.describeComplete(backup);
    printResult(
        summary,
        out ->
            out.printf(
                "Backup %s is intact: %s in %d shards.%n",
                summary.backupId(), Table.formatSize(backup.getSizeBytes()), summary.shardCount()));
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The completion service returns each future.
  private void verifyShards(BackupReader backup, CompletionService<ShardBackup> tasks)
      throws ExecutionException, InterruptedException {
    AtomicLong verifiedBytes = new AtomicLong();
    for (ShardBackup shard : backup.getManifest().getShardsList()) {
      tasks.submit(
          () -> {
            backup.verifyShard(shard, verifiedBytes::addAndGet);
            return shard;
          });
    }
    long nextReportNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(PROGRESS_INTERVAL_S);
    for (int pendingCount = backup.getManifest().getShardsCount(); pendingCount > 0; ) {
      Future<ShardBackup> finished =
          tasks.poll(nextReportNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
      if (finished != null) {
        finished.get();
        pendingCount--;
      } else {
        nextReportNanos += TimeUnit.SECONDS.toNanos(PROGRESS_INTERVAL_S);
        printNotice(
            "Verified %s of %s."
                .formatted(
                    Table.formatSize(verifiedBytes.get()),
                    Table.formatSize(backup.getSizeBytes())));
      }
    }
  }
}
