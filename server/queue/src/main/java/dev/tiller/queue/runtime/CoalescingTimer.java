package dev.tiller.queue.runtime;

import dev.tiller.transport.EventLoop;
import org.jspecify.annotations.Nullable;

/** Runs one task at the earliest of the times requested since its last run. Owned by one loop. */
public final class CoalescingTimer {
  private final EventLoop loop;
  private final Runnable task;
  private EventLoop.@Nullable Timer timer;
  private long dueMs;
  private boolean submitted;
  private boolean closed;

  CoalescingTimer(EventLoop loop, Runnable task) {
    this.loop = loop;
    this.task = task;
  }

  /** Makes the task run after {@code delayMs} or earlier, but never inline. */
  public void scheduleWithin(long delayMs) {
    if (closed) {
      return;
    }
    if (delayMs <= 0) {
      submitTask();
      return;
    }
    long requestedMs = loop.getMonotonicMs() + delayMs;
    if (timer == null || requestedMs < dueMs) {
      cancelTimer();
      dueMs = requestedMs;
      timer = loop.schedule(delayMs, this::onTimer);
    }
  }

  void close() {
    closed = true;
    cancelTimer();
  }

  private void submitTask() {
    if (!submitted) {
      submitted = true;
      loop.execute(
          () -> {
            submitted = false;
            if (!closed) {
              task.run();
            }
          });
    }
  }

  private void onTimer() {
    timer = null;
    task.run();
  }

  private void cancelTimer() {
    if (timer != null) {
      timer.cancel();
    }
  }
}
