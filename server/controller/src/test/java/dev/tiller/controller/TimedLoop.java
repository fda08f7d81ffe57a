package dev.tiller.controller;

import dev.tiller.transport.EventLoop;
import io.micrometer.core.instrument.Timer;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;

/** A view of a loop that sums the CPU time of the tasks that pass through it. */
final class TimedLoop implements EventLoop {
  long totalNanos;
  long longestTaskNanos;
  private final ThreadMXBean threads = ManagementFactory.getThreadMXBean();
  private final EventLoop loop;
  private boolean isInline;

  TimedLoop(EventLoop loop) {
    this.loop = loop;
  }

  void runTask(Runnable task) {
    long startNanos = threads.getCurrentThreadCpuTime();
    task.run();
    long elapsedNanos = threads.getCurrentThreadCpuTime() - startNanos;
    totalNanos += elapsedNanos;
    longestTaskNanos = Math.max(longestTaskNanos, elapsedNanos);
  }

  /** Runs another thread's task as if it took no time, so its results arrive before any event. */
  void runInstantly(Runnable task) {
    isInline = true;
    task.run();
    isInline = false;
  }

  @Override
  public void execute(Runnable task) {
    if (isInline) {
      isInline = false;
      task.run();
    } else {
      loop.execute(() -> runTask(task));
    }
  }

  @Override
  public Timer scheduleNanos(long delayNanos, Runnable task) {
    return loop.scheduleNanos(delayNanos, () -> runTask(task));
  }

  @Override
  public long getMonotonicNanos() {
    return loop.getMonotonicNanos();
  }

  @Override
  public long getWallClockMs() {
    return loop.getWallClockMs();
  }
}
