package dev.tiller.queue.flow;

/**
 * Charges a queue's amplifying commits in advance, with their grants. Otherwise a flow admits many
 * cheap grants at once, whose commits then wait at the broker and fill the commit window that their
 * worker shares among all its queues. Owned by the shard's loop.
 */
final class Prepayments {
  /** Without an amplifying commit for this many ticks, the estimate and the balance are dropped. */
  private static final int EXPIRY_TICKS = 20;

  private long lastExcessBytes;

  /** The smaller excess of the last two commits, so that one outlier does not slow the queue. */
  private long expectedExcessBytes;

  private long balanceBytes;
  private int remainingTicks;

  /** Returns the amount that a new grant must be charged for its commit. */
  long prepayCommit() {
    balanceBytes += expectedExcessBytes;
    return expectedExcessBytes;
  }

  /** Records an amplifying commit, and returns the part of {@code excessBytes} that is unpaid. */
  long settleCommit(long excessBytes) {
    expectedExcessBytes = Math.min(lastExcessBytes, excessBytes);
    lastExcessBytes = excessBytes;
    remainingTicks = EXPIRY_TICKS;
    long paidBytes = Math.min(excessBytes, balanceBytes);
    balanceBytes -= paidBytes;
    return excessBytes - paidBytes;
  }

  /** Ends the prepayments until two more amplifying commits follow each other. */
  void reset() {
    lastExcessBytes = 0;
    expectedExcessBytes = 0;
    balanceBytes = 0;
    remainingTicks = 0;
  }

  void onTick() {
    if (remainingTicks > 0 && --remainingTicks == 0) {
      reset();
    }
  }

  boolean isPrepaying() {
    return expectedExcessBytes > 0;
  }

  boolean isActive() {
    return remainingTicks > 0;
  }
}
