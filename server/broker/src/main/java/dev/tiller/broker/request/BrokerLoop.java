package dev.tiller.broker.request;

import dev.tiller.transport.EventLoop;
import java.util.ArrayList;
import java.util.List;

/** One of a broker's event loops, which hands tasks to the others in one batch per iteration. */
final class BrokerLoop {
  private final int index;
  private final List<EventLoop> loops;
  private final List<List<Runnable>> tasksByTarget = new ArrayList<>();
  private boolean flushScheduled;

  BrokerLoop(int index, List<EventLoop> loops) {
    this.index = index;
    this.loops = loops;
    loops.forEach(loop -> tasksByTarget.add(new ArrayList<>()));
  }

  int getIndex() {
    return index;
  }

  EventLoop getEventLoop() {
    return loops.get(index);
  }

  /** Runs a task on {@code target}, inline if that is this loop. Call it on this loop. */
  void runOn(BrokerLoop target, Runnable task) {
    if (target == this) {
      task.run();
      return;
    }
    tasksByTarget.get(target.index).add(task);
    if (!flushScheduled) {
      flushScheduled = true;
      getEventLoop().execute(this::flushTasks);
    }
  }

  private void flushTasks() {
    flushScheduled = false;
    for (int targetIndex = 0; targetIndex < loops.size(); targetIndex++) {
      List<Runnable> tasks = tasksByTarget.get(targetIndex);
      if (!tasks.isEmpty()) {
        tasksByTarget.set(targetIndex, new ArrayList<>());
        loops.get(targetIndex).execute(() -> tasks.forEach(Runnable::run));
      }
    }
  }
}
