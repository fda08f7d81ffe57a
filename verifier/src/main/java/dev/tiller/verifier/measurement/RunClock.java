package dev.tiller.verifier.measurement;

import dev.tiller.verifier.Waiting;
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

  public void sleepUntil(long elapsedUs) {
    Waiting.sleep(Duration.ofNanos(1000 * (elapsedUs - getElapsedUs())));
  }
}
