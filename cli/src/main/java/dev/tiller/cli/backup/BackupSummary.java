package dev.tiller.cli.backup;

import dev.tiller.backup.BackupReader;
import dev.tiller.backup.format.BackupManifest;
import org.jspecify.annotations.Nullable;

/**
 * What the commands print about a backup. Only a complete one has the last four values.
 *
 * @param status {@code complete}, {@code incomplete} without a manifest, {@code invalid}, {@code
 *     archived}, or {@code recovery} for the files of a recovery in place
 */
record BackupSummary(
    String backupId,
    String status,
    @Nullable String clusterId,
    @Nullable Long createdAtMs,
    @Nullable Long sizeBytes,
    @Nullable Integer shardCount) {

  static BackupSummary describeComplete(BackupReader backup) {
    BackupManifest manifest = backup.getManifest();
    return new BackupSummary(
        manifest.getBackupId(),
        backup.isInPlaceRecovery() ? "recovery" : "complete",
        manifest.getClusterId(),
        manifest.getCreatedAtMs(),
        backup.getSizeBytes(),
        manifest.getShardsCount());
  }

  static BackupSummary describeUnusable(String backupId, String status) {
    return new BackupSummary(backupId, status, null, null, null, null);
  }
}
