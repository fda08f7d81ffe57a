package dev.tiller.replication;

import dev.tiller.shard.KeyRange;
import dev.tiller.shard.replica.ReplicaManager;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Deletes the replicas of retired shards, whose ranges a merged shard needs on this broker. */
final class RetiredReplicas {
  private RetiredReplicas() {}

  /**
   * Visits all loops. A replica that lies inside {@code range} and has a lower range version is
   * retired. One that reaches beyond it has missed a split, and is left to the controller's
   * command, which names its living parts.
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
    for (Replica replica : loop.shards.listReplicas()) {
      KeyRange heldRange = replica.rows.getRange();
      if (replica.shard.shardId == ownerId
          || !replica.rows.isPresent()
          || !range.contains(heldRange.start())) {
        continue;
      }
      if (replica.rows.getRangeVersion() >= rangeVersion) {
        hasNewerReplica = true;
      } else if (heldRange.end() <= range.end()) {
        loop.shards
            .getOrAddShard(replica.shard.shardId)
            .removeReplica(ReplicaManager.RETIRED_INDEX, Map.of());
      }
    }
    return hasNewerReplica;
  }
}
