package dev.tiller.queue.runtime;

import dev.tiller.shard.RowStore;
import java.util.Comparator;
import java.util.PriorityQueue;

/**
 * Bounds the size of a log entry. The host seals a full batch only between calls, but one task can
 * resume any number of requests that have waited. Those that find the batch full wait here, in
 * order of their arrival at the shard, until it is sealed. They also wait while the broker has too
 * many uncommitted bytes.
 */
public final class BatchGate {
  private record Waiter(long arrivalNumber, Runnable action) {}

  private final RowStore store;
  private final CoalescingTimer timer;
  private final PriorityQueue<Waiter> waiters =
      new PriorityQueue<>(1, Comparator.comparingLong(Waiter::arrivalNumber));
  private long nextArrivalNumber;

  BatchGate(ShardRuntime runtime) {
    store = runtime.store;
    timer = runtime.createTimer(this::runWaiters);
  }

  /** Returns whether a request may write now without overtaking one that waits. */
  public boolean isOpen() {
    return waiters.isEmpty() && hasRoom();
  }

  /** Runs {@code waiter} in a later task, after the earlier waiters, when a batch has room. */
  public void awaitRoom(Runnable waiter) {
    awaitRoom(allocateArrivalNumber(), waiter);
  }

  /** Does the same for a request that has first waited elsewhere, as for its predecessor. */
  void awaitRoom(long arrivalNumber, Runnable waiter) {
    if (waiters.isEmpty()) {
      store.requestCommit();
    }
    waiters.add(new Waiter(arrivalNumber, waiter));
  }

  long allocateArrivalNumber() {
    return nextArrivalNumber++;
  }

  /** Reports that the open batch is about to be sealed. */
  public void beforeSeal() {
    if (!waiters.isEmpty()) {
      timer.scheduleWithin(0);
    }
  }

  private boolean hasRoom() {
    return !store.isBatchFull() && !store.isBatchMemoryFull();
  }

  private void runWaiters() {
    while (!waiters.isEmpty() && hasRoom()) {
      waiters.remove().action().run();
    }
    if (!waiters.isEmpty()) {
      store.requestCommit();
    }
  }
}
