package dev.tiller.replication;

import dev.tiller.raft.Verification;
import dev.tiller.replication.log.ShardLog;
import dev.tiller.replication.store.SoleCopyMarker;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Removes a record that has become unreadable from a running replica's log. If its entry is
 * applied, a checkpoint replaces it, and followers get a snapshot. Otherwise the replica has lost
 * data, as if a restart had found the damage. Owned by the shard's loop.
 */
final class LogRepair {
  private static final Logger LOG = LoggerFactory.getLogger(LogRepair.class);

  private final LocalShard shard;

  LogRepair(LocalShard shard) {
    this.shard = shard;
  }

  /** Does nothing if the replica changes meanwhile: a reader that needs the entry reports again. */
  void onDamagedEntry(ShardLog.DamagedEntry entry) {
    Replica replica = shard.getReplica();
    if (replica == null) {
      return;
    }
    long checkpointIndex = replica.node.getAppliedIndex();
    replica.rows.flushCheckpoint(
        () -> {
          if (shard.getReplica() != replica || !shard.log.containsRecord(entry)) {
            return;
          }
          if (entry.index() <= checkpointIndex) {
            compactLog(replica, entry);
          } else if (replica.node.getAppliedIndex() == checkpointIndex) {
            discardUnappliedEntries(replica, entry);
          }
        });
  }

  private void compactLog(Replica replica, ShardLog.DamagedEntry entry) {
    shard.loop.host.metrics.damagedWalBatches.increment();
    LOG.error(
        "Entry {} of shard {} is unreadable; a follower that needs it gets a snapshot",
        entry.index(),
        shard.shardId,
        entry.cause());
    replica.node.compactLog(shard.log.getPositions().removeBefore(entry.position() + 1));
  }

  private void discardUnappliedEntries(Replica replica, ShardLog.DamagedEntry entry) {
    HostContext host = shard.loop.host;
    if (replica.isOnlyVoter()) {
      host.environment.fatalErrorHandler().accept(SoleCopyMarker.createFailure(entry.cause()));
      return;
    }
    LOG.error(
        "Entry {} of shard {} is unreadable; its replica counts as empty until a leader has verified it",
        entry.index(),
        shard.shardId,
        entry.cause());
    host.metrics.damagedWalBatches.increment();
    shard.log.recordLoss();
    shard.startReplica(replica.rows.describeState(), Verification.EMPTY);
  }
}
