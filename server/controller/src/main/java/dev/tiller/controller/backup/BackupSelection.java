package dev.tiller.controller.backup;

import dev.tiller.backup.BackupLocation;
import dev.tiller.backup.BackupReader;
import dev.tiller.backup.InvalidBackupException;
import dev.tiller.controller.wire.ClusterRecord;
import dev.tiller.protocol.FeatureLevel;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Opens the backup that a restore loads, and refuses to guess the newest one. Below {@link
 * FeatureLevel#V5}, an ID may come from a wall clock alone, so the cut numbers of all other backups
 * must confirm it. Thread-safe.
 */
public final class BackupSelection {
  /** The backups from {@code backupId} down to {@code lastComparedId} are not newer than it. */
  private record Comparison(String location, String backupId, String lastComparedId) {}

  private volatile @Nullable Comparison unfinishedComparison;

  /** Like {@link #tryOpenBackup} without a deadline. */
  public static BackupReader openBackup(BackupLocation location, String backupId)
      throws IOException {
    return new BackupSelection().tryOpenBackup(location, backupId, () -> false).orElseThrow();
  }

  /**
   * Like {@link BackupReader#openBackup}, but returns nothing if {@code isDeadlineReached} while
   * backups remain to be compared. The next call continues with those.
   */
  public Optional<BackupReader> tryOpenBackup(
      BackupLocation location, String backupId, BooleanSupplier isDeadlineReached)
      throws IOException {
    BackupReader backup = BackupReader.openBackup(location, backupId);
    boolean isConfirmed =
        !backupId.isEmpty()
            || backup.getManifest().getDataFormat() >= FeatureLevel.V5
            || compareBackups(location, backup, isDeadlineReached);
    return isConfirmed ? Optional.of(backup) : Optional.empty();
  }

  /** Returns whether all are compared, or throws if one is newer than {@code backup}. */
  private boolean compareBackups(
      BackupLocation location, BackupReader backup, BooleanSupplier isDeadlineReached)
      throws IOException {
    String backupId = backup.getManifest().getBackupId();
    Comparison previous = unfinishedComparison;
    String lastComparedId =
        previous != null
                && previous.location().equals(location.toString())
                && previous.backupId().equals(backupId)
            ? previous.lastComparedId()
            : backupId;
    ClusterRecord cluster = BackupCatalog.readCatalog(backup).cluster();
    List<String> remainingIds =
        BackupReader.listBackupIds(location).stream()
            .filter(otherId -> otherId.compareTo(lastComparedId) < 0)
            .toList();
    for (String otherId : remainingIds) {
      ClusterRecord other = findCluster(location, otherId);
      if (other != null
          && other.getClusterId().equals(cluster.getClusterId())
          && other.getCutNumber() > cluster.getCutNumber()) {
        throw new InvalidBackupException(
            ("backup %s has the highest ID, but backup %s was made after it, so a clock was wrong;"
                    + " choose one with --backup-id")
                .formatted(backupId, otherId));
      }
      if (isDeadlineReached.getAsBoolean()) {
        unfinishedComparison = new Comparison(location.toString(), backupId, otherId);
        return false;
      }
    }
    unfinishedComparison = null;
    return true;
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
