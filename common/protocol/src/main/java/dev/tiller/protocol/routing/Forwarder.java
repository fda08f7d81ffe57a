package dev.tiller.protocol.routing;

import dev.tiller.protocol.Failures;
import dev.tiller.protocol.packed.ForwardedRequest;
import dev.tiller.protocol.wire.Failure;
import dev.tiller.protocol.wire.FailureCode;
import dev.tiller.protocol.wire.Ping;
import dev.tiller.protocol.wire.Request;
import dev.tiller.protocol.wire.Response;
import dev.tiller.transport.EventLoop;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.function.Consumer;

/**
 * One loop's requests through one broker of the {@link ForwardingGrid}. If a request is slow, a
 * ping tells whether the forwarder or the destination is the cause. Owned by the pool's loop.
 */
final class Forwarder {
  private static final int CHECK_INTERVAL_MS = 100;
  private static final int PING_TIMEOUT_MS = 200;

  private final ConnectionPool pool;
  private final String address;
  private final Consumer<Forwarder> slownessListener;
  private final Set<Attempt> attempts = new LinkedHashSet<>();
  private long avoidedUntilMs = Long.MIN_VALUE;
  private boolean isCheckScheduled;
  private boolean isPingPending;

  /** {@code slownessListener} runs when a ping has been unanswered for its timeout. */
  Forwarder(ConnectionPool pool, String address, Consumer<Forwarder> slownessListener) {
    this.pool = pool;
    this.address = address;
    this.slownessListener = slownessListener;
  }

  boolean isAvoided() {
    return pool.getLoop().getMonotonicMs() < avoidedUntilMs;
  }

  /** Fails the unanswered requests, so that their callers repeat them on another path. */
  void avoidForMs(int durationMs) {
    avoidedUntilMs = pool.getLoop().getMonotonicMs() + durationMs;
    Failure failure =
        Failures.create(FailureCode.OUTCOME_UNKNOWN, "the forwarder " + address + " is slow");
    attempts.forEach(attempt -> pool.refuseRequest(attempt.handler, failure));
    attempts.clear();
  }

  void sendRequest(int shardId, ForwardedRequest request, ResponseHandler handler) {
    Attempt attempt = new Attempt(handler);
    attempts.add(attempt);
    pool.send(address, shardId, request, attempt);
    scheduleCheck();
  }

  private void scheduleCheck() {
    if (!isCheckScheduled && !attempts.isEmpty()) {
      isCheckScheduled = true;
      Attempt oldest = attempts.iterator().next();
      pool.getLoop().schedule(CHECK_INTERVAL_MS, () -> pingIfUnanswered(oldest));
    }
  }

  private void pingIfUnanswered(Attempt attempt) {
    isCheckScheduled = false;
    scheduleCheck();
    if (isPingPending || !attempts.contains(attempt)) {
      return;
    }
    isPingPending = true;
    EventLoop.Timer timer =
        pool.getLoop().schedule(PING_TIMEOUT_MS, () -> slownessListener.accept(this));
    pool.send(
        address,
        Request.newBuilder().setPing(Ping.getDefaultInstance()),
        response -> {
          isPingPending = false;
          timer.cancel();
        });
  }

  private final class Attempt implements ResponseHandler {
    final ResponseHandler handler;

    Attempt(ResponseHandler handler) {
      this.handler = handler;
    }

    @Override
    public void onResponse(Response response) {
      if (attempts.remove(this)) {
        handler.onResponse(response);
      }
    }
  }
}
