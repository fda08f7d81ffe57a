package dev.tiller.queue.runtime;

import dev.tiller.queue.rows.ShardRow;
import java.util.function.BooleanSupplier;

/**
 * The clock of leases and backoffs. It runs only while the shard can commit: each batch logs it, a
 * new leader continues from the logged value, and it stops shortly above the last committed one.
 *
 * <p>A new leader also keeps it stopped during its recovery and then for a reconnect grace. The
 * grace is no longer than the clock has run since the previous grace, so repeated elections cannot
 * stop it for good.
 */
public final class ShardClock {
  /** One interval until the next batch, and two for its commit. */
  private static final int MAX_UNCOMMITTED_INTERVALS = 3;

  private final ShardRuntime runtime;
  private final ShardRow.Builder row;
  private final long logIntervalMs;
  private final long startClockMs;
  private final long graceMs;

  /** The monotonic time at which the clock left {@code startClockMs}, plus all stops since. */
  private long startMs;

  private long maxClockMs;
  private boolean started;

  ShardClock(ShardRuntime runtime, ShardRow.Builder row) {
    this.runtime = runtime;
    this.row = row;
    logIntervalMs = Math.max(1, runtime.timing.tickMs() / 2);
    startClockMs = row.getClockMs();
    maxClockMs = startClockMs + MAX_UNCOMMITTED_INTERVALS * logIntervalMs;
    // The interval that the previous leader may not have logged is part of the grace.
    long maxGraceMs = Math.max(0, runtime.timing.reconnectGraceMs() - logIntervalMs);
    graceMs = Math.min(maxGraceMs, startClockMs - row.getLastGraceClockMs());
    row.setLastGraceClockMs(startClockMs);
  }

  /**
   * Starts the grace, and logs the clock periodically while {@code hasDeadlines} holds. Otherwise
   * it runs unlogged.
   */
  public void startLogging(BooleanSupplier hasDeadlines) {
    postponeStartIfRecovering();
    started = true;
    if (hasDeadlines.getAsBoolean()) {
      runtime.store.requestCommit();
    } else {
      raiseLimit(getClockMs());
    }
    runtime.scheduleTask(logIntervalMs, () -> startLogging(hasDeadlines));
  }

  long getClockMs() {
    postponeStartIfRecovering();
    long clockMs = startClockMs + Math.max(0, runtime.loop.getMonotonicMs() - startMs);
    if (clockMs <= maxClockMs) {
      return clockMs;
    }
    startMs += clockMs - maxClockMs;
    return maxClockMs;
  }

  /** Returns the real time until the clock reaches {@code clockMs}, unless it stops meanwhile. */
  long getDelayMs(long clockMs) {
    return clockMs <= getClockMs()
        ? 0
        : startMs + (clockMs - startClockMs) - runtime.loop.getMonotonicMs();
  }

  /** Sets the row's clock for the open batch. */
  void logClock() {
    long clockMs = getClockMs();
    row.setClockMs(clockMs);
    runtime.store.afterCommit(() -> raiseLimit(clockMs));
  }

  /** A recovering shard may commit, but it serves no renewals. */
  private void postponeStartIfRecovering() {
    if (!started) {
      startMs = runtime.loop.getMonotonicMs() + graceMs;
    }
  }

  private void raiseLimit(long confirmedClockMs) {
    // Reading the clock first accounts for a stop at the old limit.
    maxClockMs =
        Math.max(getClockMs(), confirmedClockMs + MAX_UNCOMMITTED_INTERVALS * logIntervalMs);
  }
}
