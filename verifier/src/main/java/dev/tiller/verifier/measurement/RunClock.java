package dev.tiller.verifier.measurement;

import dev.tiller.verifier.Waiting;
import java.time.Duration;
import java.time.Instant;

/**
 * Monotonic time from the start of a run, which is negative before the start. The wall clock is
 * read once, to align the parts of a run on different machines. Thread-safe.
 */
public final class RunClock {
  private static final Duration UNSCHEDULED_START = Duration.ofDays(10);

  private volatile long startNs = System.nanoTime() + UNSCHEDULED_START.toNanos();

  public void setStart(Instant start) {
    startNs = System.nanoTime() + Duration.between(Instant.now(), start).toNanos();
  }

  public long getElapsedUs() {
    return (System.nanoTime() - startNs) / 1000;
  }

  public void sleepUntil(long elapsedUs) {
    Waiting.sleep(Duration.ofNanos(1000 * (elapsedUs - getElapsedUs())));
  }
}
