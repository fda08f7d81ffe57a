package dev.tiller.queue.flow;

/**
 * Charges a queue's amplifying commits in advance, with their grants. Otherwise a flow admits many
 * cheap grants at once, whose commits then wait at the broker and fill the commit window that their
 * worker shares among all its queues. Owned by the shard's loop.
 */
final class Prepayments {
  /** Without an amplifying commit for this many ticks, the estimate and the balance are dropped. */
  private static final int EXPIRY_TICKS = 20;

  /** Each commit multiplies the weight of the earlier ones by this factor. */
  private static final double DECAY_FACTOR = 31.0 / 32;

  /** They are also dropped once amplifying commits add less than this to the mean message. */
  private static final long MIN_MEAN_EXCESS_BYTES = 1024;

  /** The excess per message of the last amplifying commit. */
  private long lastExcessBytes;

  /** The smaller of the last two such excesses, so that one outlier does not slow the queue. */
  private long typicalExcessBytes;

  /** The decayed number of messages in amplifying commits. */
  private double amplifyingWeight;

  /** The same for all commits since the first amplifying one. */
  private double totalWeight;

  private long balanceBytes;
  private int remainingTicks;

  /** Returns the amount that a new grant of {@code messageCount} must be charged for its commit. */
  long prepayCommit(int messageCount) {
    long expectedBytes = messageCount * getExpectedExcessBytes();
    balanceBytes += expectedBytes;
    return expectedBytes;
  }

  /** Returns what a grant prepays for each of its messages. */
  long getExpectedExcessBytes() {
    return isPrepaying() ? computeMeanBytes(typicalExcessBytes) : 0;
  }

  /** Records an amplifying commit, and returns the part of {@code excessBytes} that is unpaid. */
  long settleCommit(int messageCount, long excessBytes) {
    long messageExcessBytes = excessBytes / Math.max(1, messageCount);
    typicalExcessBytes = Math.min(lastExcessBytes, messageExcessBytes);
    lastExcessBytes = messageExcessBytes;
    addWeight(messageCount, messageCount);
    remainingTicks = EXPIRY_TICKS;
    long paidBytes = Math.min(excessBytes, balanceBytes);
    balanceBytes -= paidBytes;
    return excessBytes - paidBytes;
  }

  /** Records a commit that does not amplify, which lowers the later prepayments. */
  void recordOrdinaryCommit(int messageCount) {
    if (isActive()) {
      addWeight(messageCount, 0);
      if (computeMeanBytes(lastExcessBytes) < MIN_MEAN_EXCESS_BYTES) {
        reset();
      }
    }
  }

  void onTick() {
    if (remainingTicks > 0 && --remainingTicks == 0) {
      reset();
    }
  }

  boolean isPrepaying() {
    return typicalExcessBytes > 0;
  }

  boolean isActive() {
    return remainingTicks > 0;
  }

  private void addWeight(int messageCount, int amplifyingCount) {
    totalWeight = DECAY_FACTOR * totalWeight + messageCount;
    amplifyingWeight = DECAY_FACTOR * amplifyingWeight + amplifyingCount;
  }

  private long computeMeanBytes(long excessBytes) {
    return Math.round(excessBytes * amplifyingWeight / totalWeight);
  }

  private void reset() {
    lastExcessBytes = 0;
    typicalExcessBytes = 0;
    amplifyingWeight = 0;
    totalWeight = 0;
    balanceBytes = 0;
    remainingTicks = 0;
  }
}
