package dev.tiller.simulator.runtime;

import dev.tiller.transport.EventLoop;
import dev.tiller.transport.buffer.BufferTracker;
import io.micrometer.core.instrument.Timer;
import java.util.ArrayDeque;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** An event loop or executor whose tasks run in order, after random delays. */
public final class SimulatedThread implements EventLoop {
  private final Scheduler scheduler;
  private final SimulatedProcess process;
  private final long maxWakeupNanos;
  private final Queue<Runnable> tasks = new ArrayDeque<>();
  private final @Nullable ThreadCosts costs;
  private boolean wakeupScheduled;
  private boolean runningTask;
  private int remainingTaskCount;
  private long busyNanos;
  private long busySinceNanos = Long.MAX_VALUE;
  private long stalledUntilNanos;
  private long delayNanos;

  SimulatedThread(
      Scheduler scheduler,
      SimulatedProcess process,
      long maxWakeupNanos,
      @Nullable Hardware hardware) {
    costs = hardware == null ? null : new ThreadCosts(scheduler, hardware, () -> stalledUntilNanos);
    this.scheduler = scheduler;
    this.process = process;
    this.maxWakeupNanos = maxWakeupNanos;
  }

  public SimulatedProcess getProcess() {
    return process;
  }

  /** Delays every further wakeup, as a shortage of CPU or a slow device does. */
  public void setDelayMs(int delayMs) {
    delayNanos = delayMs * Scheduler.NANOS_PER_MS;
  }

  public void stallForMs(long durationMs) {
    stalledUntilNanos =
        Math.max(stalledUntilNanos, scheduler.getNowNanos() + durationMs * Scheduler.NANOS_PER_MS);
  }

  @Override
  public void execute(Runnable task) {
    if (runningTask) {
      enqueueTask(task);
    } else {
      scheduler.runAfterTask(() -> enqueueTask(task));
    }
  }

  /** Returns the total duration of the tasks, including their waits for a core or the disk. */
  @Override
  public long getBusyNanos() {
    return busyNanos + Math.max(0, scheduler.getNowNanos() - busySinceNanos);
  }

  private void enqueueTask(Runnable task) {
    if (process.isAlive()) {
      tasks.add(task);
      scheduleWakeup();
    }
  }

  @Override
  public Timer scheduleNanos(long delayNanos, Runnable task) {
    ScheduledTask scheduled = new ScheduledTask(task);
    scheduler.scheduleAt(scheduler.getNowNanos() + delayNanos, scheduled::onDue);
    return scheduled;
  }

  @Override
  public long getMonotonicNanos() {
    return process.getMonotonicNanos();
  }

  @Override
  public long getWallClockMs() {
    return process.getWallClockMs();
  }

  private void scheduleWakeup() {
    if (!wakeupScheduled) {
      wakeupScheduled = true;
      long startNanos = Math.max(scheduler.getNowNanos() + delayNanos, stalledUntilNanos);
      scheduler.scheduleAt(
          startNanos + 1 + scheduler.getRandom().nextLong(maxWakeupNanos), this::runQueuedTasks);
    }
  }

  /** Tasks that these tasks queue wait for the next wakeup, so other input can come between. */
  private void runQueuedTasks() {
    remainingTaskCount = scheduler.getNowNanos() < stalledUntilNanos ? 0 : tasks.size();
    busySinceNanos = scheduler.getNowNanos();
    runRemainingTasks();
  }

  private void runRemainingTasks() {
    if (remainingTaskCount == 0 || !process.isAlive()) {
      finishWakeup();
      return;
    }
    runningTask = true;
    scheduler.setRunningThreadCosts(costs);
    BufferTracker.setCurrent(process.getBuffers());
    try {
      do {
        scheduler.chargeWork(Work.TASK, 1);
        tasks.remove().run();
      } while (--remainingTaskCount > 0
          && process.isAlive()
          && (costs == null || !costs.hasSignificantCost()));
    } finally {
      BufferTracker.setCurrent(null);
    }
    scheduler.setRunningThreadCosts(null);
    runningTask = false;
    if (costs == null) {
      finishWakeup();
    } else {
      costs.spendChargedTime(this::runRemainingTasks);
    }
  }

  private void finishWakeup() {
    busyNanos = getBusyNanos();
    busySinceNanos = Long.MAX_VALUE;
    wakeupScheduled = false;
    if (process.isAlive() && !tasks.isEmpty()) {
      scheduleWakeup();
    }
  }

  private final class ScheduledTask implements Timer {
    private @Nullable Runnable task;

    ScheduledTask(Runnable task) {
      this.task = task;
    }

    @Override
    public void cancel() {
      task = null;
    }

    void onDue() {
      if (task != null) {
        execute(this::runUnlessCancelled);
      }
    }

    private void runUnlessCancelled() {
      if (task != null) {
        task.run();
      }
    }
  }
}
