package dev.tiller.verifier.time;

import dev.tiller.localcluster.Waiting;
import java.time.Duration;
import java.time.Instant;
import java.util.function.LongSupplier;

/**
 * Monotonic time from the start of a run, which is negative before the start. The wall clock is
 * read once, to align the parts of a run on different machines. Thread-safe.
 */
public final class RunClock {
  private static final Duration UNSCHEDULED_START = Duration.ofDays(10);

  private final LongSupplier monotonicNanos;
  private volatile long startNs;
  private volatile long wallClockStartMs;

  public RunClock() {
    this(System::nanoTime);
  }

  public RunClock(LongSupplier monotonicNanos) {
    this.monotonicNanos = monotonicNanos;
    setStartAfter(UNSCHEDULED_START);
  }

  public void setStart(Instant start) {
    setStartAfter(Duration.between(Instant.now(), start));
  }

  public void setStartAfter(Duration delay) {
    startNs = monotonicNanos.getAsLong() + delay.toNanos();
  }

  public long getElapsedUs() {
    return (monotonicNanos.getAsLong() - startNs) / 1000;
  }

  /** Prepares {@link #toElapsedMs}, once the start is set, with the present wall clock time. */
  public void alignWallClock(long wallClockMs) {
    wallClockStartMs = wallClockMs - getElapsedUs() / 1000;
  }

  /** Converts a wall clock time that a broker or client has reported. */
  public long toElapsedMs(long wallClockMs) {
    return wallClockMs - wallClockStartMs;
  }

  public void sleepUntil(long elapsedUs) {
    Waiting.sleep(Duration.ofNanos(1000 * (elapsedUs - getElapsedUs())));
  }
}
