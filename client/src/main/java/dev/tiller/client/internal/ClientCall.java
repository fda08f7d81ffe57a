package dev.tiller.client.internal;

import static java.util.Objects.requireNonNull;

import dev.tiller.client.ErrorCode;
import dev.tiller.client.TillerException;
import dev.tiller.client.proxy.spi.ResponseBudget;
import dev.tiller.client.proxy.spi.StaleTicketException;
import dev.tiller.protocol.Topics;
import dev.tiller.protocol.Validation;
import dev.tiller.protocol.packed.ProtobufRequest;
import dev.tiller.protocol.packed.RequestBody;
import dev.tiller.protocol.routing.RetryingRequest;
import dev.tiller.protocol.wire.Failure;
import dev.tiller.protocol.wire.Request;
import dev.tiller.protocol.wire.Response;
import dev.tiller.protocol.wire.Ticket;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * One call of the low-level or administrative API: a chain of requests with one deadline and one
 * future. Apart from the static methods, it is owned by the loop.
 */
public final class ClientCall<T> implements Resource {
  private final ClientContext context;
  private final CompletableFuture<T> future;
  private final ResponseRetention retention = ResponseRetention.getCurrent();

  /** The ticket of a proxy's caller, until a request with it has succeeded. */
  private @Nullable Ticket proxiedTicket = ProxiedTickets.getCurrent();

  /** The route key of the request that carries {@link #proxiedTicket}. */
  private long proxiedRouteKey;

  /** A ticket carries it to a proxy's caller, and so to the repeats of this call. 0 if unused. */
  private long requestId = proxiedTicket == null ? 0 : proxiedTicket.getRequestId();

  private final boolean proxied = proxiedTicket != null;

  private long deadlineMs;
  private boolean mayHaveEffect;
  private boolean ended;
  private @Nullable String queue;
  private Runnable closingListener = () -> {};
  private Runnable cleanup = () -> {};

  /** Names the missing destination, which the shard knows only by its ID. */
  private @Nullable TillerException missingQueueFailure;

  /** Repeats the operation from the resolution of its queue names. */
  private @Nullable Runnable resolutionStep;

  private boolean namesVerified;

  private ClientCall(ClientContext context) {
    this.context = context;
    future = context.createFuture();
  }

  /** Runs {@code firstStep} on the loop. */
  public static <T> CompletableFuture<T> start(
      ClientContext context, Consumer<ClientCall<T>> firstStep) {
    return start(context, firstStep, () -> {});
  }

  /** Also runs {@code cleanup} once, on any thread, when the operation ends. */
  public static <T> CompletableFuture<T> start(
      ClientContext context, Consumer<ClientCall<T>> firstStep, Runnable cleanup) {
    ClientCall<T> operation = new ClientCall<>(context);
    operation.cleanup = cleanup;
    if (!context.tryExecute(() -> operation.runFirstStep(firstStep))) {
      operation.runCleanup();
      operation.future.completeExceptionally(Errors.createClosed("client"));
    }
    return operation.future;
  }

  /** Runs {@code starter}, and reports an argument that it refuses through the future. */
  public static <T> CompletableFuture<T> catchRefusal(Supplier<CompletableFuture<T>> starter) {
    try {
      return starter.get();
    } catch (TillerException refusal) {
      return CompletableFuture.failedFuture(refusal);
    }
  }

  public ResponseRetention getRetention() {
    return retention;
  }

  /** Returns whether a proxy's caller gave the first ticket. */
  public boolean isProxied() {
    return proxied;
  }

  /** Returns a random ID, which the repeats of a proxy's caller share if they have a ticket. */
  public long getOrCreateRequestId() {
    if (requestId == 0) {
      requestId = context.getRandom().nextLong();
    }
    return requestId;
  }

  /** Moves the deadline to one request timeout from now. */
  public void restartTimeout() {
    deadlineMs = context.getMonotonicMs() + context.getSettings().requestTimeoutMs();
  }

  /** Halves the time until the deadline, for a call that consists of two operations. */
  public void halveTimeout() {
    deadlineMs -= getRemainingMs() / 2;
  }

  /** Returns whether the deadline has passed, which its timer may not yet have reported. */
  public boolean isOverdue() {
    return context.getMonotonicMs() > deadlineMs;
  }

  /** Returns the time until the deadline. */
  public long getRemainingMs() {
    return Math.max(1, deadlineMs - context.getMonotonicMs());
  }

