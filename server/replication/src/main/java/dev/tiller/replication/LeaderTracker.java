package dev.tiller.replication;

import dev.tiller.protocol.wire.LeaderChange;
import dev.tiller.raft.RaftNode;
import dev.tiller.raft.Role;
import dev.tiller.transport.EventLoop;
import java.util.function.Consumer;

/** Follows a replica's leader, and announces that the replica has deposed it. Owned by its loop. */
final class LeaderTracker {
  /** An election that takes longer is probably waiting for a replica. */
  private static final int MAX_ELECTION_MS = 150;

  /** The time in which a shard's callers return after a failover, and its backlog is served. */
  private static final int RECOVERY_MS = 2000;

  private final RaftNode node;
  private final int shardId;
  private final EventLoop loop;
  private final Consumer<LeaderChange> listener;
  private int leaderId = RaftNode.NO_REPLICA;
  private int previousLeaderId = RaftNode.NO_REPLICA;
  private long electionEndMs = Long.MIN_VALUE;
  private long recoveryEndMs = Long.MIN_VALUE;

  LeaderTracker(RaftNode node, int shardId, EventLoop loop, Consumer<LeaderChange> listener) {
    this.node = node;
    this.shardId = shardId;
    this.loop = loop;
    this.listener = listener;
  }

  /** Call it after each input of the node. */
  void updateLeader() {
    if (node.getLeaderId() == leaderId) {
      return;
    }
    if (leaderId != RaftNode.NO_REPLICA) {
      previousLeaderId = leaderId;
    }
    leaderId = node.getLeaderId();
    electionEndMs = loop.getMonotonicMs() + MAX_ELECTION_MS;
    if (node.getRole() == Role.LEADER
        && previousLeaderId != RaftNode.NO_REPLICA
        && previousLeaderId != leaderId) {
      recoveryEndMs = loop.getMonotonicMs() + RECOVERY_MS;
      listener.accept(
          LeaderChange.newBuilder()
              .setShardId(shardId)
              .setTerm(node.getTerm())
              .setLeaderId(leaderId)
              .setDeposedLeaderId(previousLeaderId)
              .build());
    }
  }

  /** Callers wait for a restarted service as they do for that of a new leader. */
  void onServiceRestart() {
    electionEndMs = loop.getMonotonicMs() + MAX_ELECTION_MS;
  }

  /** A leader that transfers its leadership redirects its callers itself. */
  void onLeadershipOffered() {
    previousLeaderId = RaftNode.NO_REPLICA;
  }

  /** Returns whether the replica has recently deposed a leader. */
  boolean isFailoverRecent() {
    return loop.getMonotonicMs() < recoveryEndMs;
  }

  /** Returns whether the replica has just lost its leader, or has just been elected. */
  boolean isElectionRecent() {
    return (leaderId == RaftNode.NO_REPLICA || node.getRole() == Role.LEADER)
        && loop.getMonotonicMs() < electionEndMs;
  }
}
