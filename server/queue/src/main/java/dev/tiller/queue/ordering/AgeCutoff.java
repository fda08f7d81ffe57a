package dev.tiller.queue.ordering;

import static dev.tiller.queue.ordering.QueueState.NEVER;

/**
 * Decides which keys of a queue are old enough for its ready list while other ready keys wait
 * outside it. All times are the wall clock times at which keys' first messages were stored. See
 * journal/backlog-order.md.
 */
final class AgeCutoff {
  /**
   * A scan cycle admits the oldest of this many equal parts of the backlog's time span. A higher
   * value gives a stricter order, and reads each key row that many times.
   */
  static final int CYCLES_PER_BACKLOG = 4;

  private long cutoffMs = NEVER;

  /** The time of the oldest key known to have waited for the current cycle. */
  private long oldestMs = NEVER;

  /** The time of the oldest key that waits for the next cycle. */
  private long nextOldestMs = NEVER;

  private boolean skippedInCycle;

  /** Returns false if keys of any age are admitted. */
  boolean isActive() {
    return cutoffMs != NEVER;
  }

  /** A {@code storedAtMs} above {@code nowMs} comes from a wrong clock and must not delay a key. */
  boolean admitsKey(long storedAtMs, long nowMs) {
    return storedAtMs <= cutoffMs || storedAtMs > nowMs;
  }

  /** Records a ready key that was left out of the ready list. Newer keys then wait too. */
  void recordWaitingKey(long storedAtMs) {
    nextOldestMs = Math.min(nextOldestMs, storedAtMs);
    if (!isActive()) {
      cutoffMs = storedAtMs - 1;
    }
  }

  /** Records a scanned key that was not admitted. */
  void recordSkippedKey(long storedAtMs) {
    recordWaitingKey(storedAtMs);
    skippedInCycle = true;
  }

  void startCycle() {
    oldestMs = nextOldestMs;
    nextOldestMs = NEVER;
    skippedInCycle = false;
  }

  /**
   * Moves the cutoff for a page whose waiting keys have {@code sortedTimesMs}. It admits at least
   * {@code minKeyCount} of them, so a few very old keys cannot make a cycle read without
   * delivering.
   */
  void updateCutoff(long[] sortedTimesMs, int minKeyCount, long nowMs) {
    if (sortedTimesMs.length > (isActive() ? 0 : minKeyCount)) {
      oldestMs = Math.min(oldestMs, sortedTimesMs[0]);
      cutoffMs =
          Math.max(
              oldestMs + (nowMs - oldestMs) / CYCLES_PER_BACKLOG,
              sortedTimesMs[Math.min(minKeyCount, sortedTimesMs.length) - 1]);
    }
  }

  void finishCycle() {
    if (!skippedInCycle) {
      cutoffMs = NEVER;
    }
  }
}
