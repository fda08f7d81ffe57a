package dev.tiller.backup;

import static com.google.common.base.Preconditions.checkArgument;

import dev.tiller.backup.format.BackupManifest;
import dev.tiller.backup.format.ShardBackup;
import dev.tiller.shard.KeyRange;
import java.io.IOException;
import java.util.Collection;
import java.util.Comparator;
import java.util.Map;
import java.util.Optional;

/**
 * Writes one backup: a file for each shard, and then the manifest. The catalog is the rows of the
 * controller's shard. Thread-safe, and several processes may write the shards of one backup.
 */
public final class BackupWriter {
  private final BackupLocation location;
  private final String backupId;

  /** Takes a {@code backupId} from {@link BackupIds#createId}. */
  public BackupWriter(BackupLocation location, String backupId) {
    checkArgument(BackupIds.isValid(backupId), "invalid backup ID %s", backupId);
    this.location = location;
    this.backupId = backupId;
  }

  /**
   * Starts a shard's file.
   *
   * @param writerId distinguishes the attempts to write this shard, so that none replaces the file
   *     of another
   */
  public ShardWriter createShardWriter(int shardId, KeyRange range, long writerId)
      throws IOException {
    String path = backupId + "/shard-" + shardId + "-" + Long.toHexString(writerId) + ".rows";
    return new ShardWriter(location, path, shardId, range);
  }

  /**
   * Completes the backup.
   *
   * @param shards the results of {@link ShardWriter#commit}, in any order
   * @throws InvalidBackupException unless the shards cover each route key once
   */
  public BackupManifest writeManifest(
      String clusterId, long createdAtMs, int dataFormat, Collection<ShardBackup> shards)
      throws IOException {
    return writeManifest(clusterId, createdAtMs, dataFormat, shards, Map.of());
  }

  /** Completes the files of a recovery in place, if {@code walEndPositions} is not empty. */
  public BackupManifest writeManifest(
      String clusterId,
      long createdAtMs,
      int dataFormat,
      Collection<ShardBackup> shards,
      Map<Integer, Long> walEndPositions)
      throws IOException {
    BackupManifest manifest =
        BackupManifest.newBuilder()
            .setBackupId(backupId)
            .setClusterId(clusterId)
            .setCreatedAtMs(createdAtMs)
            .setDataFormat(dataFormat)
            .putAllWalEndPositions(walEndPositions)
            .addAllShards(
                shards.stream().sorted(Comparator.comparingLong(ShardBackup::getStartKey)).toList())
            .build();
    Manifests.writeManifest(location, manifest);
    if (!Manifests.readManifest(location, backupId).equals(Optional.of(manifest))) {
      throw new IOException(location + " does not return the manifest that it has accepted");
    }
    return manifest;
  }
}
