package dev.tiller.localcluster;

import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/** Blocking waits. An interrupt ends them with an {@link IllegalStateException}. */
public final class Waiting {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(20);

  private Waiting() {}

  /** Sleeps for {@code duration}, or not at all if it is negative. */
  public static void sleep(Duration duration) {
    try {
      TimeUnit.NANOSECONDS.sleep(duration.toNanos());
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IllegalStateException("the thread was interrupted while waiting", e);
    }
  }

  /** Polls {@code condition}, and throws if {@code expectation} is not met within the timeout. */
  public static void requireWithin(
      String expectation, Duration timeout, BooleanSupplier condition) {
    if (!waitUntil(condition, timeout)) {
      throw new IllegalStateException(
          "timed out after " + timeout.toSeconds() + " s waiting for " + expectation);
    }
  }

  /** Polls {@code condition} and returns whether it became true within {@code timeout}. */
  public static boolean waitUntil(BooleanSupplier condition, Duration timeout) {
    long startNs = System.nanoTime();
    while (!condition.getAsBoolean()) {
      if (System.nanoTime() - startNs > timeout.toNanos()) {
        return false;
      }
      sleep(POLL_INTERVAL);
    }
    return true;
  }
}
