package dev.tiller.cli.backup;

import dev.tiller.backup.ArchivedBackupException;
import dev.tiller.backup.BackupLocation;
import dev.tiller.backup.BackupReader;
import dev.tiller.backup.InvalidBackupException;
import dev.tiller.cli.common.Table;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;

/** The {@code tiller backup list} command. */
@Command(
    name = "list",
    description = "List the backups in a location, newest first. It reads only their manifests.",
    footer = "  tiller backup list --from s3://backups/tiller")
final class ListBackupsCommand extends LocationCommand {
  @Override
  protected void runCommand(BackupLocation location) throws IOException {
    List<BackupSummary> summaries = new ArrayList<>();
    for (String backupId : BackupReader.listBackupIds(location)) {
      summaries.add(describeBackup(location, backupId));
    }
    Table table = new Table().addRow("BACKUP", "STATUS", "CREATED", "CLUSTER", "SIZE");
    for (BackupSummary backup : summaries) {
      table.addRow(
          backup.backupId(),
          backup.status(),
          backup.createdAtMs() == null ? null : Instant.ofEpochMilli(backup.createdAtMs()),
          backup.clusterId(),
          backup.sizeBytes() == null ? null : Table.formatSize(backup.sizeBytes()));
    }
    printResult(Map.of("backups", summaries), table::printTo);
  }

  private static BackupSummary describeBackup(BackupLocation location, String backupId)
      throws IOException {
    try {
      return BackupReader.findBackup(location, backupId)
          .map(BackupSummary::describeComplete)
          .orElse(BackupSummary.describeUnusable(backupId, "incomplete"));
    } catch (ArchivedBackupException e) {
      return BackupSummary.describeUnusable(backupId, "archived");
    } catch (InvalidBackupException e) {
      return BackupSummary.describeUnusable(backupId, "invalid");
    }
  }
}
