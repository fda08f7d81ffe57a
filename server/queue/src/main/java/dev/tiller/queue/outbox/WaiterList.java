package dev.tiller.queue.outbox;

import java.util.ArrayDeque;
import java.util.function.Predicate;

/** The actions that wait for one event at another shard. The event occurs once. */
public final class WaiterList {
  private final ArrayDeque<Runnable> waiters = new ArrayDeque<>(1);
  private int expiredCount;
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

  /**
   * Counts one expired waiter, which must do nothing if it is run. Removes those that match {@code
   * isExpired} once they are half of all, which takes amortized constant time.
   */
  void recordExpiredWaiter(Predicate<Runnable> isExpired) {
    expiredCount++;
    if (2 * expiredCount >= waiters.size()) {
      waiters.removeIf(isExpired);
      expiredCount = 0;
    }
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
