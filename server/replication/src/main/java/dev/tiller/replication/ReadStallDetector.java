package dev.tiller.replication;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Detects that one loop's reads of the checkpoint store hang. A store whose long reads complete is
 * slow, not stalled: another leader may be as slow, and would have to repeat them. Each completed
 * read therefore starts a grace period, in proportion to its duration, in which no read of the
 * broker counts as stalled. Nor does any while a long scan returns rows. Owned by that loop.
 */
final class ReadStallDetector {
  private static final int MIN_STALL_MS = 1000;
  private static final int GRACE_FACTOR = 2;

  /** Bounds how long the end of one hang delays the detection of the next. */
  private static final int MAX_GRACE_MS = 60_000;

  private final int tickMs;
  private final AtomicLong graceDeadlineMs;

  /** The tick at which each read in flight was submitted, in ascending order. */
  private final LongArrayList submissionTicks = new LongArrayList();

  /** The earliest submission tick of the scans that have read a row since the last tick. */
  private final AtomicLong progressingScanTick = new AtomicLong(Long.MAX_VALUE);

  private long tickCount;
  private long lastGraceTick;

  /** A broker's loops share {@code graceDeadlineMs}, because they share the reader threads. */
  ReadStallDetector(int tickMs, AtomicLong graceDeadlineMs) {
    this.tickMs = tickMs;
    this.graceDeadlineMs = graceDeadlineMs;
  }

  /** Returns the {@code submissionTick} for {@link #recordCompletion}. */
  long recordSubmission() {
    submissionTicks.add(tickCount);
    return tickCount;
  }

  /** Returns what a scan that is submitted in this task runs after each row, on any thread. */
  Runnable createProgressListener() {
    long submissionTick = tickCount;
    return () -> {
      if (submissionTick < progressingScanTick.get()) {
        progressingScanTick.accumulateAndGet(submissionTick, Math::min);
      }
    };
  }

  void recordCompletion(long submissionTick, long nowMs) {
    submissionTicks.rem(submissionTick);
    long durationMs = (tickCount - submissionTick) * tickMs;
    // A short read may be a cache hit, which also completes while the disk hangs.
    if (durationMs >= MIN_STALL_MS) {
      long graceMs = Math.min(GRACE_FACTOR * durationMs, MAX_GRACE_MS);
      graceDeadlineMs.accumulateAndGet(nowMs + graceMs, Math::max);
    }
  }

  /** Counts a tick, and returns for how many milliseconds a read has been stalled, or 0. */
  long recordTick(long nowMs) {
    tickCount++;
    if (progressingScanTick.getAndSet(Long.MAX_VALUE) <= tickCount - MIN_STALL_MS / tickMs) {
      graceDeadlineMs.accumulateAndGet(nowMs + MIN_STALL_MS, Math::max);
    }
    if (nowMs < graceDeadlineMs.get()) {
      lastGraceTick = tickCount;
    }
    if (submissionTicks.isEmpty()) {
      return 0;
    }
    long stallMs = (tickCount - Math.max(submissionTicks.getLong(0), lastGraceTick)) * tickMs;
    return stallMs < MIN_STALL_MS ? 0 : stallMs;
  }
}
