package dev.tiller.controller.agent;

import dev.tiller.backup.BackupIds;
import dev.tiller.backup.BackupReader;
import dev.tiller.backup.format.BackupManifest;
import dev.tiller.backup.format.ShardBackup;
import dev.tiller.controller.RefusalException;
import dev.tiller.controller.RequestChecks;
import dev.tiller.controller.backup.BackupCatalog;
import dev.tiller.controller.backup.BackupEnvironment;
import dev.tiller.controller.backup.BackupFailures;
import dev.tiller.controller.backup.RestoredMetadata;
import dev.tiller.controller.metadata.ClusterMetadata;
import dev.tiller.controller.wire.BootstrapPromise;
import dev.tiller.controller.wire.BrokerRecord;
import dev.tiller.controller.wire.ClusterRecord;
import dev.tiller.controller.wire.InternalRequest;
import dev.tiller.controller.wire.LoadBackup;
import dev.tiller.controller.wire.LoadProgress;
import dev.tiller.controller.wire.RestoreRecord;
import dev.tiller.controller.wire.ShardRecord;
import dev.tiller.protocol.Failures;
import dev.tiller.protocol.wire.AgentResponse;
import dev.tiller.protocol.wire.BackupStatus;
import dev.tiller.protocol.wire.Failure;
import dev.tiller.protocol.wire.FailureCode;
import dev.tiller.protocol.wire.Response;
import dev.tiller.protocol.wire.RestoreCluster;
import dev.tiller.protocol.wire.ShardRoute;
import dev.tiller.shard.Call;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;

/**
 * The steps that a restore adds to one attempt of {@link ClusterInitialization}: it plans the
 * cluster from a backup, and has the brokers load their shards before any of them gets an order. An
 * attempt answers with the progress after a few seconds, and the next one continues the same loads.
 * Owned by the agent's loop.
 */
final class RestoreCoordinator {
  private static final int POLL_INTERVAL_MS = 100;
  private static final int MAX_ATTEMPT_MS = 3000;

  private record Backup(BackupManifest manifest, BackupCatalog catalog) {}

  private final AgentContext context;
  private final Call call;
  private final RestoreCluster request;
  private final Map<String, BootstrapPromise> promises;
  private final long deadlineMs;
  private long totalBytes;
  private long remainingBytes;
  private int answerCount;
  private boolean isLoaded = true;
  private boolean failed;

  /** {@code promises} is a live view, by address, which is complete before the first call. */
  RestoreCoordinator(
      AgentContext context,
      Call call,
      RestoreCluster request,
      Map<String, BootstrapPromise> promises) {
    RequestChecks.checkStorage(request.getStorage());
    if (!request.getBackupId().isEmpty() && !BackupIds.isValid(request.getBackupId())) {
      throw new RefusalException(
          FailureCode.INVALID_REQUEST, "backup_id is not an ID that \"tiller backup list\" shows");
    }
    this.context = context;
    this.call = call;
    this.request = request;
    this.promises = promises;
    deadlineMs = context.getLoop().getMonotonicMs() + MAX_ATTEMPT_MS;
  }

  /** Returns what distinguishes the request from a plain init and from other restores. */
  String describeRequest() {
    return " restore " + request.getStorage().getUrl();
  }

  /** Returns whether {@code cluster} came from the requested backup. */
  boolean matchesBackup(ClusterRecord cluster) {
    return request.getBackupId().isEmpty()
        || request.getBackupId().equals(cluster.getRestore().getBackupId());
  }

  /**
   * Runs {@code onConfirmed} unless the request selects the newest backup and {@code cluster},
   * which {@link #matchesBackup}, came from another one.
   */
  void confirmBackup(ClusterRecord cluster, Runnable onConfirmed) {
    if (!request.getBackupId().isEmpty()) {
      onConfirmed.run();
      return;
    }
    String loadedId = cluster.getRestore().getBackupId();
    readBackup(
        "",
        newest -> {
          String newestId = newest.manifest().getBackupId();
          if (!newestId.equals(loadedId)) {
            throw new RefusalException(
                FailureCode.CONFLICT,
                ("the brokers belong to cluster %s, which came from backup %s, but the newest backup is %s."
                        + " To load that, empty their data directories. To finish an interrupted restore, give --backup-id %s")
                    .formatted(cluster.getClusterId(), loadedId, newestId, loadedId));
          }
          onConfirmed.run();
        });
  }

