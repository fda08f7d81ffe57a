package dev.tiller.testsupport;

import dev.tiller.transport.EventLoop;
import java.util.Comparator;
import java.util.TreeSet;

/** A loop that a single-threaded test drives. Time passes only in {@link #advanceMs}. */
public final class ManualEventLoop implements EventLoop {
  private static final long WALL_CLOCK_ORIGIN_MS = 1_800_000_000_000L;

  private record Task(long dueNanos, long sequence, Runnable action) {}

  private final TreeSet<Task> tasks =
      new TreeSet<>(Comparator.comparingLong(Task::dueNanos).thenComparingLong(Task::sequence));
  private long nowNanos;
  private long nextSequence;
  private long wallClockOffsetMs;

  private long pollDelayMs;

  /** Makes each task of {@link #executeAfterPoll} wait, as on a saturated loop. */
  public void setPollDelayMs(long pollDelayMs) {
    this.pollDelayMs = pollDelayMs;
  }

  @Override
  public void executeAfterPoll(Runnable task) {
    if (pollDelayMs == 0) {
      execute(task);
    } else {
      schedule(pollDelayMs, task);
    }
  }

  @Override
  public void execute(Runnable task) {
    scheduleNanos(0, task);
  }

  @Override
  public Timer scheduleNanos(long delayNanos, Runnable action) {
    Task task = new Task(nowNanos + Math.max(0, delayNanos), nextSequence++, action);
    tasks.add(task);
    return () -> tasks.remove(task);
  }

  @Override
  public long getMonotonicNanos() {
    return nowNanos;
  }

  @Override
  public long getWallClockMs() {
    return WALL_CLOCK_ORIGIN_MS + wallClockOffsetMs + getMonotonicMs();
  }

  /** Adds {@code deltaMs} to the wall clock only. */
  public void shiftWallClock(long deltaMs) {
    wallClockOffsetMs += deltaMs;
  }

  /** Runs tasks until none is due. */
  public void runUntilIdle() {
    advanceMs(0);
  }

  /** Advances the clock, running each task at its due time. */
  public void advanceMs(long durationMs) {
    long endNanos = nowNanos + durationMs * 1_000_000;
    while (!tasks.isEmpty() && tasks.first().dueNanos() <= endNanos) {
      Task task = tasks.first();
      tasks.remove(task);
      nowNanos = Math.max(nowNanos, task.dueNanos());
      task.action().run();
    }
    nowNanos = endNanos;
  }

  /** Advances the time without running a task, as a pause of the process does. */
  public void stallMs(long durationMs) {
    nowNanos += durationMs * 1_000_000;
  }
}
