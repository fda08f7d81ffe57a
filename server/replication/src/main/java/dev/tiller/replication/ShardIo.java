package dev.tiller.replication;

import dev.tiller.raft.RaftMessage;
import dev.tiller.raft.Verification;
import dev.tiller.replication.format.PeerMessage;
import dev.tiller.replication.log.ShardLog;
import dev.tiller.replication.peer.ShardMessage;

/**
 * One shard's executor, log and link to its peers. It outlives each replica. Owned by that
 * executor.
 */
final class ShardIo {
  final int shardId;
  final ShardLoop loop;
  final ShardLog log;

  ShardIo(int shardId, ShardLoop loop, ShardLog log) {
    this.shardId = shardId;
    this.loop = loop;
    this.log = log;
  }

  void sendMessage(int receiverId, PeerMessage.Builder message) {
    loop.getOwner()
        .sendMessage(receiverId, new ShardMessage.Control(message.setShardId(shardId).build()));
  }

  /** A learner is promoted once it reports its verification, so a restart must not undo that. */
  void sendMessage(int receiverId, RaftMessage message) {
    RaftMessage sent = log.hasStoredLoss() ? message.withVerification(Verification.EMPTY) : message;
    loop.getOwner().sendMessage(receiverId, new ShardMessage.Raft(shardId, sent));
  }
}