  /**
   * Plans a new cluster and has it loaded.
   *
   * @param identity that of a new empty cluster
   * @param previousLoad the load that the first broker to get an order has, or an empty one
   * @param onLoaded receives the records of the cluster, its brokers and its shards
   */
  void loadNewCluster(
      ClusterRecord identity,
      List<BrokerRecord> brokers,
      LoadBackup previousLoad,
      Consumer<ClusterMetadata> onLoaded) {
    readBackup(
        request.getBackupId(),
        backup -> {
          ClusterMetadata metadata =
              ClusterMetadata.fromRecords(
                  RestoredMetadata.createRecords(
                      completeIdentity(identity, backup, previousLoad),
                      brokers,
                      backup.manifest(),
                      backup.catalog()));
          startLoads(metadata, backup.manifest(), () -> onLoaded.accept(metadata));
        });
  }

  /** Has the shards of {@code metadata} loaded that still await their bootstrap. */
  void loadMissingShards(ClusterMetadata metadata, Runnable onLoaded) {
    readBackup(
        metadata.getCluster().getRestore().getBackupId(),
        backup -> startLoads(metadata, backup.manifest(), onLoaded));
  }

  void reportSuccess(ClusterRecord cluster) {
    sendStatus(
        createStatus(cluster)
            .setCopiedBytes(totalBytes)
            .setClusterId(cluster.getClusterId())
            .setAlreadyFormed(
                promises.values().stream().noneMatch(promise -> promise.getClusterId().isEmpty())));
  }

  /** While the newest backup is unknown, it answers with a status that has no backup ID. */
  private void readBackup(String backupId, Consumer<Backup> onRead) {
    BackupEnvironment backups = context.environment().backups();
    context
        .environment()
        .runWhenComplete(
            backups.submitTask(
                request.getStorage(),
                location -> {
                  BackupReader backup =
                      backups
                          .selection()
                          .tryOpenBackup(location, backupId, this::isDeadlineReached)
                          .orElse(null);
                  return backup == null
                      ? Optional.<Backup>empty()
                      : Optional.of(
                          new Backup(backup.getManifest(), BackupCatalog.readCatalog(backup)));
                }),
            backup -> {
              try {
                backup.ifPresentOrElse(onRead, () -> sendStatus(BackupStatus.newBuilder()));
              } catch (RefusalException refusal) {
                call.fail(refusal.getFailure());
              }
            },
            exception ->
                failCall(context.configuration().address(), BackupFailures.toFailure(exception)));
  }

  /** Callable from any thread. */
  private boolean isDeadlineReached() {
    return context.getLoop().getMonotonicMs() >= deadlineMs;
  }

  private ClusterRecord completeIdentity(
      ClusterRecord identity, Backup backup, LoadBackup previousLoad) {
    ClusterRecord.Builder cluster = identity.toBuilder();
    int storedCount = backup.catalog().cluster().getReplicaCount();
    if (request.getCluster().getReplicaCount() == 0 && storedCount > identity.getReplicaCount()) {
      RequestChecks.checkReplicaCount(
          "the backup's replica count, which --replicas overrides,", storedCount, promises.size());
      cluster.setReplicaCount(storedCount);
    }
    if (previousLoad.getInitFingerprint().equals(identity.getInitFingerprint())
        && previousLoad.getRestore().getBackupId().equals(backup.manifest().getBackupId())) {
      cluster.setClusterId(previousLoad.getClusterId()).setRestore(previousLoad.getRestore());
    } else {
      cluster.setRestore(createRestoreRecord(backup.manifest()));
    }
    return cluster.build();
  }

