package dev.tiller.replication;

import dev.tiller.raft.RaftNode;
import dev.tiller.raft.Verification;

/**
 * The verification with which a new shard's replica starts.
 *
 * @param isVouched it depends on a vouch for the parent, so the replica needs its own barrier entry
 */
record InitialVerification(Verification verification, boolean isVouched) {
  static final InitialVerification UNVERIFIED =
      new InitialVerification(Verification.UNVERIFIED, false);

  /** Returns what a child inherits from the split at {@code index} of {@code parent}. */
  static InitialVerification ofSplit(RaftNode parent, long index) {
    return new InitialVerification(parent.getVerificationAt(index), parent.isVouchedAt(index));
  }
}
