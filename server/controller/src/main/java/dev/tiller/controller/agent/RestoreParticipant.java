package dev.tiller.controller.agent;

import dev.tiller.controller.RefusalException;
import dev.tiller.controller.backup.BackupCatalog;
import dev.tiller.controller.backup.BackupFailures;
import dev.tiller.controller.backup.BackupLoad;
import dev.tiller.controller.wire.LoadBackup;
import dev.tiller.controller.wire.LoadProgress;
import dev.tiller.controller.wire.ShardRecord;
import dev.tiller.protocol.wire.Failure;
import dev.tiller.protocol.wire.FailureCode;
import dev.tiller.shard.replica.ReplicaStaging.StagedReplica;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A named broker's side of {@link RestoreCoordinator}. It holds at most one load, whose rows become
 * replicas once the broker has joined the load's cluster. Owned by the agent's loop.
 */
final class RestoreParticipant {
  private static final Logger LOGGER = LoggerFactory.getLogger(RestoreParticipant.class);

  private static final class Attempt {
    /** Without the storage, so that a promise carries no credentials. */
    final LoadBackup request;

    final BackupLoad load;
    final CompletableFuture<Void> replicasCreated = new CompletableFuture<>();
    @Nullable BackupCatalog catalog;
    @Nullable Failure failure;

    Attempt(LoadBackup request, BackupLoad load) {
      this.request = request.toBuilder().clearStorage().build();
      this.load = load;
    }
  }

  private final AgentContext context;
  private @Nullable Attempt attempt;
  private boolean areReplicasStarted;

  RestoreParticipant(AgentContext context) {
    this.context = context;
  }

  /** Returns the request of the current load, or an empty one. */
  LoadBackup getLoadRequest() {
    return attempt == null ? LoadBackup.getDefaultInstance() : attempt.request;
  }

  /** Starts the load unless it runs already. A failure is thrown once, and ends the load. */
  LoadProgress pollLoad(LoadBackup request) {
    Attempt current = attempt;
    if (current == null
        || !current.request.getClusterId().equals(request.getClusterId())
        || !Set.copyOf(current.request.getShardIdsList()).containsAll(request.getShardIdsList())) {
      current = startLoad(request);
    }
    if (current.failure != null) {
      discardLoad();
      throw new RefusalException(current.failure);
    }
    return LoadProgress.newBuilder()
        .setRemainingBytes(current.load.getRemainingBytes())
        .setComplete(current.catalog != null)
        .build();
  }

  /** Returns the catalog of the complete load for {@code clusterId}, or throws a refusal. */
  BackupCatalog getCatalog(String clusterId) {
    Attempt current = attempt;
    if (current == null
        || current.catalog == null
        || !current.request.getClusterId().equals(clusterId)) {
      throw new RefusalException(FailureCode.CONFLICT, "it has not loaded the backup");
    }
    return current.catalog;
  }

  /** Completes once the replicas of the load that {@link #getCatalog} has accepted are durable. */
  CompletableFuture<Void> awaitReplicas() {
    return attempt == null ? CompletableFuture.completedFuture(null) : attempt.replicasCreated;
  }

  void onReplicasStarted() {
    areReplicasStarted = true;
    if (attempt != null && !attempt.request.getClusterId().equals(context.getClusterId())) {
      discardLoad();
    }
    createReplicasIfReady();
  }

  /** Deletes the rows that have not become replicas, and frees the catalog's memory. */
  void discardLoad() {
    if (attempt != null) {
      attempt.load.discardRows();
      attempt = null;
    }
  }

  private Attempt startLoad(LoadBackup request) {
    discardLoad();
    LOGGER.info(
        "Loading {} shards of backup {}",
        request.getShardIdsCount(),
        request.getRestore().getBackupId());
    Attempt started =
        new Attempt(request, new BackupLoad(context.environment().backups(), request));
    attempt = started;
    context
        .environment()
        .runWhenComplete(
            started.load.getResult(),
            catalog -> {
              started.catalog = catalog;
              if (attempt == started) {
                createReplicasIfReady();
              }
            },
            exception -> {
              started.failure = BackupFailures.toFailure(exception);
              started.load.discardRows();
              LOGGER.warn("Cannot load the backup: {}", started.failure.getDetail());
            });
    return started;
  }

  /**
   * Needs no order: a broker that has joined through its seeds would otherwise keep the ranges
   * reserved if the order is lost, and could not take snapshots of them either.
   */
  private void createReplicasIfReady() {
    Attempt current = attempt;
    if (!areReplicasStarted || current == null || current.catalog == null) {
      return;
    }
    List<CompletableFuture<Void>> creations = new ArrayList<>();
    current
        .load
        .getReplicas()
        .forEach((shardId, staged) -> creations.add(createReplica(shardId, staged)));
    context
        .environment()
        .runWhenComplete(
            CompletableFuture.allOf(creations.toArray(CompletableFuture<?>[]::new)),
            current.replicasCreated::complete);
  }

  private CompletableFuture<Void> createReplica(int shardId, StagedReplica staged) {
    ShardRecord shard = context.metadata().findShard(shardId);
    if (shard != null
        && shard.getAwaitingBootstrap()
        && shard.getRoute().getReplicaIdsList().contains(context.membership().getBrokerId())) {
      return staged.createReplica(shard.getRoute().getReplicaIdsList());
    }
    staged.discardRows();
    return CompletableFuture.completedFuture(null);
  }
}
