package dev.tiller.replication;

import dev.tiller.raft.RaftNode;
import dev.tiller.replication.format.DiscardPermit;

/**
 * Whether a replica has unreadable rows, and when it may discard the others. Its log is intact, so
 * until then it votes, acknowledges and applies as before. It can even be elected, since it may
 * have the longest log, but it then only hands its leadership over. Owned by the shard's loop.
 */
final class ReplicaDamage {
  private final RaftNode node;
  private final int permitTimeoutTicks;
  private boolean isPresent;
  private int remainingPermitTicks;

  ReplicaDamage(RaftNode node, int permitTimeoutTicks) {
    this.node = node;
    this.permitTimeoutTicks = permitTimeoutTicks;
  }

  boolean isPresent() {
    return isPresent;
  }

  void markPresent() {
    isPresent = true;
  }

  /** Under load, no permit would cover a log that keeps growing. */
  boolean shouldDropEntries() {
    return remainingPermitTicks > 0;
  }

  void onTick() {
    remainingPermitTicks = Math.max(0, remainingPermitTicks - 1);
  }

  /** Returns whether a quorum of other replicas holds everything that this one does. */
  boolean acceptPermit(DiscardPermit permit) {
    if (!isPresent || permit.getTerm() != node.getTerm()) {
      return false;
    }
    remainingPermitTicks = permitTimeoutTicks;
    return permit.getQuorumIndex() >= node.getLastIndex();
  }
}
