package dev.tiller.client.internal.lowlevel;

import dev.tiller.client.internal.ClientCall;
import dev.tiller.client.internal.Errors;
import dev.tiller.protocol.Failures;
import dev.tiller.protocol.packed.RequestBody;
import dev.tiller.protocol.routing.RetryingRequest;
import dev.tiller.protocol.wire.FailureCode;
import dev.tiller.protocol.wire.LeaseHandle;
import dev.tiller.protocol.wire.Response;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Makes the commits and nacks of one run take effect in the order of their calls, although one may
 * wait for a queue lookup or a retry. One for a later message is still pipelined, since the shard
 * refuses it while an earlier message is uncommitted. Owned by the loop.
 */
final class RunSequencer {
  private static final Response NO_MEMORY_RESPONSE =
      Failures.createResponse(FailureCode.UNAVAILABLE, RetryingRequest.NO_MEMORY_REASON).build();

  private final Map<LeaseHandle, Step> lastSteps = new HashMap<>();

  /** Sends the request of an operation when its predecessors allow. */
  interface Sender {
    void sendRequest(RequestBody request, Supplier<RetryingRequest.Callback> callbackFactory);
  }

  /**
   * Orders {@code operation} on message {@code index} after the unfinished ones on the same run.
   */
  @SuppressWarnings("FutureReturnValueIgnored") // A step's futures never fail.
  Sender appendOperation(LeaseHandle handle, int index, ClientCall<?> operation) {
    Step predecessor = lastSteps.get(handle);
    if (predecessor != null
        && predecessor.index >= index
        && !operation.getRetention().tryReserveRetryMemory()) {
      // Such a step, usually the caller's repetition, would wait for all its predecessor's retries.
      return (request, callbackFactory) ->
          operation.fail(Errors.toException(NO_MEMORY_RESPONSE.getFailure()));
    }
    Step step = new Step(operation, handle.getRouteKey(), index, predecessor);
    lastSteps.put(handle, step);
    step.finished.thenRun(() -> lastSteps.remove(handle, step));
    return step;
  }

  @SuppressWarnings("FutureReturnValueIgnored") // A step's futures never fail.
  private static final class Step implements Sender {
    private static final CompletableFuture<?> COMPLETED = CompletableFuture.completedFuture(null);

    private final ClientCall<?> operation;
    private final long routeKey;
    private final int index;
    private final CompletableFuture<?> predecessorsFinished;
    private final CompletableFuture<Runnable> sendAction = new CompletableFuture<>();

    /** Completes once this step and its predecessors have been sent or have failed. */
    private final CompletableFuture<?> sent;

    private final CompletableFuture<?> finished;

    Step(ClientCall<?> operation, long routeKey, int index, @Nullable Step predecessor) {
      this.operation = operation;
      this.routeKey = routeKey;
      this.index = index;
      CompletableFuture<?> operationEnded = operation.observeEnd();
      operationEnded.thenRun(() -> sendAction.complete(() -> {}));
      predecessorsFinished = predecessor == null ? COMPLETED : predecessor.finished;
      finished = CompletableFuture.allOf(predecessorsFinished, operationEnded);
      sent =
          sendAction.thenAcceptBoth(
              predecessor != null && predecessor.index < index
                  ? predecessor.sent
                  : predecessorsFinished,
              (action, unused) -> action.run());
    }

    @Override
    public void sendRequest(
        RequestBody request, Supplier<RetryingRequest.Callback> callbackFactory) {
      Runnable action =
          () -> operation.runUnlessFinished(() -> sendPipelined(request, callbackFactory.get()));
      if (!sendAction.complete(action)) {
        // The request replaces one that was refused, so the predecessors have been sent.
        action.run();
      }
    }

    private void sendPipelined(RequestBody request, RetryingRequest.Callback callback) {
      boolean mayOvertake = !predecessorsFinished.isDone();
      operation.callKey(
          routeKey,
          request,
          (response, outcomeUnknown) -> {
            // Without retry memory, the predecessor may have been refused before this step began.
            if (response.getFailure().getCode() == FailureCode.SEQUENCE_GAP
                && (mayOvertake || !operation.getRetention().tryReserveRetryMemory())) {
              predecessorsFinished.thenRun(() -> resendRequest(request, callback, outcomeUnknown));
            } else {
              callback.onOutcome(response, outcomeUnknown);
            }
          });
    }

    private void resendRequest(
        RequestBody request, RetryingRequest.Callback callback, boolean firstOutcomeUnknown) {
      if (!operation.getRetention().tryReserveRetryMemory()) {
        // The predecessor may have ended without its retries, so the gap is not the caller's error.
        callback.onOutcome(NO_MEMORY_RESPONSE, firstOutcomeUnknown);
        return;
      }
      operation.runUnlessFinished(
          () ->
              operation.callKey(
                  routeKey,
                  request,
                  (response, outcomeUnknown) ->
                      callback.onOutcome(response, firstOutcomeUnknown || outcomeUnknown)));
    }
  }
}
