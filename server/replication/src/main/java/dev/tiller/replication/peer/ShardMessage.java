package dev.tiller.replication.peer;

import dev.tiller.raft.RaftMessage;
import dev.tiller.replication.format.PeerMessage;

/** A message of a {@link PeerFrame}. */
public sealed interface ShardMessage {
  int shardId();

  /** A message for the shard's Raft node. Its payloads are slices of the frame. */
  record Raft(int shardId, RaftMessage message) implements ShardMessage {}

  /** A message about snapshots, checkpoints or repairs, parsed from a copy. */
  record Control(PeerMessage message) implements ShardMessage {
    @Override
    public int shardId() {
      return message.getShardId();
    }
  }
}