  /** Sets what to do when the client starts to close or the application cancels the future. */
  @SuppressWarnings("FutureReturnValueIgnored") // The application observes the outcome.
  public void setClosingListener(Runnable listener) {
    closingListener = listener;

    future.whenComplete(
        (result, failure) -> {
          if (future.isCancelled()) {
            context.tryExecute(listener);
          }
        });
  }

  /** Returns a future that completes normally, on the loop, once the operation has ended. */
  public CompletableFuture<?> observeEnd() {
    return future.handleAsync((result, failure) -> null, context::tryExecute);
  }

  /** Ends the operation. */
  public void complete(@Nullable T result) {
    complete(result, () -> {});
  }

  /**
   * Ends the operation, and runs {@code onDiscarded} on the loop if it had ended or was cancelled.
   */
  public void complete(@Nullable T result, Runnable onDiscarded) {
    endOperation(
        () -> {
          if (!future.complete(result)) {
            context.tryExecute(onDiscarded);
          }
        });
  }

  /**
   * Calls a listener of the application. If that throws, the operation fails with its exception.
   */
  public void reportProgress(LongConsumer listener, long count) {
    context.executeCallback(
        () -> {
          try {
            listener.accept(count);
          } catch (RuntimeException exception) {
            future.completeExceptionally(exception);
            throw exception;
          }
        });
  }

  /** Ends the operation with a failure. */
  public void fail(TillerException failure) {
    TillerException reported = queue == null ? failure : failure.withSubject(queue, null, null);
    endOperation(() -> future.completeExceptionally(reported));
  }

  /** Ends an operation that has no request in flight, and may not wait because of {@code cause}. */
  public void failWithoutRetryMemory(String cause) {
    fail(
        new TillerException(
            ErrorCode.UNAVAILABLE, cause + ", and " + RetryingRequest.NO_MEMORY_REASON));
  }

  /** Ends the operation as if its caller had cancelled it. */
  public void cancel() {
    endOperation(() -> future.cancel(false));
  }

  private void runCleanup() {
    cleanup.run();
    cleanup = () -> {};
  }

  private void endOperation(Runnable completion) {
    ended = true;
    runCleanup();
    context.executeCallback(
        retention.hasBudget() ? () -> retention.runCompletion(completion) : completion);
    context.getResources().unregister(this);
  }

  /** Returns the callback of a request that changes nothing. A failure ends the operation. */
  public RetryingRequest.Callback afterRead(Consumer<Response> nextStep) {
    return createCallback(
        response -> retainResponse(response, nextStep),
        (failure, earlierOutcomeUnknown) -> Errors.toReadException(failure));
  }

  /**
   * Like {@link #afterRead}, for a step that keeps no {@code bytes} field and bounds what else it
   * keeps.
   */
  public RetryingRequest.Callback afterTransientRead(Consumer<Response> nextStep) {
    return createCallback(
        nextStep, (failure, earlierOutcomeUnknown) -> Errors.toReadException(failure));
  }

  /** Returns the callback of a request that has an effect. A failure ends the operation. */
  public RetryingRequest.Callback afterWrite(Consumer<Response> nextStep) {
    mayHaveEffect = true;
    return createCallback(nextStep, Errors::toException);
  }

  /** Returns the callback of a commit or renewal. A failure ends the operation. */
  public RetryingRequest.Callback afterLeaseWrite(Consumer<Response> nextStep) {
    mayHaveEffect = true;
    return createCallback(nextStep, Errors::toLeaseException);
  }

  /** Wraps {@code callback} for a request that is not sent through {@link #callKey}. */
  public RetryingRequest.Callback stopRetriesWhenAbandoned(RetryingRequest.Callback callback) {
    return new TicketCallback(callback);
  }

  /** Runs {@code nextStep} if the feature level is active, or else refuses {@code feature}. */
  public void requireFeatureLevel(int level, String feature, Runnable nextStep) {
    context
        .getFeatureLevels()
        .requireLevel(
            level,
            feature,
            getRemainingMs(),
            failure -> runUnlessFinished(failure == null ? nextStep : () -> fail(failure)));
  }

  /** Retries a request to the shard of {@code routeKey} until the deadline. */
  public void callKey(long routeKey, Request.Builder request, RetryingRequest.Callback callback) {
    if (proxiedTicket != null) {
      request.setTicket(ProxiedTickets.restrictTicket(proxiedTicket, routeKey));
      proxiedRouteKey = routeKey;
    }
    callKey(routeKey, ProtobufRequest.of(request), new TicketCallback(callback));
  }

