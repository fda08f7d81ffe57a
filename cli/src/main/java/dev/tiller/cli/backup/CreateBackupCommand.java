package dev.tiller.cli.backup;

import dev.tiller.cli.common.ByteCount;
import dev.tiller.cli.common.ClientCommand;
import dev.tiller.cli.common.Table;
import dev.tiller.client.TillerClient;
import dev.tiller.client.admin.BackupProgress;
import java.time.Instant;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The {@code tiller backup create} command. */
@Command(
    name = "create",
    description = {
      "Write a consistent backup of a running cluster. Every broker must reach the location.",
      "It cancels a backup that is running."
    },
    footer = {
      "  tiller backup create --to /mnt/backups",
      "  tiller backup create --to s3://backups/tiller --max-rate 200MiB"
    })
final class CreateBackupCommand extends ClientCommand {
  @Option(
      names = "--to",
      required = true,
      paramLabel = "LOCATION",
      description = Locations.DESCRIPTION)
  private String location = "";

  @Option(
      names = "--max-rate",
      paramLabel = "SIZE",
      converter = ByteCount.class,
      description = "What each broker may upload per second, from 1MiB to 2047MiB. Default: 64MiB.")
  private @Nullable Integer maxBytesPerS;

  @Override
  protected void runCommand(TillerClient client) {
    if (maxBytesPerS != null && maxBytesPerS < 1 << 20) {
      throw createUsageError("--max-rate must be at least 1MiB");
    }
    BackupProgress result =
        client
            .getAdminClient()
            .createBackup(
                Locations.parseLocation(location),
                maxBytesPerS == null ? 0 : maxBytesPerS,
                this::printProgress)
            .join();
    printResult(
        result,
        "Created backup %s of %s. It has everything saved before %s."
            .formatted(
                result.backupId(),
                Table.formatSize(result.totalBytes()),
                Instant.ofEpochMilli(result.createdAtMs())));
  }

  private void printProgress(BackupProgress progress) {
    reportProgress(
        () ->
            progress.totalBytes() == 0
                ? "Waiting for the shards."
                : "Uploaded %s of about %s."
                    .formatted(
                        Table.formatSize(progress.copiedBytes()),
                        Table.formatSize(progress.totalBytes())));
  }
}
