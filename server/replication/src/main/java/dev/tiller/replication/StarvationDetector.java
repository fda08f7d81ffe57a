package dev.tiller.replication;

/**
 * Detects an event loop whose ticks stay far behind their interval. Such a loop can send enough
 * Raft heartbeats to keep leading, yet be too slow to receive the controller's commands. Owned by
 * that loop.
 */
final class StarvationDetector {
  private static final int TICKS_PER_WINDOW = 10;
  private static final int SLOWDOWN_FACTOR = 3;

  /** One pause, however long, makes only one window slow. */
  private static final int SLOW_WINDOW_COUNT = 4;

  private final long slowWindowMs;
  private long windowStartMs;
  private int tickCount;
  private int slowWindowCount;

  StarvationDetector(int tickMs, long nowMs) {
    slowWindowMs = (long) SLOWDOWN_FACTOR * TICKS_PER_WINDOW * tickMs;
    windowStartMs = nowMs;
  }

  /** Returns true each time that enough consecutive windows were slow. */
  boolean recordTick(long nowMs) {
    if (++tickCount < TICKS_PER_WINDOW) {
      return false;
    }
    slowWindowCount = nowMs - windowStartMs >= slowWindowMs ? slowWindowCount + 1 : 0;
    tickCount = 0;
    windowStartMs = nowMs;
    return slowWindowCount > 0 && slowWindowCount % SLOW_WINDOW_COUNT == 0;
  }
}
