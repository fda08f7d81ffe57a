package dev.tiller.controller.backup;

import com.google.common.collect.Iterables;
import dev.tiller.backup.BackupLocation;
import dev.tiller.backup.BackupReader;
import dev.tiller.backup.InvalidBackupException;
import dev.tiller.controller.wire.ClusterRecord;
import dev.tiller.protocol.FeatureLevel;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Opens the backup that a restore loads, and refuses to guess the newest one. Below {@link
 * FeatureLevel#V5}, an ID may come from a wall clock alone, so the cut numbers of all other backups
 * must confirm it. Thread-safe.
 */
public final class BackupSelection {
  /** Bounds the catalogs that each attempt of a restore reads. */
  private static final int MAX_COMPARED_COUNT = 32;

  /** The backups from {@code backupId} down to {@code lastComparedId} are not newer than it. */
  private record Comparison(String location, String backupId, String lastComparedId) {}

  private volatile @Nullable Comparison unfinishedComparison;

  /** Repeats {@link #tryOpenBackup} until it has a result. */
  public static BackupReader openBackup(BackupLocation location, String backupId)
      throws IOException {
    BackupSelection selection = new BackupSelection();
    Optional<BackupReader> backup;
    do {
      backup = selection.tryOpenBackup(location, backupId);
    } while (backup.isEmpty());
    return backup.get();
  }

  /**
   * Like {@link BackupReader#openBackup}, but returns nothing while backups remain to be compared.
   * The next call continues with those.
   */
  public Optional<BackupReader> tryOpenBackup(BackupLocation location, String backupId)
      throws IOException {
    BackupReader backup = BackupReader.openBackup(location, backupId);
    boolean isConfirmed =
        !backupId.isEmpty()
            || backup.getManifest().getDataFormat() >= FeatureLevel.V5
            || compareNextBackups(location, backup);
    return isConfirmed ? Optional.of(backup) : Optional.empty();
  }

  /** Returns whether all are compared, or throws if one is newer than {@code backup}. */
  private boolean compareNextBackups(BackupLocation location, BackupReader backup)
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
    for (String otherId : Iterables.limit(remainingIds, MAX_COMPARED_COUNT)) {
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
    boolean isFinished = remainingIds.size() <= MAX_COMPARED_COUNT;
    unfinishedComparison =
        isFinished
            ? null
            : new Comparison(
                location.toString(), backupId, remainingIds.get(MAX_COMPARED_COUNT - 1));
    return isFinished;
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
