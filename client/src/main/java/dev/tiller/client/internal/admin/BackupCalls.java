package dev.tiller.client.internal.admin;

import dev.tiller.client.admin.BackupLocation;
import dev.tiller.client.admin.BackupProgress;
import dev.tiller.protocol.wire.BackupStatus;
import dev.tiller.protocol.wire.BackupStorage;
import dev.tiller.protocol.wire.ClusterReport;
import dev.tiller.protocol.wire.S3Credentials;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;

/** The common parts of the requests for backups and restores. */
public final class BackupCalls {
  private BackupCalls() {}

  /** Returns the wire form of {@code location}, with its credentials. */
  public static BackupStorage toStorage(BackupLocation location) {
    BackupStorage.Builder storage = BackupStorage.newBuilder().setUrl(location.url());
    BackupLocation.S3Access access = location.s3Access();
    if (access != null) {
      storage
          .setS3Endpoint(access.endpoint())
          .setS3Region(access.region())
          .setS3Credentials(
              S3Credentials.newBuilder()
                  .setAccessKeyId(access.accessKeyId())
                  .setSecretAccessKey(access.secretAccessKey())
                  .setSessionToken(access.sessionToken()));
    }
    return storage.build();
  }

  static String findLeaderAddress(ClusterReport report) {
    return report.getBrokersList().stream()
        .filter(broker -> broker.getBrokerId() == report.getControllerLeaderId())
        .findFirst()
        .orElse(report.getBrokers(0))
        .getAddress();
  }

  /** Repeats {@code request}, with the backup ID of its last answer, until the work is complete. */
  static CompletableFuture<BackupProgress> pollUntilComplete(
      String backupId,
      Function<String, CompletableFuture<BackupStatus>> request,
      Consumer<BackupProgress> onProgress) {
    CompletableFuture<BackupProgress> result = new CompletableFuture<>();
    pollStatus(backupId, /* mayHaveFormedCluster= */ false, request, onProgress, result);
    return result;
  }

  @SuppressWarnings("FutureReturnValueIgnored") // Every outcome reaches the result.
  private static void pollStatus(
      String backupId,
      boolean mayHaveFormedCluster,
      Function<String, CompletableFuture<BackupStatus>> request,
      Consumer<BackupProgress> onProgress,
      CompletableFuture<BackupProgress> result) {
    request
        .apply(backupId)
        .thenAccept(
            status -> {
              if (!status.getClusterId().isEmpty()) {
                // A later request may find the cluster that an earlier one of this call has formed.
                result.complete(
                    toProgress(
                        mayHaveFormedCluster
                            ? status.toBuilder().clearAlreadyFormed().build()
                            : status));
              } else if (!result.isDone()) {
                onProgress.accept(toProgress(status));
                // An answer without a backup ID has only compared backups.
                String selectedId = status.getBackupId();
                pollStatus(
                    selectedId,
                    mayHaveFormedCluster || !selectedId.isEmpty(),
                    request,
                    onProgress,
                    result);
              }
            })
        .exceptionally(
            failure -> {
              result.completeExceptionally(failure.getCause());
              return null;
            });
  }

  private static BackupProgress toProgress(BackupStatus status) {
    return new BackupProgress(
        status.getBackupId(),
        status.getCreatedAtMs(),
        status.getCopiedBytes(),
        status.getTotalBytes(),
        status.getClusterId(),
        status.getAlreadyFormed());
  }
}