  public void callKey(long routeKey, RequestBody body, RetryingRequest.Callback callback) {
    context.getRouter().callKey(routeKey, body, getRemainingMs(), limitRetries(routeKey, callback));
  }

  /** Wraps {@code callback} so that a proxy's request retries only within its budget. */
  public RetryingRequest.Callback limitRetries(long routeKey, RetryingRequest.Callback callback) {
    return retention.hasBudget() ? new BudgetedCallback(routeKey, callback) : callback;
  }

  /** Records that a request with an effect is about to start. */
  public void markAsWrite() {
    mayHaveEffect = true;
  }

  /** Sets the queue that the operation's failure names. */
  public void setQueue(String name) {
    queue = name;
  }

  /**
   * Passes a queue's ID to {@code nextStep}, or ends the operation. {@code nextStep} runs a second
   * time if a shard refuses the ID, which may have come from a stale broker.
   */
  public void resolveQueue(String name, IntConsumer nextStep) {
    if (Topics.isTopic(name)) {
      fail(Errors.toException(requireNonNull(Validation.checkName("queue", name))));
      return;
    }
    queue = name;
    resolutionStep = () -> resolveQueue(name, nextStep);
    lookUpName(name)
        .whenFinished(
            lookup -> {
              TillerException failure = lookup.getFailure();
              if (failure != null) {
                fail(failure);
              } else {
                runUnlessFinished(() -> nextStep.accept(lookup.getQueueId()));
              }
            });
  }

  /**
   * Does {@link #resolveQueue} for the destinations of a send or commit, and passes on the mapping
   * to their IDs. A missing queue does not end the operation, because only the shard knows whether
   * the request is a duplicate. Another failure ends it once every lookup has finished, since until
   * then the lookups keep the operation's messages, which a proxy must still count.
   */
  public void resolveQueues(Collection<String> names, Consumer<ToIntFunction<String>> nextStep) {
    resolutionStep = () -> resolveQueues(names, nextStep);
    Set<String> distinctNames = new LinkedHashSet<>(names);
    for (String name : distinctNames) {
      Failure invalidName = Topics.checkCatalogName(name);
      if (invalidName != null) {
        fail(Errors.toException(invalidName));
        return;
      }
    }
    Map<String, QueueDirectory.Lookup> lookups = new LinkedHashMap<>();
    Runnable continueIfResolved =
        () -> {
          if (lookups.size() == distinctNames.size()) {
            onQueuesResolved(lookups, nextStep);
          }
        };
    continueIfResolved.run();
    BiConsumer<String, QueueDirectory.Lookup> listener =
        (name, lookup) -> {
          lookups.put(name, lookup);
          runUnlessFinished(continueIfResolved);
        };
    ResponseBudget budget = retention.findBudget();
    if (budget != null && !distinctNames.isEmpty() && budget.isUnderPressure()) {
      new LookupAdmission(context, this, budget, listener).startLookups(distinctNames);
      return;
    }
    for (String name : distinctNames) {
      QueueDirectory.Lookup result =
          namesVerified ? lookUpName(name) : context.getQueues().resolveRecentName(name);
      result.whenFinished(lookup -> listener.accept(name, lookup));
    }
  }

  private void onQueuesResolved(
      Map<String, QueueDirectory.Lookup> lookups, Consumer<ToIntFunction<String>> nextStep) {
    for (QueueDirectory.Lookup lookup : lookups.values()) {
      TillerException failure = lookup.getFailure();
      if (lookup.isQueueMissing()) {
        missingQueueFailure = failure;
      } else if (failure != null) {
        fail(failure);
        return;
      }
    }
    nextStep.accept(name -> requireNonNull(lookups.get(name)).getQueueId());
  }

  /**
   * Resolves the queue names again, through the controller. Returns false if that was done before.
   */
  public boolean tryVerifyNames() {
    if (resolutionStep == null || namesVerified || missingQueueFailure != null) {
      return false;
    }
    namesVerified = true;
    runUnlessFinished(resolutionStep);
    return true;
  }

  @Override
  public void startClosing() {
    closingListener.run();
  }

  @Override
  public void abortWork() {
    fail(
        new TillerException(
            mayHaveEffect ? ErrorCode.OUTCOME_UNKNOWN : ErrorCode.UNAVAILABLE,
            "the client was closed before the response arrived"));
  }

  boolean needsVerifiedNames() {
    return namesVerified;
  }

