package dev.tiller.client.internal.worker;

import dev.tiller.transport.EventLoop;

/**
 * Measures how long the application's executor queues a worker's tasks, to distinguish a slow
 * executor from one that drops tasks. Thread-safe.
 */
final class ExecutorDelay {
  private static final int OVERDUE_FACTOR = 2;

  private final EventLoop loop;
  private volatile long lastDelayMs;

  ExecutorDelay(EventLoop loop) {
    this.loop = loop;
  }

  /** Returns a task that records its delay since {@code submittedMs} and runs {@code task}. */
  Runnable wrapTask(Runnable task, long submittedMs) {
    return () -> {
      lastDelayMs = loop.getMonotonicMs() - submittedMs;
      task.run();
    };
  }

  /** Returns whether a task has waited much longer than the last one that started. */
  boolean isOverdue(long submittedMs) {
    return loop.getMonotonicMs() - submittedMs >= OVERDUE_FACTOR * lastDelayMs;
  }
}
