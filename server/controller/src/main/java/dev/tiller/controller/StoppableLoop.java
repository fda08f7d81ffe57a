package dev.tiller.controller;

import dev.tiller.transport.EventLoop;

/** A view of a loop whose pending and later tasks are dropped once it is stopped. */
public final class StoppableLoop implements EventLoop {
  private final EventLoop loop;
  private volatile boolean stopped;

  /** Creates a running view of {@code loop}. */
  public StoppableLoop(EventLoop loop) {
    this.loop = loop;
  }

  /** Drops every task that has not started, and then runs {@code lastTask} on the loop. */
  public void stop(Runnable lastTask) {
    stopped = true;
    loop.execute(lastTask);
  }

  @Override
  public void execute(Runnable task) {
    if (!stopped) {
      loop.execute(() -> runUnlessStopped(task));
    }
  }

  @Override
  public Timer scheduleNanos(long delayNanos, Runnable task) {
    return loop.scheduleNanos(delayNanos, () -> runUnlessStopped(task));
  }

  @Override
  public long getMonotonicNanos() {
    return loop.getMonotonicNanos();
  }

  @Override
  public long getWallClockMs() {
    return loop.getWallClockMs();
  }

  private void runUnlessStopped(Runnable task) {
    if (!stopped) {
      task.run();
    }
  }
}
