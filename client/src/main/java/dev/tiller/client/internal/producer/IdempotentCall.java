package dev.tiller.client.internal.producer;

import static java.util.Objects.requireNonNull;

import dev.tiller.client.ErrorCode;
import dev.tiller.client.IdempotentReceipt;
import dev.tiller.client.TillerException;
import dev.tiller.client.internal.ClientCall;
import dev.tiller.client.internal.ClientContext;
import dev.tiller.client.internal.Errors;
import dev.tiller.client.internal.QueueDirectory;
import dev.tiller.client.internal.lease.GrantedMessage;
import dev.tiller.client.internal.lowlevel.DestinationAdmission;
import dev.tiller.client.proxy.spi.MessageRefusalException;
import dev.tiller.protocol.Failures;
import dev.tiller.protocol.RequestDate;
import dev.tiller.protocol.RouteKeys;
import dev.tiller.protocol.packed.IdempotentSends;
import dev.tiller.protocol.packed.MessageView;
import dev.tiller.protocol.routing.ResponseHandler;
import dev.tiller.protocol.routing.RetryingRequest;
import dev.tiller.protocol.wire.Failure;
import dev.tiller.protocol.wire.FailureCode;
import dev.tiller.protocol.wire.Idempotency;
import dev.tiller.protocol.wire.IdempotentResult;
import dev.tiller.protocol.wire.QueueDescriptor;
import dev.tiller.protocol.wire.Response;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Resolves the queue of one idempotent send, and repeats the send until it has a result. Owned by
 * the loop.
 *
 * @param <T> what the caller gets for the receipts
 */
final class IdempotentCall<T> implements IdempotentBatcher.Attempt, RetryingRequest.Callback {
  /** Covers the transit of a caller's retry, and the difference between two brokers' clocks. */
  private static final long RETRY_AGE_MARGIN_MS = 15_000;

  private final ClientContext context;
  private final IdempotentBatcher batcher;
  private final DestinationAdmission admission;
  private final ClientCall<T> operation;
  private final String queue;
  private final @Nullable Long retryAgeMs;
  private final Function<List<IdempotentReceipt>, T> converter;
  private List<MessageView> messages;
  private List<IdempotentResult> results = List.of();
  private @Nullable RetryingRequest request;
  private long startTimeMs;
  private boolean unanswered;
  private boolean nameRefreshed;
  private boolean nameVerified;
  private boolean ended;

  IdempotentCall(
      ClientContext context,
      IdempotentBatcher batcher,
      DestinationAdmission admission,
      ClientCall<T> operation,
      String queue,
      List<MessageView> messages,
      @Nullable Long retryAgeMs,
      Function<List<IdempotentReceipt>, T> converter) {
    this.context = context;
    this.batcher = batcher;
    this.admission = admission;
    this.operation = operation;
    this.queue = queue;
    this.messages = messages;
    this.retryAgeMs = retryAgeMs;
    this.converter = converter;
  }

  void startSend() {
    operation.setQueue(queue);
    startTimeMs = context.getMonotonicMs();
    context.getQueues().resolveDestination(queue).whenFinished(this::onQueueResolved);
  }

  private void onQueueResolved(QueueDirectory.Lookup lookup) {
    TillerException failure = lookup.getFailure();
    if (failure != null) {
      operation.fail(failure);
      return;
    }
    Failure lateSend = checkSqsDate(lookup.getDescriptor());
    if (lateSend != null) {
      operation.fail(Errors.toException(lateSend));
      return;
    }
    if (mayFollowDeletion(lookup.getDescriptor())) {
      operation.fail(
          new TillerException(
              ErrorCode.QUEUE_NOT_FOUND,
              "the destination was deleted and created again, and the deleted one may have stored"
                  + " an earlier attempt of this send"));
      return;
    }
    List<MessageView> routed = new ArrayList<>(messages.size());
    for (MessageView message : messages) {
      routed.add(
          message.withRouteKey(IdempotentSends.computeRouteKey(lookup.getQueueId(), message)));
    }
    messages = routed;
    admission.admitOperation(
        operation, getRouteKey(), routed, () -> operation.runUnlessFinished(this::startAttempts));
  }

  /** Another ID from a broker's cache is worth one attempt, which needs no controller. */
  private void onQueueRefreshed(QueueDirectory.Lookup lookup) {
    if (lookup.getFailure() == null && lookup.getQueueId() == getQueueId()) {
      resolveQueueAgain();
    } else {
      onQueueResolved(lookup);
    }
  }

  private void resolveQueueAgain() {
    if (nameRefreshed) {
      nameVerified = true;
      context.getQueues().verifyName(queue).whenFinished(this::onQueueResolved);
    } else {
      nameRefreshed = true;
      context.getQueues().refreshName(queue).whenFinished(this::onQueueRefreshed);
    }
  }