  QueueDirectory.Lookup lookUpName(String name) {
    QueueDirectory queues = context.getQueues();
    return namesVerified ? queues.verifyName(name) : queues.refreshName(name);
  }

  private void retainResponse(Response response, Consumer<Response> nextStep) {
    Response retained;
    try {
      retained = retention.retainResponse(response);
    } catch (TillerException refusal) {
      fail(refusal);
      return;
    }
    nextStep.accept(retained);
  }

  private RetryingRequest.Callback createCallback(
      Consumer<Response> nextStep, BiFunction<Failure, Boolean, TillerException> converter) {
    return (response, earlierOutcomeUnknown) -> {
      if (response.hasFailure()) {
        TillerException failure = converter.apply(response.getFailure(), earlierOutcomeUnknown);
        if (failure.getCode() != ErrorCode.QUEUE_NOT_FOUND) {
          fail(failure);
        } else if (!tryVerifyNames()) {
          fail(missingQueueFailure != null ? missingQueueFailure : failure);
        }
      } else {
        runUnlessFinished(() -> nextStep.accept(response));
      }
    };
  }

  /** Runs a step, since an operation that was aborted as not applied must not start a request. */
  public void runUnlessFinished(Runnable step) {
    if (ended || future.isDone()) {
      runCleanup();
      context.getResources().unregister(this);
      return;
    }
    try {
      step.run();
    } catch (RuntimeException exception) {
      endOperation(() -> future.completeExceptionally(exception));
      throw exception;
    }
  }

  private void runFirstStep(Consumer<ClientCall<T>> firstStep) {
    if (context.getResources().tryRegister(this)) {
      restartTimeout();
      runUnlessFinished(() -> firstStep.accept(this));
    } else {
      fail(Errors.createClosed("client"));
    }
  }

  /** Lets a request retry only while the budget of a proxy's request allows it. */
  private final class BudgetedCallback implements RetryingRequest.Callback {
    /**
     * A new client fails every attempt until its first routing arrives, also for healthy shards.
     */
    private static final int ROUTING_TIMEOUT_MS = 500;

    private final long routingDeadlineMs = context.getMonotonicMs() + ROUTING_TIMEOUT_MS;
    private final long routeKey;
    private final RetryingRequest.Callback callback;

    BudgetedCallback(long routeKey, RetryingRequest.Callback callback) {
      this.routeKey = routeKey;
      this.callback = callback;
    }

    @Override
    public void onOutcome(Response response, boolean earlierOutcomeUnknown) {
      callback.onOutcome(response, earlierOutcomeUnknown);
    }

    @Override
    public boolean acceptsTicket() {
      return callback.acceptsTicket();
    }

    @Override
    public boolean isAbandoned() {
      return callback.isAbandoned();
    }

    @Override
    public boolean tryReserveRetryMemory() {
      boolean awaitsRouting =
          context.getMonotonicMs() < routingDeadlineMs
              && context.getRouter().getTable().findShard(routeKey) == null;
      return awaitsRouting || retention.tryReserveRetryMemory();
    }
  }

  /** Takes a fresh ticket only for a caller that is known to wait. */
  private final class TicketCallback implements RetryingRequest.Callback {
    private final RetryingRequest.Callback callback;

    TicketCallback(RetryingRequest.Callback callback) {
      this.callback = callback;
    }

    @Override
    public boolean isAbandoned() {
      return retention.isAbandoned();
    }

    @Override
    public boolean acceptsTicket() {
      return proxiedTicket == null && !ended && !future.isDone() && callback.acceptsTicket();
    }

    @Override
    public void onOutcome(Response response, boolean earlierOutcomeUnknown) {
      if (!response.hasFailure()) {
        proxiedTicket = null;
      }
      // No attempt with the empty ticket can have had an effect.
      if (proxiedTicket != null
          && response.getFailure().hasTicket()
          && (!earlierOutcomeUnknown || proxiedTicket.equals(Ticket.getDefaultInstance()))) {
        Ticket fresh = response.getFailure().getTicket();
        StaleTicketException refusal =
            new StaleTicketException(
                ProxiedTickets.formatTicket(fresh, proxiedRouteKey, requestId),
                ProxiedTickets.computeMinAgeMs(proxiedTicket, proxiedRouteKey, fresh));
        endOperation(() -> future.completeExceptionally(refusal));
      } else {
        callback.onOutcome(response, earlierOutcomeUnknown);
      }
    }
  }
}
