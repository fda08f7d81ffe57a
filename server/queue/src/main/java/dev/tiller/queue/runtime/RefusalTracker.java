package dev.tiller.queue.runtime;

import java.util.function.LongSupplier;

/** Distinguishes a lasting series of refusals from a short burst, for the cluster's status. */
public final class RefusalTracker {
  private static final int MIN_DURATION_MS = 2000;

  /** A series ends after this time without a refusal. */
  private static final int MAX_GAP_MS = 5000;

  private final LongSupplier clockMs;
  private long startMs;
  private long durationMs;
  private long expiryMs = Long.MIN_VALUE;

  RefusalTracker(LongSupplier clockMs) {
    this.clockMs = clockMs;
  }

  /** Continues the current series, or starts one. */
  public void recordRefusal() {
    long nowMs = clockMs.getAsLong();
    if (nowMs >= expiryMs) {
      startMs = nowMs;
    }
    durationMs = nowMs - startMs;
    expiryMs = nowMs + MAX_GAP_MS;
  }

  /** Returns whether a series has lasted {@link #MIN_DURATION_MS} and has not ended. */
  public boolean isSustained() {
    return durationMs >= MIN_DURATION_MS && clockMs.getAsLong() < expiryMs;
  }
}