  /** Refuses an SQS send that an earlier queue of the name may have stored. */
  private @Nullable Failure checkSqsDate(QueueDescriptor descriptor) {
    if (descriptor.getMinSendDateMs() == 0) {
      return null;
    }
    Idempotency idempotency = messages.get(0).options().getIdempotency();
    return idempotency.getNamespace() == Idempotency.Namespace.APPLICATION
        ? null
        : RequestDate.checkNotBefore(
            idempotency.getCreatedAtMs(),
            descriptor.getMinSendDateMs(),
            context.getLoop().getWallClockMs(),
            queue);
  }

  /** Returns whether the name may have been deleted since a caller's unanswered attempt. */
  private boolean mayFollowDeletion(QueueDescriptor descriptor) {
    if (descriptor.getMinSendDateMs() == 0) {
      return false;
    }
    // A request that waited in a paused broker's socket can have any age.
    if (operation.getRetention().isAbandoned()) {
      return true;
    }
    if (retryAgeMs == null) {
      return false;
    }
    long nowMs = context.getLoop().getWallClockMs();
    long ageMs = retryAgeMs + context.getMonotonicMs() - startTimeMs + RETRY_AGE_MARGIN_MS;
    return RequestDate.checkNotBefore(nowMs - ageMs, descriptor.getMinSendDateMs(), nowMs, queue)
        != null;
  }

  private long getRouteKey() {
    return messages.get(0).routeKey();
  }

  private int getQueueId() {
    return RouteKeys.getQueueId(getRouteKey());
  }

  private void startAttempts() {
    operation.markAsWrite();
    RetryingRequest.start(
        context.getRouter().getPool(),
        operation.getRemainingMs(),
        retry -> {
          request = retry;
          batcher.addAttempt(this);
        },
        operation.limitRetries(getRouteKey(), this));
  }

  @Override
  public List<MessageView> getMessages() {
    return messages;
  }

  @Override
  public boolean isEnded() {
    return ended;
  }

  @Override
  public void setTimeoutListener(ResponseHandler.TimeoutListener listener) {
    requireNonNull(request).setTimeoutListener(listener);
  }

  @Override
  public void onFailure(Response response) {
    results = List.of();
    FailureCode code = response.getFailure().getCode();
    unanswered |= code == FailureCode.OUTCOME_UNKNOWN;
    // The former shard of a queue that was created again may be down, and unable to refuse its ID.
    boolean isQueueDeleted =
        !unanswered
            && Failures.isRetriable(code)
            && code != FailureCode.OVERLOADED
            && context.getQueues().checkForLaterId(queue, getQueueId(), startTimeMs);
    requireNonNull(request)
        .onResponse(
            isQueueDeleted
                ? Failures.createResponse(FailureCode.QUEUE_NOT_FOUND, "the queue was deleted")
                    .build()
                : response);
  }

  @Override
  public void onResults(List<IdempotentResult> newResults) {
    results = newResults;
    Failure failure = null;
    boolean anyStored = false;
    for (IdempotentResult result : results) {
      if (!result.hasFailure()) {
        anyStored |= !result.getDuplicate();
      } else if (failure == null) {
        failure = result.getFailure();
      }
    }
    if (failure == null) {
      requireNonNull(request).onResponse(Response.getDefaultInstance());
    } else if (anyStored) {
      // A refusal would claim that nothing was stored.
      onFailure(Failures.createResponse(FailureCode.OUTCOME_UNKNOWN, failure.getDetail()).build());
    } else {
      requireNonNull(request).onResponse(Response.newBuilder().setFailure(failure).build());
    }
  }

  @Override
  public void onOutcome(Response response, boolean earlierOutcomeUnknown) {
    FailureCode code = response.getFailure().getCode();
    if (code == FailureCode.QUEUE_NOT_FOUND) {
      context.getQueues().invalidateName(queue);
      // After an unanswered attempt, a later queue of the same name could get a second copy.
      if (!nameVerified && !earlierOutcomeUnknown) {
        resolveQueueAgain();
        return;
      }
    }
    ended = true;
    if (response.hasFailure()) {
      TillerException failure = Errors.toException(response.getFailure(), earlierOutcomeUnknown);
      if (!results.isEmpty()
          && (failure.getCode() == ErrorCode.OVERLOADED
              || failure.getCode() == ErrorCode.QUOTA_EXCEEDED)) {
        failure.initCause(new MessageRefusalException(collectDuplicates()));
      }
      context.getQueues().onSendFailed(queue, failure);
      operation.fail(failure);
      return;
    }
    List<IdempotentReceipt> receipts = new ArrayList<>(results.size());
    for (IdempotentResult result : results) {
      receipts.add(createReceipt(result));
    }
    operation.complete(converter.apply(receipts));
  }

  private Map<Integer, IdempotentReceipt> collectDuplicates() {
    Map<Integer, IdempotentReceipt> duplicatesByIndex = new HashMap<>();
    for (int index = 0; index < results.size(); index++) {
      if (results.get(index).getDuplicate()) {
        duplicatesByIndex.put(index, createReceipt(results.get(index)));
      }
    }
    return duplicatesByIndex;
  }

  private static IdempotentReceipt createReceipt(IdempotentResult result) {
    return new IdempotentReceipt(
        GrantedMessage.formatMessageId(result.getShardId(), result.getNumber()),
        result.getDuplicate());
  }
}
