package dev.tiller.raft;

import java.util.random.RandomGenerator;

/** The identity, verification and resources that a replica keeps in every role. */
final class LocalReplica {
  private final int id;
  private final long incarnation;
  private final RaftSettings settings;
  private final RaftHost host;
  private final RaftLog log;
  private final Verification initialVerification;
  private Verification verification;
  private long verifiedIndex;

  LocalReplica(
      int id,
      RaftSettings settings,
      RaftHost host,
      RandomGenerator random,
      RaftLog log,
      Verification verification) {
    Invariants.checkOrder("minimum replica ID", 1, "replicaId", id);
    this.id = id;
    // A counter could repeat after a rollback. The low bit keeps 0 free to mean "unknown".
    this.incarnation = random.nextLong() | 1;
    this.settings = settings;
    this.host = host;
    this.log = log;
    this.verification = verification;
    initialVerification = verification;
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

  Verification getVerification() {
    return verification;
  }

  boolean isVerified() {
    return verification == Verification.VERIFIED;
  }

  Verification getVerificationAt(long index) {
    return index <= verifiedIndex ? initialVerification : verification;
  }

  /** Records that no earlier incarnation can have seen an entry after {@code index}. */
  void markVerified(long index) {
    if (!isVerified()) {
      verification = Verification.VERIFIED;
      verifiedIndex = index;
    }
  }

  void sendMessage(int receiverId, RaftMessage.Body body) {
    host.sendMessage(
        receiverId, new RaftMessage(id, log.getCurrentTerm(), incarnation, verification, body));
  }

  void sendSnapshot(int receiverId) {
    host.sendSnapshot(receiverId);
  }
}
