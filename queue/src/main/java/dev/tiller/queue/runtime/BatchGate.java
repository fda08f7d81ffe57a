package dev.tiller.queue.runtime;

import dev.tiller.shard.RowStore;
import java.util.ArrayDeque;

/**
 * Bounds the size of a log entry. The host seals a full batch only between calls, but one task can
 * resume any number of requests that have waited. Those that find the batch full wait here, in
 * order, until it is sealed.
 */
public final class BatchGate {
  private final RowStore store;
  private final CoalescingTimer timer;
  private final ArrayDeque<Runnable> waiters = new ArrayDeque<>(0);

  BatchGate(ShardRuntime runtime) {
    store = runtime.store;
    timer = runtime.createTimer(this::runWaiters);
  }

  /** Returns whether a request may write now without overtaking one that waits. */
  public boolean isOpen() {
    return waiters.isEmpty() && !store.isBatchFull();
  }

  /** Runs {@code waiter} in a later task, after the earlier waiters, when a batch has room. */
  public void awaitRoom(Runnable waiter) {
    if (waiters.isEmpty()) {
      store.requestCommit();
    }
    waiters.add(waiter);
  }

  /** Reports that the open batch is about to be sealed. */
  public void beforeSeal() {
    if (!waiters.isEmpty()) {
      timer.scheduleWithin(0);
    }
  }

  private void runWaiters() {
    while (!waiters.isEmpty() && !store.isBatchFull()) {
      waiters.remove().run();
    }
    if (!waiters.isEmpty()) {
      store.requestCommit();
    }
  }
}
