package dev.tiller.client.internal.worker;

import dev.tiller.client.AttemptOutcome;
import dev.tiller.client.AttemptScope;
import dev.tiller.client.CommitListener;
import dev.tiller.client.ErrorCode;
import dev.tiller.client.ReceivedMessage;
import dev.tiller.client.TillerException;
import dev.tiller.client.Worker;
import dev.tiller.client.WorkerStatus;
import dev.tiller.client.internal.ClientContext;
import dev.tiller.client.internal.Throwables;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Counts a worker's outcomes and passes them to the application's listeners. Owned by the loop. */
final class WorkerListeners {
  private static final Logger LOGGER = LoggerFactory.getLogger(Worker.class);

  /** Each waiting call retains its message, so a worker takes no more messages above this count. */
  private static final int MAX_WAITING_CALLS = 16_384;

  private final ClientContext context;
  private final WorkerSettings settings;
  private final Runnable backlogEndListener;
  private final AtomicInteger waitingCallCount = new AtomicInteger();
  private long committedCount;
  private long errorCount;
  private @Nullable Throwable lastError;

  WorkerListeners(ClientContext context, WorkerSettings settings, Runnable backlogEndListener) {
    this.context = context;
    this.settings = settings;
    this.backlogEndListener = backlogEndListener;
  }

  boolean isBacklogged() {
    return waitingCallCount.get() > MAX_WAITING_CALLS;
  }

  WorkerStatus createStatus(WorkerStatus.State state, int activeKeyCount, int pendingCommitCount) {
    return new WorkerStatus(
        state, activeKeyCount, pendingCommitCount, committedCount, errorCount, lastError);
  }

  void reportOutcome(StagedTransaction transaction, @Nullable TillerException failure) {
    if (failure == null) {
      committedCount++;
    }
    reportAttempt(transaction, failure);
    callCommitListener(transaction.getListener(), transaction.getMessage(), failure);
    callCommitListener(settings.commitListener(), transaction.getMessage(), failure);
  }

  /** Ends an attempt's scope. {@code failure} is null unless its commit or nack has failed. */
  void reportAttempt(StagedTransaction transaction, @Nullable TillerException failure) {
    AttemptScope scope = transaction.getAttemptScope();
    if (scope == null) {
      return;
    }
    AttemptOutcome outcome = getOutcome(transaction, failure);
    Throwable error = failure == null ? transaction.getError() : failure;
    callListener(() -> scope.onOutcome(outcome, error));
  }

  void reportCommitError(ReceivedMessage message, TillerException failure) {
    reportError(message, describeFailure(message, failure));
  }

  void reportError(@Nullable ReceivedMessage message, Throwable error) {
    errorCount++;
    lastError = error;
    callListener(() -> settings.failureListener().onFailure(message, error));
  }

  /** Calls the listener on this thread, for a worker that never reached the loop. */
  void reportStartFailure(Throwable error) {
    errorCount++;
    lastError = error;
    runListener(() -> settings.failureListener().onFailure(null, error));
  }

  private void callCommitListener(
      @Nullable CommitListener listener,
      ReceivedMessage message,
      @Nullable TillerException failure) {
    if (listener != null) {
      callListener(
          () ->
              listener.onOutcome(
                  message, failure == null ? null : describeFailure(message, failure)));
    }
  }

  private void callListener(Runnable call) {
    waitingCallCount.incrementAndGet();
    context.executeCallback(
        () -> {
          runListener(call);
          if (waitingCallCount.decrementAndGet() == MAX_WAITING_CALLS) {
            context.tryExecute(backlogEndListener);
          }
        });
  }

  private void runListener(Runnable call) {
    try {
      call.run();
    } catch (Throwable listenerError) {
      Throwables.logSafely(
          LOGGER, "A listener of the worker of " + settings.queues() + " failed", listenerError);
    }
  }

  private static AttemptOutcome getOutcome(
      StagedTransaction transaction, @Nullable TillerException failure) {
    if (failure == null) {
      return switch (transaction.getDecision()) {
        case COMMIT -> AttemptOutcome.COMMITTED;
        case NACK -> AttemptOutcome.NACKED;
        case DEFER -> AttemptOutcome.DEFERRED;
        case DEAD_LETTER -> AttemptOutcome.DEAD_LETTERED;
        case PARK -> AttemptOutcome.PARKED;
        case ABANDON -> AttemptOutcome.ABANDONED;
        case FAIL -> AttemptOutcome.HANDLER_FAILED;
      };
    }
    return failure.getCode() == ErrorCode.OUTCOME_UNKNOWN
        ? AttemptOutcome.COMMIT_UNKNOWN
        : AttemptOutcome.COMMIT_FAILED;
  }

  private static TillerException describeFailure(ReceivedMessage message, TillerException failure) {
    return failure.withSubject(message.queue(), message.key(), message.messageId());
  }
}
