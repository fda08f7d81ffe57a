package dev.tiller.client.admin;

/**
 * The state of a backup or a restore.
 *
 * @param createdAtMs the backup has everything that was saved before this time
 * @param totalBytes an estimate while a backup runs; a restore counts every replica
 * @param clusterId the cluster that was backed up or formed; empty until the work is complete
 * @param alreadyFormed an earlier request completed the restore, and the changes since then remain
 */
public record BackupProgress(
    String backupId,
    long createdAtMs,
    long copiedBytes,
    long totalBytes,
    String clusterId,
    boolean alreadyFormed) {}
