package dev.tiller.broker.server;

import dev.tiller.transport.EventLoop;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;

/**
 * Reports an event loop that has stopped running tasks. The other loops would keep the broker's
 * leaderships and answer its pings, so that no client and no follower would turn to another broker.
 */
final class LoopWatchdog {
  static final int CHECK_INTERVAL_MS = 500;
  static final int STALL_TIMEOUT_MS = 20_000;

  private final EventLoop watchedLoop;
  private final EventLoop checkingLoop;
  private final String loopName;
  private final Consumer<Throwable> stallHandler;

  /** Counted in checks, not read from the clock, so that a pause of the process adds nothing. */
  private final AtomicInteger silenceMs = new AtomicInteger();

  private LoopWatchdog(
      EventLoop watchedLoop,
      EventLoop checkingLoop,
      String loopName,
      Consumer<Throwable> stallHandler) {
    this.watchedLoop = watchedLoop;
    this.checkingLoop = checkingLoop;
    this.loopName = loopName;
    this.stallHandler = stallHandler;
  }

  /**
   * Has each of at least two {@code loops} watch the next, so that any running one finds a stall.
   */
  static void watchLoops(List<EventLoop> loops, Consumer<Throwable> stallHandler) {
    for (int index = 0; index < loops.size(); index++) {
      EventLoop checkingLoop = loops.get(Math.floorMod(index - 1, loops.size()));
      new LoopWatchdog(loops.get(index), checkingLoop, "event loop " + index, stallHandler).start();
    }
  }

  private void start() {
    recordProgress();
    checkProgress();
  }

  /** A timer, unlike a task, does not wait behind the backlog of a loop that is merely busy. */
  private void recordProgress() {
    silenceMs.set(0);
    watchedLoop.schedule(CHECK_INTERVAL_MS, this::recordProgress);
  }

  private void checkProgress() {
    if (silenceMs.addAndGet(CHECK_INTERVAL_MS) > STALL_TIMEOUT_MS) {
      stallHandler.accept(
          new IllegalStateException(
              loopName + " has run no timer for " + STALL_TIMEOUT_MS + " ms"));
    } else {
      checkingLoop.schedule(CHECK_INTERVAL_MS, this::checkProgress);
    }
  }
}
