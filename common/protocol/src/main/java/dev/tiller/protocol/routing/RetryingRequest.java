package dev.tiller.protocol.routing;

import dev.tiller.protocol.Failures;
import dev.tiller.protocol.packed.ProtobufRequest;
import dev.tiller.protocol.packed.RequestBody;
import dev.tiller.protocol.wire.Failure;
import dev.tiller.protocol.wire.FailureCode;
import dev.tiller.protocol.wire.Request;
import dev.tiller.protocol.wire.Response;
import dev.tiller.protocol.wire.Ticket;
import dev.tiller.transport.EventLoop;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Repeats an idempotent request with backoff until it succeeds, is refused for good or times out. A
 * timeout yields {@code OUTCOME_UNKNOWN} if any attempt may have been applied, and otherwise {@code
 * OVERLOADED} or {@code UNAVAILABLE}. A request that needs a ticket is repeated at once with the
 * one in its refusal. A send to a queue at its {@code max_depth} gets only the first retries,
 * during which the shard polls the queue's other shards. Owned by the pool's loop.
 */
public final class RetryingRequest implements ResponseHandler {
  /** Receives the outcome, once. */
  public interface Callback {
    /**
     * Receives the last response.
     *
     * @param earlierOutcomeUnknown an earlier attempt may have been applied, so a refusal describes
     *     only the last attempt
     */
    void onOutcome(Response response, boolean earlierOutcomeUnknown);

    /** Returns whether to take a fresh ticket. If not, {@code STALE_TICKET} is the outcome. */
    default boolean acceptsTicket() {
      return true;
    }

    /** Returns whether nobody needs the outcome any more, so that no failed attempt is repeated. */
    default boolean isAbandoned() {
      return false;
    }

    /**
     * Reserves the memory that the request keeps during its retries, unless that was done before.
     * If this returns false, the request ends as at its timeout.
     */
    default boolean tryReserveRetryMemory() {
      return true;
    }
  }

  public static final String NO_MEMORY_REASON = "the broker's memory for retries is full";

  /** These take 3 ms, and lead from a former leader through a follower to the current leader. */
  private static final int UNRESERVED_RETRY_COUNT = 2;

  private final ConnectionPool pool;
  private final long timeoutMs;

  /** No attempt starts later, because one in flight at the timeout has an unknown outcome. */
  private final long lastAttemptMs;

  private final Consumer<RetryingRequest> attempt;
  private final Callback callback;
  private final EventLoop.Timer timeoutTimer;
  private @Nullable Failure lastFailure;
  private @Nullable Ticket ticket;
  private @Nullable TimeoutListener timeoutListener;
  private int failureCount;
  private boolean inFlight;
  private boolean outcomeUnknown;
  private boolean finished;

  private RetryingRequest(
      ConnectionPool pool, long timeoutMs, Consumer<RetryingRequest> attempt, Callback callback) {
    this.pool = pool;
    this.timeoutMs = timeoutMs;
    long nowMs = pool.getLoop().getMonotonicMs();
    lastAttemptMs = nowMs + timeoutMs - timeoutMs / 10;
    this.attempt = attempt;
    this.callback = callback;
    timeoutTimer = pool.getTimeoutTimers().schedule(nowMs, timeoutMs, this::onTimeout);
  }

  /** Starts a request, of which {@code attempt} makes one attempt with the given handler. */
  public static void start(
      ConnectionPool pool, long timeoutMs, Consumer<RetryingRequest> attempt, Callback callback) {
    new RetryingRequest(pool, timeoutMs, attempt, callback).makeAttempt();
  }

  /** Adds the last ticket that this request has received, if any, and returns {@code request}. */
  public Request.Builder attachTicket(Request.Builder request) {
    return ticket == null ? request : request.setTicket(ticket);
  }

  /** Does the same for an encoded request. */
  public RequestBody attachTicket(RequestBody body) {
    return ticket == null
        ? body
        : ProtobufRequest.of(attachTicket(ProtobufRequest.unwrapRequest(body).toBuilder()));
  }

  @Override
  public void onResponse(Response response) {
    inFlight = false;
    if (response.getFailure().hasTicket() && callback.acceptsTicket()) {
      lastFailure = response.getFailure();
      ticket = lastFailure.getTicket();
      makeAttempt();
      return;
    }
    if (!Failures.isRetriable(response.getFailure().getCode()) || isQueueFull(response)) {
      finish(response);
      return;
    }
    lastFailure = response.getFailure();
    outcomeUnknown |= lastFailure.getCode() == FailureCode.OUTCOME_UNKNOWN;
    if (pool.isClosed()) {
      abandonRequest("the client was closed");
    } else if (callback.isAbandoned()) {
      abandonRequest("the caller has disconnected");
    } else if (failureCount >= UNRESERVED_RETRY_COUNT && !callback.tryReserveRetryMemory()) {
      abandonRequest(NO_MEMORY_REASON);
    } else {
      pool.getLoop()
          .schedule(pool.getSettings().getRetryDelayMs(++failureCount), this::makeAttempt);
    }
  }

  @Override
  public void setTimeoutListener(TimeoutListener listener) {
    timeoutListener = listener;
  }

  private boolean isQueueFull(Response response) {
    return response.getFailure().getAtMaxDepth()
        && failureCount >= UNRESERVED_RETRY_COUNT
        && !outcomeUnknown;
  }

  private void makeAttempt() {
    if (!finished && (lastFailure == null || pool.getLoop().getMonotonicMs() <= lastAttemptMs)) {
      inFlight = true;
      attempt.accept(this);
    }
  }

  private void onTimeout() {
    if (inFlight && timeoutListener != null) {
      timeoutListener.onAttemptTimedOut();
    }
    abandonRequest("no result within " + timeoutMs + " ms");
  }

  private void abandonRequest(String reason) {
    FailureCode code = FailureCode.UNAVAILABLE;
    if (inFlight || outcomeUnknown) {
      code = FailureCode.OUTCOME_UNKNOWN;
    } else if (lastFailure != null && lastFailure.getCode() == FailureCode.OVERLOADED) {
      code = FailureCode.OVERLOADED;
    }
    String detail =
        lastFailure == null ? reason : reason + "; last failure: " + lastFailure.getDetail();
    finish(Failures.createResponse(code, detail).build());
  }

  private void finish(Response response) {
    if (!finished) {
      finished = true;
      timeoutTimer.cancel();
      callback.onOutcome(response, outcomeUnknown);
    }
  }
}
