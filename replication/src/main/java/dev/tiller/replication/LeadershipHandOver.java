package dev.tiller.replication;

import dev.tiller.raft.RaftNode;
import dev.tiller.raft.Role;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Transfers the leadership of every shard of one loop before a shutdown. Owned by that loop. */
final class LeadershipHandOver {
  private static final int POLL_INTERVAL_MS = 5;

  /** Election timeouts after which shards without a caught-up follower are left as they are. */
  private static final int TIMEOUT_COUNT = 2;

  private final ReplicaLoop loop;
  private final CompletableFuture<Void> result = new CompletableFuture<>();
  private final long deadlineMs;

  private LeadershipHandOver(ReplicaLoop loop) {
    this.loop = loop;
    ReplicationSettings settings = loop.host.settings;
    long timeoutMs = (long) TIMEOUT_COUNT * settings.raft().electionTicks() * settings.tickMs();
    deadlineMs = loop.eventLoop.getMonotonicMs() + timeoutMs;
  }

  /** Starts the hand-over from any thread; the future completes on success or timeout. */
  static CompletableFuture<Void> startHandOver(ReplicaLoop loop) {
    LeadershipHandOver handOver = new LeadershipHandOver(loop);
    loop.eventLoop.execute(handOver::transferLeaderships);
    return handOver.result;
  }

  private void transferLeaderships() {
    boolean isComplete = true;
    for (Replica replica : loop.shards.listReplicas()) {
      isComplete &= transferLeadership(replica);
    }
    if (isComplete || loop.eventLoop.getMonotonicMs() >= deadlineMs) {
      result.complete(null);
    } else {
      loop.eventLoop.schedule(POLL_INTERVAL_MS, this::transferLeaderships);
    }
  }

  /** Returns whether nothing remains to be done for {@code replica}. */
  private boolean transferLeadership(Replica replica) {
    RaftNode node = replica.node;
    if (node.getRole() != Role.LEADER) {
      // The successor may need this broker's vote.
      return node.getLeaderId() == replica.membershipDriver.getProbableLeaderId();
    }
    List<Integer> candidateIds = new ArrayList<>(node.getMembership().getVotersList());
    candidateIds.removeIf(id -> id == loop.getBrokerId());
    if (!candidateIds.isEmpty() && !node.isTransferringLeadership()) {
      Collections.rotate(candidateIds, loop.random.nextInt(candidateIds.size()));
      replica.membershipDriver.transferLeadership(candidateIds);
    }
    return candidateIds.isEmpty();
  }
}