  private RestoreRecord createRestoreRecord(BackupManifest manifest) {
    long nowMs = context.getLoop().getWallClockMs();
    if (nowMs < manifest.getCreatedAtMs()) {
      throw new RefusalException(
          FailureCode.CONFLICT,
          "the clock of broker %s is at %s, before the backup of %s, so fencing tokens could repeat"
              .formatted(
                  context.configuration().address(),
                  Instant.ofEpochMilli(nowMs),
                  Instant.ofEpochMilli(manifest.getCreatedAtMs())));
    }
    RandomGenerator random = context.environment().random();
    return RestoreRecord.newBuilder()
        .setBackupId(manifest.getBackupId())
        .setBackupCreatedAtMs(manifest.getCreatedAtMs())
        .setRestoredAtMs(nowMs)
        .setSecretHigh(random.nextLong())
        .setSecretLow(random.nextLong())
        .build();
  }

  private void startLoads(ClusterMetadata metadata, BackupManifest manifest, Runnable onLoaded) {
    Map<Integer, Long> sizesByShard =
        manifest.getShardsList().stream()
            .skip(1)
            .collect(Collectors.toMap(ShardBackup::getShardId, BackupReader::getSizeBytes));
    List<ShardRoute> routes =
        metadata.getShards().stream()
            .filter(ShardRecord::getAwaitingBootstrap)
            .map(ShardRecord::getRoute)
            .toList();
    ClusterRecord cluster = metadata.getCluster();
    promises.forEach(
        (address, promise) -> {
          int brokerId = metadata.findBrokerId(address);
          LoadBackup.Builder load =
              LoadBackup.newBuilder()
                  .setNonce(promise.getNonce())
                  .setClusterId(cluster.getClusterId())
                  .setInitFingerprint(cluster.getInitFingerprint())
                  .setRestore(cluster.getRestore())
                  .setStorage(request.getStorage());
          routes.stream()
              .filter(route -> route.getReplicaIdsList().contains(brokerId))
              .forEach(route -> load.addShardIds(route.getShardId()));
          long sizeBytes =
              load.getShardIdsList().stream()
                  .mapToLong(shardId -> sizesByShard.getOrDefault(shardId, 0L))
                  .sum();
          totalBytes += sizeBytes;
          pollLoad(address, load.build(), sizeBytes, () -> finishAttempt(cluster, onLoaded));
        });
  }

  private void pollLoad(String address, LoadBackup load, long sizeBytes, Runnable onAllAnswered) {
    context
        .client()
        .getAgentWithRetries(address)
        .sendRequest(
            InternalRequest.newBuilder().setLoadBackup(load),
            response -> {
              LoadProgress progress = response.getLoadProgress();
              if (failed) {
                return;
              }
              if (!progress.getComplete() && !isDeadlineReached()) {
                context
                    .getLoop()
                    .schedule(
                        POLL_INTERVAL_MS, () -> pollLoad(address, load, sizeBytes, onAllAnswered));
                return;
              }
              remainingBytes += Math.min(sizeBytes, progress.getRemainingBytes());
              isLoaded &= progress.getComplete();
              if (++answerCount == promises.size()) {
                onAllAnswered.run();
              }
            },
            failure -> failCall(address, failure));
  }

  private void finishAttempt(ClusterRecord cluster, Runnable onLoaded) {
    if (isLoaded) {
      onLoaded.run();
    } else {
      sendStatus(createStatus(cluster).setCopiedBytes(totalBytes - remainingBytes));
    }
  }

  private BackupStatus.Builder createStatus(ClusterRecord cluster) {
    return BackupStatus.newBuilder()
        .setBackupId(cluster.getRestore().getBackupId())
        .setCreatedAtMs(cluster.getRestore().getBackupCreatedAtMs())
        .setTotalBytes(totalBytes);
  }

  private void sendStatus(BackupStatus.Builder status) {
    call.respond(
        Response.newBuilder().setAgent(AgentResponse.newBuilder().setBackupStatus(status)));
  }

  private void failCall(String address, Failure failure) {
    if (!failed) {
      failed = true;
      call.fail(
          Failures.isRetriable(failure.getCode()) ? FailureCode.UNAVAILABLE : failure.getCode(),
          "broker " + address + ": " + failure.getDetail());
    }
  }
}
