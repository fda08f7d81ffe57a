package dev.tiller.replication;

import it.unimi.dsi.fastutil.longs.LongArrayFIFOQueue;

/** Measures for how many whole ticks a voter has not flushed entries that it was sent. */
final class VoterLag {
  /** How long the peak lag is remembered, and the highest lag that is measured. */
  private static final int MEMORY_TICKS = 20;

  /** The weight of a tick in the moving average of the log's delay. */
  private static final double DELAY_WEIGHT = 0.1;

  /** The last index that had been sent at each tick, while the voter has not flushed it. */
  private final LongArrayFIFOQueue unflushedIndexes = new LongArrayFIFOQueue();

  private long flushedIndex;
  private long resetIndex = -1;
  private boolean isStalled;
  private int lagTicks;
  private int peakLagTicks;
  private int peakAgeTicks;
  private double logDelayMs;

  /** Starts a tick. */
  void recordFlushedIndex(long newFlushedIndex) {
    while (!unflushedIndexes.isEmpty() && unflushedIndexes.firstLong() <= newFlushedIndex) {
      unflushedIndexes.dequeueLong();
    }
    lagTicks = unflushedIndexes.size();
    isStalled = lagTicks > 0 && newFlushedIndex <= flushedIndex;
    flushedIndex = newFlushedIndex;
    if (lagTicks >= peakLagTicks || ++peakAgeTicks > MEMORY_TICKS) {
      peakLagTicks = lagTicks;
      peakAgeTicks = 0;
    }
  }

  /**
   * Makes a disconnected voter the slowest until it flushes an entry after {@code lastIndex}. Its
   * lag would show only after a tick.
   */
  void recordReset(long lastIndex) {
    resetIndex = lastIndex;
  }

  /** Ends a tick. */
  void recordSentIndex(long sentIndex) {
    if (unflushedIndexes.size() < MEMORY_TICKS) {
      unflushedIndexes.enqueue(sentIndex);
    }
  }

  /** Call it once per tick. */
  void recordLogDelay(double sampleMs) {
    logDelayMs += DELAY_WEIGHT * (sampleMs - logDelayMs);
  }

  /** Returns the moving average of the time that the voter's writes wait for its disk. */
  double getLogDelayMs() {
    return logDelayMs;
  }

  int getLagTicks() {
    return lagTicks;
  }

  int getPeakLagTicks() {
    return flushedIndex <= resetIndex ? MEMORY_TICKS : peakLagTicks;
  }

  /** Returns whether the voter had entries to flush throughout the last tick, and flushed none. */
  boolean isStalled() {
    return isStalled;
  }
}
