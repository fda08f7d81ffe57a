package dev.tiller.client.internal.worker;

import dev.tiller.protocol.WorkCost;
import dev.tiller.transport.EventLoop;
import java.util.concurrent.TimeUnit;
import java.util.function.IntConsumer;

/**
 * Raises a new worker's capacity to its concurrency, by one for each handler that has ended and by
 * two for each that is slow. Fast handlers raise it only until their commits would fill the commit
 * window twice. A worker whose commits are large thus leases no more of a backlog than the brokers
 * can store in a lease's time. Owned by the loop. See journal/commit-window.md.
 */
final class SlowStart {
  private static final int INITIAL_CAPACITY = 32;

  /** A handler that has not ended after up to this time counts as slow. */
  private static final int DELAY_MS = 100;

  private static final int MAX_WINDOW_COUNT = 2;

  private final EventLoop loop;
  private final int concurrency;
  private final CommitWindow window;
  private final IntConsumer addCapacity;
  private int remainingCapacity;

  /** The grants that have not raised the capacity yet. */
  private int grantCount;

  /** The capacity has sufficed for the commits of a fast handler since the last timer. */
  private boolean limitedByWindow;

  private boolean timerScheduled;

  SlowStart(EventLoop loop, int concurrency, CommitWindow window, IntConsumer addCapacity) {
    this.loop = loop;
    this.concurrency = concurrency;
    this.window = window;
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
  void onHandlerEnded(RunExecution execution) {
    if (grantCount == 0) {
      return;
    }
    grantCount--;
    if (TimeUnit.NANOSECONDS.toMillis(execution.getElapsedNanos()) < DELAY_MS
        && (concurrency - remainingCapacity) / MAX_WINDOW_COUNT
            >= window.countFittingCommits(computeCommitCost(execution))) {
      limitedByWindow = true;
    } else {
      raiseCapacity(1);
    }
  }

  /** The window may not have seen the commit yet, which can wait for the lookup of a queue. */
  private static long computeCommitCost(RunExecution execution) {
    long costBytes = 0;
    for (int index = 0; index < execution.getSucceededCount(); index++) {
      StagedTransaction transaction = execution.getTransaction(index);
      costBytes += WorkCost.computeCost(transaction.getOutputCount(), transaction.getOutputBytes());
    }
    return costBytes;
  }

  private void onTimer() {
    timerScheduled = false;
    if (!limitedByWindow) {
      raiseCapacity(2 * grantCount);
    }
    limitedByWindow = false;
    grantCount = 0;
  }

  private void raiseCapacity(int maxCount) {
    int count = Math.min(maxCount, remainingCapacity);
    if (count > 0 && !window.hasWaitingCommits()) {
      remainingCapacity -= count;
      addCapacity.accept(count);
    }
  }
}
