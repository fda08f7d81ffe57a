package dev.tiller.queue.ordering;

import dev.tiller.queue.rows.QueueRowOrBuilder;

/** Derives a queue's recent rate from its totals when asked, so that a message costs nothing. */
public final class QueueRate {
  private static final long MIN_WINDOW_MS = 30_000;
  private static final double MS_PER_DAY = 86_400_000;

  private long windowStartMs;
  private long windowStartTotal;
  private long sampleMs;
  private long sampleTotal;

  void startWindow(long nowMs, QueueRowOrBuilder counts) {
    windowStartMs = nowMs;
    sampleMs = nowMs;
    windowStartTotal = sumTotals(counts);
    sampleTotal = windowStartTotal;
  }

  /** Returns the stores, commits and failed attempts per day, since a sample at least 30 s old. */
  public long sampleDailyRate(long nowMs, QueueRowOrBuilder counts) {
    long total = sumTotals(counts);
    if (nowMs - sampleMs >= MIN_WINDOW_MS) {
      windowStartMs = sampleMs;
      windowStartTotal = sampleTotal;
      sampleMs = nowMs;
      sampleTotal = total;
    }
    return Math.round(
        (total - windowStartTotal) * MS_PER_DAY / Math.max(MIN_WINDOW_MS, nowMs - windowStartMs));
  }

  private static long sumTotals(QueueRowOrBuilder counts) {
    return counts.getStoredTotal() + counts.getCommittedTotal() + counts.getFailedAttemptTotal();
  }
}
