package dev.tiller.replication;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Records when one of a loop's batches of point reads was last pending for a second or more. Unlike
 * {@link ReadStallDetector}, it ignores progress, so only the controller, which compares the
 * brokers, acts on it. Owned by that loop.
 */
final class SlowReadTracker {
  private static final int MIN_SLOW_READ_MS = 1000;

  private final int tickMs;
  private final AtomicLong lastSlowReadMs;

  /** The tick at which each batch in flight was submitted, in ascending order. */
  private final LongArrayList submissionTicks = new LongArrayList();

  private long tickCount;

  /** A broker's loops share {@code lastSlowReadMs}. */
  SlowReadTracker(int tickMs, AtomicLong lastSlowReadMs) {
    this.tickMs = tickMs;
    this.lastSlowReadMs = lastSlowReadMs;
  }

  /** Returns the {@code submissionTick} for {@link #recordCompletion}. */
  long recordSubmission() {
    submissionTicks.add(tickCount);
    return tickCount;
  }

  void recordCompletion(long submissionTick) {
    submissionTicks.rem(submissionTick);
  }

  void recordTick(long nowMs) {
    tickCount++;
    if (!submissionTicks.isEmpty()
        && (tickCount - submissionTicks.getLong(0)) * tickMs >= MIN_SLOW_READ_MS) {
      lastSlowReadMs.accumulateAndGet(nowMs, Math::max);
    }
  }
}
