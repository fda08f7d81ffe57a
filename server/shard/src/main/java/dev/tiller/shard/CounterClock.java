package dev.tiller.shard;

/**
 * Converts wall clock times to values that grow faster than any counter of a shard, so that a
 * counter which is raised to one does not repeat the values of a lost history.
 */
public final class CounterClock {
  /** 2025-01-01T00:00Z. */
  private static final long ORIGIN_MS = 1_735_689_600_000L;

  /** Exceeds a shard's rate of tokens and of numbers. */
  private static final long VALUES_PER_MS = 1 << 10;

  /** 139 years. A later clock is wrong, and must not raise tokens towards JavaScript's 2^53. */
  private static final long MAX_ELAPSED_MS = (1L << 52) / VALUES_PER_MS;

  private CounterClock() {}

  /** Returns the value of {@code wallClockMs}, or 0 if that time is implausible. */
  public static long getValue(long wallClockMs) {
    long elapsedMs = wallClockMs - ORIGIN_MS;
    return elapsedMs > 0 && elapsedMs < MAX_ELAPSED_MS ? elapsedMs * VALUES_PER_MS : 0;
  }

  /**
   * Returns a value above all that a counter can have reached at {@code nowMs}, if it had {@code
   * storedValue} at {@code storedAtMs}. A counter that was ahead of the clock keeps its lead.
   */
  public static long extrapolateValue(long storedValue, long storedAtMs, long nowMs) {
    long elapsedMs = Math.min(nowMs - storedAtMs + 1, MAX_ELAPSED_MS);
    return Math.addExact(Math.max(storedValue, getValue(storedAtMs)), elapsedMs * VALUES_PER_MS);
  }
}
