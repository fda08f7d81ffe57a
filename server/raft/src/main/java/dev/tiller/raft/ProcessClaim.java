package dev.tiller.raft;

/**
 * Says which process runs a replica and which barrier entry verified it, so that a process that was
 * replaced under the same broker ID, and still runs, no longer counts as verified.
 *
 * @param processId random, and shared by the successive incarnations of a replica in one process
 * @param barrierIndex the last barrier entry that verified the process, or 0 if it has needed none
 * @param vouchedTerm 0 unless only an operator has verified the process. With {@code barrierIndex},
 *     it is then the latest log position that was known at that time. An index alone can be reused.
 */
public record ProcessClaim(long processId, long barrierIndex, long vouchedTerm) {
  /** Creates the claim of a process that no operator has vouched for. */
  public ProcessClaim(long processId, long barrierIndex) {
    this(processId, barrierIndex, 0);
  }

  boolean isVouched() {
    return vouchedTerm != 0;
  }

  boolean isVerifiedByBarrier() {
    return !isVouched() && barrierIndex > 0;
  }

  /** Returns whether a log that ends with {@code barrier} has since named another process. */
  boolean isSupersededBy(Barrier barrier) {
    LogPosition other = Barriers.findLastPositionOfOtherProcess(barrier, processId);
    return isVouched()
        ? new LogPosition(vouchedTerm, barrierIndex).isBefore(other)
        : barrierIndex < other.index();
  }

  /** A group's first state has term 1, which thus stands for an empty log. */
  ProcessClaim withVouchedPosition(LogPosition position) {
    return new ProcessClaim(processId, position.index(), Math.max(1, position.term()));
  }

  /**
   * Returns the claim for the child of a split that inherits its verification from a vouch, unless
   * the child already has a vouch or barrier entry of its own.
   */
  public ProcessClaim withInheritedVouch() {
    return barrierIndex == 0 ? withVouchedPosition(new LogPosition(vouchedTerm, 0)) : this;
  }

  ProcessClaim withBarrierIndex(long index) {
    return new ProcessClaim(processId, index);
  }
}
