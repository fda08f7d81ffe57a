package dev.tiller.transport;

import java.util.concurrent.Executor;

/** One thread with a task queue, timers and a monotonic clock. Tasks must not block. */
public interface EventLoop extends Executor {
  /** A scheduled task. */
  interface Timer {
    /** Prevents the task from running. Call it on the loop that scheduled the task. */
    void cancel();
  }

  /**
   * Queues a task from any thread. Tasks from one thread run in order and never inline. A task
   * queued by a connection handler runs after the input of the current poll, which makes this the
   * way to flush a batch. A task queued by another task may run before the next poll, but a chain
   * of tasks yields to input and timers within milliseconds.
   */
  @Override
  void execute(Runnable task);

  /** Queues a task that runs after the input of the next poll. Call it on this loop. */
  default void executeAfterPoll(Runnable task) {
    execute(task);
  }

  /** Runs a task on this loop after at least {@code delayNanos}. Callable from any thread. */
  Timer scheduleNanos(long delayNanos, Runnable task);

  /** Runs a task on this loop after at least {@code delayMs}. Callable from any thread. */
  default Timer schedule(long delayMs, Runnable task) {
    return scheduleNanos(delayMs * 1_000_000, task);
  }

  /** Returns monotonic time from an arbitrary origin that all loops of a process share. */
  long getMonotonicNanos();

  /** Returns {@link #getMonotonicNanos} in milliseconds. */
  default long getMonotonicMs() {
    return getMonotonicNanos() / 1_000_000;
  }

  /**
   * Returns how long this loop has worked or waited for a core in all, or 0 if that is unknown.
   * Call it on the loop.
   */
  default long getBusyNanos() {
    return 0;
  }

  /** Returns milliseconds since the Unix epoch. It can jump, so safety must not depend on it. */
  long getWallClockMs();
}
