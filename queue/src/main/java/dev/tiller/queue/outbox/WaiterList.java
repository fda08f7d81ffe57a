package dev.tiller.queue.outbox;

import java.util.ArrayDeque;

/** The actions that wait for one event at another shard. The event occurs once. */
public final class WaiterList {
  private final ArrayDeque<Runnable> waiters = new ArrayDeque<>(1);
  private boolean finished;

  WaiterList() {}

  /** Runs {@code waiter} once the event has occurred, which may be now. It has no timeout. */
  public void addWaiter(Runnable waiter) {
    if (finished) {
      waiter.run();
    } else {
      waiters.add(waiter);
    }
  }

  /** Waiters time out in about the order of their arrival, so the search ends early. */
  void removeWaiter(Runnable waiter) {
    waiters.removeFirstOccurrence(waiter);
  }

  boolean isFinished() {
    return finished;
  }

  /** Records the event, and runs the waiters in order. */
  void runWaiters() {
    finished = true;
    while (!waiters.isEmpty()) {
      waiters.remove().run();
    }
  }
}
