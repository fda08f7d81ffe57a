package dev.tiller.client.internal.worker;

import dev.tiller.transport.EventLoop;
import java.util.function.BooleanSupplier;
import java.util.function.IntConsumer;

/**
 * Raises a new worker's capacity to its concurrency, by one for each handler that has ended and by
 * two for each that is slow. A worker whose commits are large thus learns of that before it has
 * leased more of a backlog than the brokers can store in a lease's time. Owned by the loop. See
 * journal/commit-window.md.
 */
final class SlowStart {
  private static final int INITIAL_CAPACITY = 32;

  /** A handler that has not ended after up to this time counts as slow. */
  private static final int DELAY_MS = 100;

  private final EventLoop loop;
  private final BooleanSupplier isWindowFull;
  private final IntConsumer addCapacity;
  private int remainingCapacity;

  /** The grants that have not raised the capacity yet. */
  private int grantCount;

  private boolean timerScheduled;

  SlowStart(
      EventLoop loop, int concurrency, BooleanSupplier isWindowFull, IntConsumer addCapacity) {
    this.loop = loop;
    this.isWindowFull = isWindowFull;
    this.addCapacity = addCapacity;
    remainingCapacity = concurrency - getInitialCapacity(concurrency);
  }

  static int getInitialCapacity(int concurrency) {
    return Math.min(concurrency, INITIAL_CAPACITY);
  }

  void onGrant() {
    if (remainingCapacity > 0) {
      grantCount++;
      if (!timerScheduled) {
        timerScheduled = true;
        loop.schedule(DELAY_MS, this::onTimer);
      }
    }
  }

  /** Reports that a handler has ended and its commit has been submitted. */
  void onHandlerEnded() {
    if (grantCount > 0) {
      grantCount--;
      raiseCapacity(1);
    }
  }

  private void onTimer() {
    timerScheduled = false;
    raiseCapacity(2 * grantCount);
    grantCount = 0;
  }

  private void raiseCapacity(int maxCount) {
    int count = Math.min(maxCount, remainingCapacity);
    if (count > 0 && !isWindowFull.getAsBoolean()) {
      remainingCapacity -= count;
      addCapacity.accept(count);
    }
  }
}
