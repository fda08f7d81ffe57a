package dev.tiller.replication;

import dev.tiller.replication.format.ShardCheckpoint;
import dev.tiller.replication.store.Records;
import dev.tiller.shard.KeyRange;
import dev.tiller.shard.replica.ReplicaManager;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Deletes the replicas of retired shards, whose ranges a merged shard needs on this broker. */
final class RetiredReplicas {
  private RetiredReplicas() {}

  /**
   * Visits all loops. A replica or unfinished snapshot that lies inside {@code range} and has a
   * lower range version is retired. One that reaches beyond it has missed a split, and is left to
   * the controller's command, which names its living parts.
   *
   * @see HostLoops#removeRetiredReplicas
   */
  static CompletableFuture<Boolean> removeReplicas(
      List<ReplicaLoop> loops, int ownerId, KeyRange range, long rangeVersion) {
    CompletableFuture<Boolean> result = CompletableFuture.completedFuture(false);
    for (ReplicaLoop loop : loops) {
      CompletableFuture<Boolean> hasNewerReplica = new CompletableFuture<>();
      loop.eventLoop.execute(
          () -> hasNewerReplica.complete(removeFromLoop(loop, ownerId, range, rangeVersion)));
      result = result.thenCombine(hasNewerReplica, Boolean::logicalOr);
    }
    return result;
  }

  private static boolean removeFromLoop(
      ReplicaLoop loop, int ownerId, KeyRange range, long rangeVersion) {
    boolean hasNewerReplica = false;
    for (LocalShard shard : loop.shards.listShards()) {
      Replica replica = shard.getReplica();
      ShardCheckpoint incoming = shard.findIncomingCheckpoint();
      if (replica == null
          || shard.shardId == ownerId
          || (incoming == null && !replica.rows.isPresent())) {
        continue;
      }
      KeyRange heldRange =
          incoming == null ? replica.rows.getRange() : Records.toKeyRange(incoming.getRange());
      long heldVersion =
          incoming == null ? replica.rows.getRangeVersion() : incoming.getRangeVersion();
      if (!range.contains(heldRange.start())) {
        continue;
      }
      if (heldVersion >= rangeVersion) {
        // A snapshot may yet be aborted, which frees the range.
        hasNewerReplica |= incoming == null;
      } else if (heldRange.end() <= range.end()) {
        shard.removeReplica(ReplicaManager.RETIRED_INDEX, Map.of());
      }
    }
    return hasNewerReplica;
  }
}
