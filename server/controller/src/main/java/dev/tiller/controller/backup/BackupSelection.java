package dev.tiller.controller.backup;

import dev.tiller.backup.BackupIds;
import dev.tiller.backup.BackupLocation;
import dev.tiller.backup.BackupReader;
import dev.tiller.backup.InvalidBackupException;
import dev.tiller.controller.wire.ClusterRecord;
import dev.tiller.protocol.FeatureLevel;
import dev.tiller.protocol.Limits;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Opens the backup that a restore loads. */
public final class BackupSelection {
  /** Bounds the catalogs that each attempt of a restore reads. */
  private static final int MAX_COMPARED_COUNT = 32;

  private BackupSelection() {}

  /**
   * Like {@link BackupReader#openBackup}, but refuses to guess the newest backup. Below {@link
   * FeatureLevel#V5}, an ID may come from a wall clock alone, so the cut numbers must confirm it.
   *
   * @param nowMs the wall clock's time
   */
  public static BackupReader openBackup(BackupLocation location, String backupId, long nowMs)
      throws IOException {
    BackupReader backup = BackupReader.openBackup(location, backupId);
    if (backupId.isEmpty() && backup.getManifest().getDataFormat() < FeatureLevel.V5) {
      checkNewest(location, backup, nowMs);
    }
    return backup;
  }

  private static void checkNewest(BackupLocation location, BackupReader backup, long nowMs)
      throws IOException {
    String backupId = backup.getManifest().getBackupId();
    ClusterRecord cluster = BackupCatalog.readCatalog(backup).cluster();
    List<String> lowerIds =
        BackupReader.listBackupIds(location).stream()
            .filter(otherId -> otherId.compareTo(backupId) < 0)
            .toList();
    if (lowerIds.size() > MAX_COMPARED_COUNT
        && backupId.compareTo(BackupIds.createId(nowMs + Limits.MAX_REQUEST_AGE_MS, 0)) > 0) {
      throw new InvalidBackupException(
          ("backup %s has the highest ID, but is dated in the future, so one with a lower ID may"
                  + " be newer; choose one with --backup-id")
              .formatted(backupId));
    }
    for (String otherId : lowerIds.subList(0, Math.min(lowerIds.size(), MAX_COMPARED_COUNT))) {
      ClusterRecord other = findCluster(location, otherId);
      if (other != null
          && other.getClusterId().equals(cluster.getClusterId())
          && other.getCutNumber() > cluster.getCutNumber()) {
        throw new InvalidBackupException(
            ("backup %s has the highest ID, but backup %s was made after it, so a clock was wrong;"
                    + " choose one with --backup-id")
                .formatted(backupId, otherId));
      }
    }
  }

  /** Returns null for a backup that cannot be restored. */
  private static @Nullable ClusterRecord findCluster(BackupLocation location, String backupId)
      throws IOException {
    try {
      Optional<BackupReader> backup = BackupReader.findBackup(location, backupId);
      return backup.isEmpty() ? null : BackupCatalog.readCatalog(backup.get()).cluster();
    } catch (InvalidBackupException e) {
      return null;
    }
  }
}
