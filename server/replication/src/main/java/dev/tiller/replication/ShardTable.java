package dev.tiller.replication;

import dev.tiller.raft.RaftNode;
import dev.tiller.replication.format.HardState;
import dev.tiller.replication.log.EntryPositions;
import dev.tiller.replication.log.ShardLog;
import dev.tiller.replication.recovery.RecoveredShard;
import dev.tiller.storage.checkpoint.CheckpointBatch;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The shards that are assigned to one loop, including removed ones. Owned by that loop. */
final class ShardTable {
  private final HostContext host;
  private final ShardLoops shardLoops;
  private final Int2ObjectLinkedOpenHashMap<LocalShard> shards =
      new Int2ObjectLinkedOpenHashMap<>();

  ShardTable(HostContext host, ShardLoops shardLoops) {
    this.host = host;
    this.shardLoops = shardLoops;
  }

  void addRecoveredShard(RecoveredShard recovered) {
    addShard(recovered.getShardId(), recovered.getHardState(), recovered.getPositions())
        .restoreReplica(recovered);
  }

  /** Returns a shard that the directory has assigned to this loop. */
  LocalShard getOrAddShard(int shardId) {
    LocalShard shard = shards.get(shardId);
    return shard != null
        ? shard
        : addShard(shardId, HardState.getDefaultInstance(), new EntryPositions());
  }

  @Nullable LocalShard findShard(int shardId) {
    return shards.get(shardId);
  }

  @Nullable Replica findReplica(int shardId) {
    LocalShard shard = shards.get(shardId);
    return shard == null ? null : shard.getReplica();
  }

  List<LocalShard> listShards() {
    return new ArrayList<>(shards.values());
  }

  /** Omits a replica without rows whose shard is retired, which no leader would ever fill. */
  List<Replica> listReplicas() {
    List<Replica> replicas = new ArrayList<>();
    for (LocalShard shard : shards.values()) {
      Replica replica = shard.getReplica();
      if (replica != null && !shard.isRetiredWithoutRows()) {
        replicas.add(replica);
      }
    }
    return replicas;
  }

  /**
   * Submits everything that is applied to the checkpoint writer, and starts to relocate unapplied
   * entries from before {@code relocationPosition}.
   */
  UnappliedEntries writeCheckpoints(long relocationPosition) {
    CheckpointBatch hardStates = new CheckpointBatch();
    shards.values().forEach(shard -> shard.log.addHardState(hardStates));
    host.storage.getWriter().writeBatch(hardStates);
    UnappliedEntries total = UnappliedEntries.NONE;
    for (Replica replica : listReplicas()) {
      replica.rows.writeCheckpoint();
      UnappliedEntries unapplied = replica.describeUnappliedEntries();
      if (unapplied.firstPosition() < relocationPosition) {
        replica.relocateUnappliedEntries();
      }
      total = total.mergeWith(unapplied);
    }
    return total;
  }

  LocalShard detachShard(int shardId) {
    return shards.remove(shardId);
  }

  void attachShard(LocalShard shard) {
    shards.put(shard.shardId, shard);
  }

  private LocalShard addShard(int shardId, HardState hardState, EntryPositions positions) {
    ShardLoop shardLoop = shardLoops.getOrAddLoop(shardId, RaftNode.NO_REPLICA);
    ShardLog log =
        new ShardLog(
            shardId,
            host.storage,
            () -> shardLoop.getOwner().appender,
            shardLoop.eventLoop,
            hardState,
            positions);
    LocalShard shard = new LocalShard(shardLoop, shardId, log);
    log.setDamageHandler(new LogRepair(shard)::onDamagedEntry);
    shards.put(shardId, shard);
    return shard;
  }
}
