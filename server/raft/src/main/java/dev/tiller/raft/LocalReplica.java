package dev.tiller.raft;

import java.util.random.RandomGenerator;

/** The identity, verification and resources that a replica keeps in every role. */
final class LocalReplica {
  private final int id;
  private final long incarnation;
  private final RaftSettings settings;
  private final RaftHost host;
  private final RaftLog log;
  private Verification verification;
  private ProcessClaim claim;

  /** The verification of the groups that the entries up to {@link #verifiedIndex} create. */
  private Verification earlierVerification = Verification.UNVERIFIED;

  private long verifiedIndex;
  private boolean hasAllCommittedEntries;

  LocalReplica(
      int id,
      RaftSettings settings,
      RaftHost host,
      RandomGenerator random,
      RaftLog log,
      Verification verification,
      ProcessClaim claim) {
    Invariants.checkOrder("minimum replica ID", 1, "replicaId", id);
    this.id = id;
    // A counter could repeat after a rollback. The low bit keeps 0 free to mean "unknown".
    this.incarnation = random.nextLong() | 1;
    this.settings = settings;
    this.host = host;
    this.log = log;
    this.verification = verification;
    this.claim = claim;
  }

  int getId() {
    return id;
  }

  long getIncarnation() {
    return incarnation;
  }

  RaftSettings getSettings() {
    return settings;
  }

  RaftLog getLog() {
    return log;
  }

  boolean isVoter() {
    return Memberships.isVoter(log.getMembership(), id);
  }

  boolean isSoleVoter() {
    return log.getMembership().getVotersCount() == 1 && isVoter();
  }

  /**
   * Returns whether no other replica can have committed an entry that this log lacks: this
   * incarnation, as leader, committed a membership whose every quorum contains it, and has followed
   * no leader since.
   */
  boolean hasAllCommittedEntries() {
    return hasAllCommittedEntries;
  }

  void setHasAllCommittedEntries(boolean hasAllCommittedEntries) {
    this.hasAllCommittedEntries = hasAllCommittedEntries;
  }

  ProcessClaim getClaim() {
    return claim;
  }

  Verification getVerification() {
    return verification == Verification.VERIFIED
            && claim.isSupersededBy(log.getMetadata().getLastBarrier(id))
        ? Verification.UNVERIFIED
        : verification;
  }

  boolean isVerified() {
    return getVerification() == Verification.VERIFIED;
  }

  boolean wasVerifiedWithoutVouch() {
    return verification == Verification.VERIFIED && !claim.isVouched();
  }

  boolean needsBarrier() {
    return !isVerified() || claim.isVouched();
  }

  Verification getVerificationAt(long index) {
    return index <= verifiedIndex ? earlierVerification : getVerification();
  }

  /** Records that no earlier incarnation can have seen an entry after {@code index}. */
  void onBarrierCommitted(long index) {
    if (needsBarrier()) {
      markVerified(index, claim.withBarrierIndex(index));
    }
  }

  /** Verifies the replica without a barrier entry, as if that had been at {@code barrierIndex}. */
  void trustDisk(long barrierIndex) {
    if (!isVerified()) {
      markVerified(0, claim.withBarrierIndex(barrierIndex));
    }
  }

  /** Verifies the replica until a barrier entry after {@code position} names another process. */
  void vouchForDisk(LogPosition position) {
    markVerified(0, claim.withVouchedPosition(position));
  }

  /** Ends the verification if {@code snapshot}, which replaces the log, supersedes it. */
  void onSnapshotAccepted(SnapshotMetadata snapshot) {
    if (verification == Verification.VERIFIED
        && claim.isSupersededBy(Barriers.findBarrier(snapshot, id))) {
      verification = Verification.UNVERIFIED;
    }
  }

  void sendMessage(int receiverId, RaftMessage.Body body) {
    host.sendMessage(
        receiverId,
        new RaftMessage(id, log.getCurrentTerm(), incarnation, getVerification(), claim, body));
  }

  boolean requestSendPermit(int receiverId, boolean isRenewal) {
    return host.requestSendPermit(receiverId, isRenewal);
  }

  void reportLateAcknowledgement(int followerId) {
    host.reportLateAcknowledgement(followerId);
  }

  void sendSnapshot(int receiverId) {
    host.sendSnapshot(receiverId);
  }

  private void markVerified(long index, ProcessClaim newClaim) {
    if (!isVerified()) {
      earlierVerification = getVerification();
      verifiedIndex = Math.max(verifiedIndex, index);
    }
    verification = Verification.VERIFIED;
    claim = newClaim;
  }
}
