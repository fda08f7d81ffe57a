package dev.tiller.client.internal;

import dev.tiller.protocol.Failures;
import dev.tiller.protocol.routing.ResponseHandler;
import dev.tiller.protocol.routing.RouterSettings;
import dev.tiller.protocol.wire.Response;
import dev.tiller.transport.EventLoop;
import java.util.LinkedHashSet;
import java.util.Set;

/**
 * Limits the {@link dev.tiller.protocol.WorkCost} of the unanswered requests of all of a client's
 * sessions at one shard. Few sends are then transmitted only to wait or to be refused, and few
 * precede a commit on the connection. The window halves when the shard throttles or refuses a
 * request, and grows with each success. Owned by the loop. See docs/internals/flow-control.md.
 */
public final class SendWindow {
  private static final int MIN_SIZE_DIVISOR = 64;

  /** A success adds its cost divided by this. */
  private static final int GROWTH_DIVISOR = 2;

  private final EventLoop loop;
  private final RouterSettings routerSettings;
  private final long maxSizeBytes;
  private final Set<Runnable> waiters = new LinkedHashSet<>();
  private long sizeBytes;
  private long usedBytes;

  /** The requests that started before a halving cause no further one. */
  private int halvingCount;

  private int halvingCountAtSuccess;
  private boolean turnsScheduled;

  public SendWindow(EventLoop loop, RouterSettings routerSettings, long maxSizeBytes) {
    this.loop = loop;
    this.routerSettings = routerSettings;
    this.maxSizeBytes = maxSizeBytes;
    sizeBytes = maxSizeBytes;
  }

  /** Returns whether a request may start without overtaking a waiter. */
  public boolean isOpen() {
    return usedBytes < sizeBytes && waiters.isEmpty();
  }

  /** Runs {@code waiter} once, in a later task, when it may start one request. */
  public void awaitTurn(Runnable waiter) {
    waiters.add(waiter);
    scheduleTurns();
  }

  /** Counts a request, and returns the handler for its response, which calls {@code handler}. */
  public ResponseHandler startRequest(long costBytes, ResponseHandler handler) {
    usedBytes += costBytes;
    int halvingCountAtStart = halvingCount;
    return response -> {
      onResponse(costBytes, halvingCountAtStart, response);
      handler.onResponse(response);
    };
  }

  private void onResponse(long costBytes, int halvingCountAtStart, Response response) {
    boolean refused =
        response.hasFailure() && Failures.isRetriable(response.getFailure().getCode());
    if (!refused && !response.getSend().getThrottled()) {
      sizeBytes = Math.min(maxSizeBytes, sizeBytes + costBytes / GROWTH_DIVISOR);
    } else if (halvingCountAtStart == halvingCount) {
      halvingCount++;
      sizeBytes = Math.max(1 + maxSizeBytes / MIN_SIZE_DIVISOR, sizeBytes / 2);
    }
    if (refused) {
      // Refusals are answered at once, so releasing them now would not limit their rate.
      long delayMs =
          routerSettings.getRetryDelayMs(Math.max(1, halvingCount - halvingCountAtSuccess));
      loop.schedule(delayMs, () -> releaseCost(costBytes));
    } else {
      halvingCountAtSuccess = halvingCount;
      releaseCost(costBytes);
    }
  }

  private void releaseCost(long costBytes) {
    usedBytes -= costBytes;
    scheduleTurns();
  }

  private boolean canStartTurn() {
    return usedBytes < sizeBytes && !waiters.isEmpty();
  }

  private void scheduleTurns() {
    if (!turnsScheduled && canStartTurn()) {
      turnsScheduled = true;
      loop.execute(this::runTurns);
    }
  }

  private void runTurns() {
    while (canStartTurn()) {
      Runnable waiter = waiters.iterator().next();
      waiters.remove(waiter);
      waiter.run();
    }
    turnsScheduled = false;
  }
}
