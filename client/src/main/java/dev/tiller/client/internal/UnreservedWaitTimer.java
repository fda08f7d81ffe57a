package dev.tiller.client.internal;

import dev.tiller.client.proxy.ResponseBudget;
import dev.tiller.transport.EventLoop;

/**
 * Expires after {@link ResponseBudget#UNRESERVED_WAIT_MS}, in successive steps. A single timer of a
 * lagging loop could expire before the loop has written the request or read its response.
 */
public final class UnreservedWaitTimer implements EventLoop.Timer {
  private static final int STEP_COUNT = 10;
  private static final long STEP_MS = ResponseBudget.UNRESERVED_WAIT_MS / STEP_COUNT;

  private final EventLoop loop;
  private Runnable onTimeout;
  private EventLoop.Timer stepTimer;
  private int remainingStepCount = STEP_COUNT;

  /** Starts the timer. Call it on {@code loop}. */
  public UnreservedWaitTimer(EventLoop loop, Runnable onTimeout) {
    this.loop = loop;
    this.onTimeout = onTimeout;
    stepTimer = loop.schedule(STEP_MS, this::onStepElapsed);
  }

  @Override
  public void cancel() {
    stepTimer.cancel();
    onTimeout = () -> {};
  }

  /** Does nothing if the timer has expired or is cancelled. */
  void expireNow() {
    Runnable task = onTimeout;
    cancel();
    task.run();
  }

  private void onStepElapsed() {
    if (--remainingStepCount == 0) {
      expireNow();
    } else {
      stepTimer = loop.schedule(STEP_MS, this::onStepElapsed);
    }
  }
}
