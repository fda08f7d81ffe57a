package dev.tiller.client.admin;

/**
 * The source of a restored cluster.
 *
 * @param backupId empty for the newest complete backup
 * @param replicaCount 1, 3 or 5 replicas per shard; 0 selects the backup's count, and at least 3 on
 *     several brokers
 */
public record RestoreOptions(BackupLocation location, String backupId, int replicaCount) {
  /** Restores the newest backup with the default replica count. */
  public static RestoreOptions of(BackupLocation location) {
    return new RestoreOptions(location, "", 0);
  }

  /** Returns a copy with another {@code backupId}. */
  public RestoreOptions withBackupId(String backupId) {
    return new RestoreOptions(location, backupId, replicaCount);
  }

  /** Returns a copy with another {@code replicaCount}. */
  public RestoreOptions withReplicaCount(int replicaCount) {
    return new RestoreOptions(location, backupId, replicaCount);
  }
}
