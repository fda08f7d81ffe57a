package dev.tiller.client.internal.admin;

import dev.tiller.client.ErrorCode;
import dev.tiller.client.TillerException;
import dev.tiller.client.internal.ClientCall;
import dev.tiller.client.internal.ClientContext;
import dev.tiller.client.internal.Errors;
import dev.tiller.client.proxy.spi.PurgeListener;
import dev.tiller.protocol.RouteKeys;
import dev.tiller.protocol.routing.RetryingRequest;
import dev.tiller.protocol.wire.AdminCursor;
import dev.tiller.protocol.wire.Failure;
import dev.tiller.protocol.wire.FailureCode;
import dev.tiller.protocol.wire.PurgeQueue;
import dev.tiller.protocol.wire.Request;
import dev.tiller.protocol.wire.Response;
import dev.tiller.protocol.wire.ShardAdminRequest;
import dev.tiller.protocol.wire.ShardAdminRequest.BodyCase;
import dev.tiller.protocol.wire.ShardAdminResponse;
import dev.tiller.protocol.wire.Ticket;
import java.util.OptionalInt;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Has the shards of a queue delete its messages, step by step. Owned by the loop.
 *
 * <p>A proxy does not know whether its caller has completed a repetition of the purge elsewhere.
 * That would have overtaken this one, so a proxied purge is cancelled once a ticket is stale. It
 * takes a fresh ticket only to enter a shard, and then checks its ticket of the previous shard.
 */
final class Purge {
  private final ClientContext context;
  private final ClientCall<Long> operation;
  private final PurgeListener progressListener;
  private long purgedCount;
  private boolean started;

  /** The step's deadline by the wall clock, which also advances while the machine is suspended. */
  private long wallClockDeadlineMs;

  Purge(ClientContext context, ClientCall<Long> operation, PurgeListener progressListener) {
    this.context = context;
    this.operation = operation;
    this.progressListener = progressListener;
  }

  /** Starts at {@code cursor}, or at the start of the queue if that is null. */
  void deleteMessages(String queue, OptionalInt expectedQueueId, @Nullable String cursor) {
    operation.resolveQueue(
        queue,
        queueId -> {
          if (expectedQueueId.orElse(queueId) == queueId) {
            AdminCursor position =
                PageReader.resolveCursor(
                    operation,
                    cursor,
                    AdminCursor.newBuilder().setRouteKey(RouteKeys.getQueueStart(queueId)).build(),
                    BodyCase.PURGE_QUEUE.getNumber());
            if (position != null) {
              startStep(removeStepFields(position), Ticket.getDefaultInstance());
            }
          } else if (!operation.tryVerifyNames()) {
            operation.fail(
                new TillerException(
                    ErrorCode.CONFLICT,
                    "queue \"%s\" has the ID %d, not %d"
                        .formatted(queue, queueId, expectedQueueId.getAsInt())));
          }
        });
  }

  /** A continued purge starts like a new one: it is audited, and needs a new ticket and cutoff. */
  private static AdminCursor removeStepFields(AdminCursor cursor) {
    return cursor.toBuilder().clearPurgeToken().clearPurgeCutoff().build();
  }

  private void startStep(AdminCursor cursor, Ticket ticket) {
    sendStep(cursor, ticket, response -> onStepCompleted(cursor, response));
  }

  /** Neither of the two requests has a token, so they delete nothing. */
  private void enterShard(AdminCursor cursor, long previousKey, Ticket previousTicket) {
    if (!operation.isProxied()) {
      startStep(cursor, Ticket.getDefaultInstance());
      return;
    }
    AdminCursor previous = AdminCursor.newBuilder().setRouteKey(previousKey).build();
    sendStep(
        cursor,
        Ticket.getDefaultInstance(),
        response ->
            sendStep(previous, previousTicket, unused -> onStepCompleted(cursor, response)));
  }

  private void sendStep(AdminCursor cursor, Ticket ticket, Consumer<ShardAdminResponse> nextStep) {
    wallClockDeadlineMs = context.getLoop().getWallClockMs() + operation.getRemainingMs();
    ShardAdminRequest.Builder step =
        ShardAdminRequest.newBuilder()
            .setCursor(cursor)
            .setPurgeQueue(PurgeQueue.getDefaultInstance());
    RetryingRequest.Callback onSuccess =
        operation.afterWrite(response -> nextStep.accept(response.getShardAdmin()));
    operation.callKey(
        cursor.getRouteKey(),
        Request.newBuilder().setShardAdmin(step).setTicket(ticket),
        new RetryingRequest.Callback() {
          @Override
          public boolean acceptsTicket() {
            return !operation.isProxied() || ticket.equals(Ticket.getDefaultInstance());
          }

          @Override
          public void onOutcome(Response response, boolean earlierOutcomeUnknown) {
            if (response.hasFailure()) {
              onStepFailed(cursor, response.getFailure(), earlierOutcomeUnknown);
            } else {
              onSuccess.onOutcome(response, earlierOutcomeUnknown);
            }
          }
        });
  }

  private void onStepCompleted(AdminCursor stepCursor, ShardAdminResponse response) {
    started = true;
    purgedCount += response.getPurgedCount();
    String cursor =
        response.hasNextCursor()
            ? Cursors.formatCursor(
                removeStepFields(response.getNextCursor()), BodyCase.PURGE_QUEUE.getNumber())
            : null;
    operation.reportProgress(count -> progressListener.onProgress(count, cursor), purgedCount);
    if (!response.hasNextCursor()) {
      operation.complete(purgedCount);
    } else if (operation.isOverdue() || context.getLoop().getWallClockMs() > wallClockDeadlineMs) {
      // The process was paused, so whoever asked for the purge may have given up on it.
      failPurge(new TillerException(ErrorCode.UNAVAILABLE, "a step's response was late"));
    } else {
      operation.restartTimeout();
      AdminCursor next = response.getNextCursor();
      operation.runUnlessFinished(
          next.getPurgeToken() == 0
              ? () -> enterShard(next, stepCursor.getRouteKey(), response.getNextTicket())
              : () -> startStep(next, response.getNextTicket()));
    }
  }

  private void onStepFailed(AdminCursor cursor, Failure cause, boolean earlierOutcomeUnknown) {
    if (cause.getCode() == FailureCode.QUEUE_NOT_FOUND && !started && operation.tryVerifyNames()) {
      return;
    }
    // A step without a token deletes nothing.
    boolean deletes = cursor.getPurgeToken() != 0;
    if (cause.hasTicket() && operation.isProxied() && !(deletes && earlierOutcomeUnknown)) {
      operation.cancel();
      return;
    }
    failPurge(
        deletes ? Errors.toException(cause, earlierOutcomeUnknown) : Errors.toReadException(cause));
  }

  /** A refusal would say that the purge had no effect. */
  private void failPurge(TillerException cause) {
    operation.fail(
        purgedCount == 0
            ? cause
            : new TillerException(
                ErrorCode.OUTCOME_UNKNOWN,
                "the purge deleted %d messages, and its next step failed with %s"
                    .formatted(purgedCount, cause.getMessage())));
  }
}
