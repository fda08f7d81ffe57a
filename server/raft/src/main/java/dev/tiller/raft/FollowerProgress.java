package dev.tiller.raft;

import dev.tiller.raft.RaftMessage.AppendResponse;

/**
 * What the leader knows about the incarnation of a follower that responded last.
 *
 * <p>Incarnations are not ordered, so a delayed response can reinstate an earlier one until the
 * next response arrives. That is safe, because nothing learned about one incarnation is ever
 * attributed to another, or kept for its return: the effect is as if the earlier response had
 * arrived before the restart was known.
 */
final class FollowerProgress {
  private static final long UNKNOWN_INCARNATION = 0;

  /** A follower that has not responded for this many election timeouts is not merely delayed. */
  private static final int MAX_DELAY_TIMEOUTS = 10;

  private final int id;
  private final int timeoutTicks;
  private boolean isVoter;
  private long idleTicks;

  /** Unlike {@link #idleTicks}, any evidence that the follower runs resets it. */
  private long silenceTicks;

  /** The remaining ticks for which a backlog on the link explains missing responses. */
  private int backlogTicks;

  private boolean wasHeard;
  private long incarnation = UNKNOWN_INCARNATION;
  private Verification verification = Verification.UNVERIFIED;
  private long processId;
  private boolean isVouched;
  private boolean needsVerificationNotice;

  /** Index of the first entry that the leader appended after it learned of the incarnation. */
  private long barrierIndex = Long.MAX_VALUE;

  private long acceptedIndex;
  private long matchIndex;

  FollowerProgress(int id, int timeoutTicks) {
    this.id = id;
    this.timeoutTicks = timeoutTicks;
  }

  int getId() {
    return id;
  }

  boolean isVoter() {
    return isVoter;
  }

  void setVoter(boolean isVoter) {
    this.isVoter = isVoter;
  }

  boolean isActive() {
    return idleTicks < timeoutTicks;
  }

  /** Returns whether the follower responds, or its requests may be waiting in a moving backlog. */
  boolean isActiveOrDelayed() {
    return isActive() || (backlogTicks > 0 && idleTicks < (long) MAX_DELAY_TIMEOUTS * timeoutTicks);
  }

  void recordBacklog() {
    backlogTicks = timeoutTicks;
  }

  long getIdleTicks() {
    return idleTicks;
  }

  long getSilenceTicks() {
    return silenceTicks;
  }

  boolean wasHeard() {
    return wasHeard;
  }

  void recordPresence() {
    silenceTicks = 0;
    wasHeard = true;
  }

  Verification getVerification() {
    return verification;
  }

  /** Assumes the best until the first response, so it must never decide a commit. */
  Verification getExpectedVerification() {
    return incarnation == UNKNOWN_INCARNATION ? Verification.VERIFIED : verification;
  }

  boolean isVerified() {
    return verification == Verification.VERIFIED;
  }

  /** Returns whether the follower itself has reported that it is verified. */
  boolean hasConfirmedVerification() {
    return isVerified() && !needsVerificationNotice;
  }

  /** Returns the index up to which the follower holds the leader's log, flushed or not. */
  long getAcceptedIndex() {
    return acceptedIndex;
  }

  /** Returns the index up to which the follower has flushed the leader's log. */
  long getMatchIndex() {
    return matchIndex;
  }

  long getBarrierIndex() {
    return barrierIndex;
  }

  /** Returns whether the incarnation is unverified, or verified only by an operator. */
  boolean needsBarrier() {
    return !isVerified() || isVouched;
  }

  /** Returns whether another process than the sender of {@code response} is responding. */
  boolean isActiveInOtherProcess(RaftMessage response) {
    return incarnation != UNKNOWN_INCARNATION
        && processId != response.claim().processId()
        && isActive();
  }

  boolean isRestartReportedBy(RaftMessage response) {
    return incarnation != UNKNOWN_INCARNATION && incarnation != response.incarnation();
  }

  /**
   * Returns whether the follower counts towards a {@link Quorum} for the entry at {@code index}.
   */
  boolean hasAcknowledged(long index) {
    return matchIndex >= index && (isVerified() || index >= barrierIndex);
  }

  void postponeTimeout() {
    if (isActive()) {
      idleTicks = 0;
      silenceTicks = 0;
    } else if (backlogTicks > 0) {
      recordBacklog();
    }
  }

  /** Makes the follower inactive after at most {@code remainingTicks} without a response. */
  void shortenTimeout(int remainingTicks) {
    idleTicks = Math.max(idleTicks, timeoutTicks - remainingTicks);
    backlogTicks = Math.min(backlogTicks, remainingTicks);
  }

  void onTick() {
    idleTicks++;
    silenceTicks++;
    backlogTicks = Math.max(0, backlogTicks - 1);
  }

  void recordSender(RaftMessage response, long lastIndex) {
    idleTicks = 0;
    if (response.incarnation() != incarnation) {
      incarnation = response.incarnation();
      processId = response.claim().processId();
      barrierIndex = lastIndex + 1;
      acceptedIndex = 0;
      matchIndex = 0;
    } else if (response.verification() != Verification.VERIFIED) {
      return;
    }
    verification = response.verification();
    isVouched = response.claim().isVouched();
    needsVerificationNotice = false;
  }

  void recordAcknowledgement(AppendResponse response) {
    acceptedIndex = Math.max(acceptedIndex, response.acceptedIndex());
    matchIndex = Math.max(matchIndex, response.durableIndex());
  }

  /** Verifies the follower if it holds its committed barrier entry; returns whether it just did. */
  boolean verifyIfCaughtUp(long commitIndex) {
    if (!needsBarrier() || Math.min(matchIndex, commitIndex) < barrierIndex) {
      return false;
    }
    verification = Verification.VERIFIED;
    isVouched = false;
    needsVerificationNotice = true;
    return true;
  }

  /** Returns the incarnation that has yet to learn of its verification, or 0. */
  long getIncarnationToNotify() {
    return needsVerificationNotice ? incarnation : UNKNOWN_INCARNATION;
  }

  RaftStatus.FollowerStatus getStatus() {
    return new RaftStatus.FollowerStatus(id, matchIndex, isVerified(), isActive(), processId);
  }
}
