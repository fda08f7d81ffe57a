package dev.tiller.client.internal;

import dev.tiller.client.proxy.spi.ResponseBudget;
import dev.tiller.transport.EventLoop;
import java.util.function.LongSupplier;

/**
 * Expires after {@link ResponseBudget#UNRESERVED_WAIT_MS} plus a round trip, in successive steps. A
 * single timer of a lagging loop could expire before the loop has written the request or read its
 * response.
 */
public final class UnreservedWaitTimer implements EventLoop.Timer {
  private static final int STEP_COUNT = 10;
  private static final long STEP_MS = ResponseBudget.UNRESERVED_WAIT_MS / STEP_COUNT;

  private final EventLoop loop;
  private final LongSupplier roundTripMs;
  private Runnable onTimeout;
  private EventLoop.Timer stepTimer;
  private int elapsedStepCount;

  /** Starts the timer. Call it on {@code loop}. */
  public UnreservedWaitTimer(EventLoop loop, LongSupplier roundTripMs, Runnable onTimeout) {
    this.loop = loop;
    this.roundTripMs = roundTripMs;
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
    long extensionMs = ++elapsedStepCount * STEP_MS - ResponseBudget.UNRESERVED_WAIT_MS;
    if (extensionMs >= 0 && extensionMs + STEP_MS > roundTripMs.getAsLong()) {
      expireNow();
    } else {
      stepTimer = loop.schedule(STEP_MS, this::onStepElapsed);
    }
  }
}
