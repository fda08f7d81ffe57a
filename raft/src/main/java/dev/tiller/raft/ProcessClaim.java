package dev.tiller.raft;

/**
 * Says which process runs a replica and which barrier entry verified it, so that a process that was
 * replaced under the same broker ID, and still runs, no longer counts as verified.
 *
 * @param processId random, and shared by the successive incarnations of a replica in one process
 * @param barrierIndex the last barrier entry that verified the process, 0 if it has needed none, or
 *     {@link #VOUCHED}
 */
public record ProcessClaim(long processId, long barrierIndex) {
  /** No entry supersedes an operator's statement. The next barrier entry replaces it. */
  static final long VOUCHED = Long.MAX_VALUE;

  boolean isVouched() {
    return barrierIndex == VOUCHED;
  }

  /** Returns whether a log that ends with {@code barrier} has since named another process. */
  boolean isSupersededBy(Barrier barrier) {
    return barrierIndex < Barriers.findLastIndexOfOtherProcess(barrier, processId);
  }

  ProcessClaim withBarrierIndex(long index) {
    return new ProcessClaim(processId, index);
  }
}
