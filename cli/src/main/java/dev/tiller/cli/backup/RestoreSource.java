package dev.tiller.cli.backup;

import dev.tiller.cli.common.Table;
import dev.tiller.client.admin.BackupProgress;
import dev.tiller.client.admin.RestoreOptions;
import java.time.Instant;
import picocli.CommandLine.Option;

/** The options that form a cluster from a backup. */
public final class RestoreSource {
  @Option(
      names = "--restore-from",
      required = true,
      paramLabel = "LOCATION",
      description = "Load a backup, which every broker must reach. " + Locations.DESCRIPTION)
  private String location = "";

  @Option(
      names = "--backup-id",
      paramLabel = "ID",
      description = "The backup to load. Default: the newest complete one.")
  private String backupId = "";

  /** Returns the options, in which a {@code replicaCount} of 0 selects the default. */
  public RestoreOptions toOptions(int replicaCount) {
    return new RestoreOptions(Locations.parseLocation(location), backupId, replicaCount);
  }

  /** Returns a line about an unfinished or a finished restore. */
  public static String describeProgress(BackupProgress progress) {
    if (progress.alreadyFormed()) {
      return "Cluster %s was already formed from backup %s, and keeps its changes since then."
          .formatted(progress.clusterId(), progress.backupId());
    }
    if (progress.backupId().isEmpty()) {
      return "Comparing the backups to find the newest one; --backup-id skips this.";
    }
    return progress.clusterId().isEmpty()
        ? "Loaded %s of %s from backup %s."
            .formatted(
                Table.formatSize(progress.copiedBytes()),
                Table.formatSize(progress.totalBytes()),
                progress.backupId())
        : "Formed cluster %s from backup %s, taken at %s."
            .formatted(
                progress.clusterId(),
                progress.backupId(),
                Instant.ofEpochMilli(progress.createdAtMs()));
  }
}
