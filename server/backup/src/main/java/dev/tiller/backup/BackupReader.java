package dev.tiller.backup;

import dev.tiller.backup.format.BackupManifest;
import dev.tiller.backup.format.RowFile;
import dev.tiller.backup.format.ShardBackup;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.LongConsumer;

/** Reads one complete backup. Methods block, and may be called from any thread. */
public final class BackupReader {
  private final BackupLocation location;
  private final BackupManifest manifest;

  private BackupReader(BackupLocation location, BackupManifest manifest) {
    this.location = location;
    this.manifest = manifest;
  }

  /** Returns the IDs of all backups, including incomplete ones, newest first. */
  public static List<String> listBackupIds(BackupLocation location) throws IOException {
    return location.listDirectories().stream()
        .filter(BackupIds::isValid)
        .sorted(Comparator.reverseOrder())
        .toList();
  }

  /**
   * Reads the manifest of a backup, and returns nothing if it has none.
   *
   * @throws InvalidBackupException if the manifest is damaged
   */
  public static Optional<BackupReader> findBackup(BackupLocation location, String backupId)
      throws IOException {
    if (!BackupIds.isValid(backupId)) {
      throw new InvalidBackupException("\"" + backupId + "\" is not a backup ID");
    }
    return Manifests.readManifest(location, backupId)
        .map(manifest -> new BackupReader(location, manifest));
  }

  /**
   * Reads the manifest of a backup, which no recovery in place is.
   *
   * @param backupId empty for the newest backup that has a manifest
   * @throws InvalidBackupException if there is no such backup, or its manifest is damaged
   */
  public static BackupReader openBackup(BackupLocation location, String backupId)
      throws IOException {
    for (String candidateId : backupId.isEmpty() ? listBackupIds(location) : List.of(backupId)) {
      Optional<BackupReader> backup = findBackup(location, candidateId);
      if (backup.isPresent() && !backup.get().isInPlaceRecovery()) {
        return backup.get();
      }
    }
    throw new InvalidBackupException(
        location
            + " has no complete backup"
            + (backupId.isEmpty()
                ? "; a location is the parent of the backups' directories"
                : " " + backupId));
  }

  /** Returns the size of a shard's files. */
  public static long getSizeBytes(ShardBackup shard) {
    return shard.getFilesList().stream().mapToLong(RowFile::getSizeBytes).sum();
  }

  public BackupManifest getManifest() {
    return manifest;
  }

  /** Returns whether it has only the shards that a recovery in place replaces. */
  public boolean isInPlaceRecovery() {
    return manifest.getWalEndPositionsCount() > 0;
  }

  /** Returns the size of all row files. */
  public long getSizeBytes() {
    return manifest.getShardsList().stream().mapToLong(BackupReader::getSizeBytes).sum();
  }

  /** Starts to read one of the manifest's shards. */
  public ShardReader openShard(ShardBackup shard) throws IOException {
    return new ShardReader(location, shard);
  }

  /**
   * Reads all rows of a shard, and throws {@link InvalidBackupException} for any damage.
   *
   * @param onBlockRead receives the size of each block
   */
  public void verifyShard(ShardBackup shard, LongConsumer onBlockRead) throws IOException {
    try (ShardReader reader = openShard(shard)) {
      long reportedBytes = 0;
      while (reader.readRow() != null) {
        if (reader.getReadBytes() > reportedBytes) {
          onBlockRead.accept(reader.getReadBytes() - reportedBytes);
          reportedBytes = reader.getReadBytes();
        }
      }
    }
  }
}
