package dev.tiller.client.internal.admin;

import dev.tiller.client.ErrorCode;
import dev.tiller.client.TillerException;
import dev.tiller.client.admin.RedriveOptions;
import dev.tiller.client.admin.RedriveResult;
import dev.tiller.client.internal.ClientCall;
import dev.tiller.client.internal.ClientContext;
import dev.tiller.client.internal.Errors;
import dev.tiller.protocol.RouteKeys;
import dev.tiller.protocol.routing.RetryingRequest;
import dev.tiller.protocol.wire.AdminCursor;
import dev.tiller.protocol.wire.Failure;
import dev.tiller.protocol.wire.FailureCode;
import dev.tiller.protocol.wire.RedriveMessages;
import dev.tiller.protocol.wire.RedriveProgress;
import dev.tiller.protocol.wire.Request;
import dev.tiller.protocol.wire.ShardAdminRequest;
import dev.tiller.protocol.wire.ShardAdminRequest.BodyCase;
import dev.tiller.protocol.wire.ShardAdminResponse;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Has the shards of a dead-letter queue move its messages, step by step. Owned by the loop. */
final class Redrive {
  private final ClientContext context;
  private final ClientCall<RedriveResult> operation;
  private final RedriveOptions options;
  private final LongConsumer progressListener;
  private final long startMs;
  private final long timeoutMs;
  private int targetQueueId;
  private long movedCount;
  private long skippedCount;
  private @Nullable TillerException failure;

  Redrive(
      ClientContext context,
      ClientCall<RedriveResult> operation,
      RedriveOptions options,
      LongConsumer progressListener) {
    this.context = context;
    this.operation = operation;
    this.options = options;
    this.progressListener = progressListener;
    startMs = context.getMonotonicMs();
    Duration timeout = options.timeout();
    timeoutMs = timeout == null ? Long.MAX_VALUE : TimeUnit.MILLISECONDS.convert(timeout);
  }

  void moveMessages(String deadLetterQueue) {
    String targetQueue = options.targetQueue();
    List<String> names =
        targetQueue == null ? List.of(deadLetterQueue) : List.of(deadLetterQueue, targetQueue);
    operation.resolveQueues(
        names,
        queueIds -> {
          try {
            names.forEach(name -> checkQueueExists(name, queueIds.applyAsInt(name)));
            targetQueueId = targetQueue == null ? 0 : queueIds.applyAsInt(targetQueue);
            AdminCursor cursor =
                decodeCursor(options.cursor(), queueIds.applyAsInt(deadLetterQueue));
            if (options.cursor() == null && options.maxCount() == 0) {
              storeCutoffs(cursor, cursor);
            } else {
              startStep(cursor);
            }
          } catch (TillerException refusal) {
            // The cursor may belong to a newer queue than the one that the broker knows.
            if (!operation.tryVerifyNames()) {
              operation.fail(refusal);
            }
          }
        });
  }

  /**
   * Has each shard from {@code entry} on store its cutoff under the redrive's ID, so that a late
   * request with {@code firstCursor} moves no later message. A step without a token moves nothing.
   */
  private void storeCutoffs(AdminCursor entry, AdminCursor firstCursor) {
    sendStep(
        entry,
        firstCursor,
        response -> {
          AdminCursor next = response.getNextCursor();
          // Without a token, the first step has the shard check a target that is named only then.
          AdminCursor result =
              firstCursor.getRedriveCutoff() == 0
                  ? next.toBuilder().clearRedriveToken().build()
                  : firstCursor;
          long endKey = next.getRedriveEndKey();
          if (endKey > entry.getRouteKey()
              && endKey < RouteKeys.getQueueEnd(RouteKeys.getQueueId(entry.getRouteKey()))
              && hasTimeForStep()) {
            storeCutoffs(entry.toBuilder().setRouteKey(endKey).build(), result);
          } else {
            completeOperation(result);
          }
        });
  }

  private void startStep(AdminCursor cursor) {
    if (movedCount < options.maxCount() && hasTimeForStep()) {
      sendStep(cursor, cursor, this::onStepCompleted);
    } else {
      completeOperation(cursor);
    }
  }

  private boolean hasTimeForStep() {
    return getRemainingMs() > timeoutMs / 2;
  }

  private long getRemainingMs() {
    return timeoutMs - (context.getMonotonicMs() - startMs);
  }

  /** If the step fails, the operation ends with {@code resumeCursor}. */
  private void sendStep(
      AdminCursor cursor, AdminCursor resumeCursor, Consumer<ShardAdminResponse> onCompleted) {
    RedriveMessages.Builder step =
        RedriveMessages.newBuilder()
            .setTargetQueueId(targetQueueId)
            .setMaxCount((int) Math.min(options.maxCount() - movedCount, Integer.MAX_VALUE));
    RetryingRequest.Callback onSuccess =
        operation.afterWrite(response -> onCompleted.accept(response.getShardAdmin()));
    context
        .getRouter()
        .callKey(
            cursor.getRouteKey(),
            Request.newBuilder()
                .setShardAdmin(
                    ShardAdminRequest.newBuilder().setCursor(cursor).setRedriveMessages(step)),
            Math.min(getRemainingMs(), context.getSettings().requestTimeoutMs()),
            (response, earlierOutcomeUnknown) -> {
              if (response.hasFailure()) {
                onStepFailed(cursor, resumeCursor, response.getFailure(), earlierOutcomeUnknown);
              } else {
                onSuccess.onOutcome(response, earlierOutcomeUnknown);
              }
            });
  }

  private void onStepCompleted(ShardAdminResponse response) {
    RedriveProgress progress = response.getRedriveProgress();
    skippedCount += progress.getSkippedCount();
    if (failure == null && progress.hasRefusal()) {
      failure = Errors.toException(progress.getRefusal());
    }
    if (progress.getMovedCount() > 0) {
      movedCount += progress.getMovedCount();
      operation.reportProgress(progressListener, movedCount);
    }
    if (response.hasNextCursor()) {
      startStep(response.getNextCursor());
    } else {
      completeOperation(null);
    }
  }

  private void onStepFailed(
      AdminCursor cursor, AdminCursor resumeCursor, Failure cause, boolean earlierOutcomeUnknown) {
    if (cause.getCode() == FailureCode.QUEUE_NOT_FOUND
        && cursor.getRedriveToken() == 0
        && movedCount + skippedCount == 0
        && operation.tryVerifyNames()) {
      return;
    }
    // A step without a token moves nothing.
    failure =
        cursor.getRedriveToken() == 0
            ? Errors.toReadException(cause)
            : Errors.toException(cause, earlierOutcomeUnknown);
    completeOperation(resumeCursor);
  }

  private void completeOperation(@Nullable AdminCursor cursor) {
    String text =
        cursor == null ? null : Cursors.formatCursor(cursor, BodyCase.REDRIVE_MESSAGES.getNumber());
    operation.complete(new RedriveResult(movedCount, skippedCount, text, failure));
  }

  private static void checkQueueExists(String name, int queueId) {
    if (queueId == RouteKeys.MISSING_QUEUE_ID) {
      throw new TillerException(ErrorCode.QUEUE_NOT_FOUND, "queue \"" + name + "\" does not exist");
    }
  }

  private AdminCursor decodeCursor(@Nullable String text, int queueId) {
    if (text == null) {
      return AdminCursor.newBuilder()
          .setRouteKey(RouteKeys.getQueueStart(queueId))
          .setRedriveId(context.getRandom().nextLong())
          .build();
    }
    return Cursors.parseCursor(text, queueId, BodyCase.REDRIVE_MESSAGES.getNumber());
  }
}
