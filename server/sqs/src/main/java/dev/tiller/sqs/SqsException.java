package dev.tiller.sqs;

import static java.util.Objects.requireNonNull;

import dev.tiller.client.ErrorCode;
import dev.tiller.client.TillerException;
import dev.tiller.client.proxy.spi.DateConflictException;
import dev.tiller.client.proxy.spi.MessageRefusalException;
import dev.tiller.gateway.api.ReplyDelay;
import dev.tiller.gateway.http.Problem;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;

/** The failure of an SQS action or batch entry. */
final class SqsException extends RuntimeException {
  private static final long serialVersionUID = 1;

  /** A message may quote its request. */
  private static final int MAX_MESSAGE_LENGTH = 1024;

  private final SqsError error;

  /** The refusal is also true of the earlier attempts of the SDK's call. */
  private final boolean coversEarlierAttempts;

  SqsException(SqsError error, String message) {
    this(error, message, false);
  }

  private SqsException(SqsError error, String message, boolean coversEarlierAttempts) {
    super(message.substring(0, Math.min(message.length(), MAX_MESSAGE_LENGTH)), null, false, false);
    this.error = error;
    this.coversEarlierAttempts = coversEarlierAttempts;
  }

  /** Returns the error of a retry. An SDK reports only that, whatever its earlier attempts did. */
  SqsException toRetryOutcome() {
    return coversEarlierAttempts || error == SqsError.INTERNAL_FAILURE
        ? this
        : SqsError.INTERNAL_FAILURE.createException(
            "an earlier attempt may have taken effect, and this one got %s: %s",
            error.getQueryCode(), getMessage());
  }

  /** Returns this refusal for a call whose earlier attempts were all refused too. */
  SqsException toCallRefusal() {
    return new SqsException(error, getMessage(), true);
  }

  SqsError getError() {
    return error;
  }

  @Override
  public String getMessage() {
    return requireNonNull(super.getMessage());
  }

  /** Converts any failure of an action. */
  static SqsException fromFailure(@Nullable Throwable failure) {
    return fromFailure(failure, Map.of());
  }

  /** Returns the cause if a shard has decided on each message of a send. */
  static @Nullable MessageRefusalException findMessageRefusal(@Nullable Throwable failure) {
    return failure == null || failure instanceof MessageRefusalException
        ? (MessageRefusalException) failure
        : findMessageRefusal(failure.getCause());
  }

  /** Gives the failures of {@code operation} the errors that its action has for their codes. */
  static <T> CompletableFuture<T> mapErrors(
      CompletableFuture<T> operation, Map<ErrorCode, SqsError> errors) {
    return operation.exceptionally(
        failure -> {
          throw fromFailure(failure, errors);
        });
  }

  /** Reports a failure of {@code operation} with {@code REQUEST_SUPERSEDED} after a delay. */
  static <T> CompletableFuture<T> delayIfSuperseded(CompletableFuture<T> operation, long delayMs) {
    return operation.exceptionallyCompose(
        failure -> {
          SqsException refusal = fromFailure(failure);
          return ReplyDelay.delayReply(refusal.error == SqsError.REQUEST_SUPERSEDED ? delayMs : 0)
              .thenCompose(unused -> CompletableFuture.failedFuture(refusal));
        });
  }

  /** Converts a failure of an action that has its own {@code errors} for some codes. */
  static SqsException fromFailure(@Nullable Throwable failure, Map<ErrorCode, SqsError> errors) {
    if (failure instanceof CompletionException) {
      return fromFailure(failure.getCause(), errors);
    }
    if (failure instanceof SqsException exception) {
      return exception;
    }
    Problem problem = Problem.fromFailure(failure);
    SqsError error =
        failure instanceof TillerException && failure.getCause() instanceof DateConflictException
            ? SqsError.REQUEST_SUPERSEDED
            : errors.getOrDefault(problem.code(), mapToError(problem));
    return new SqsException(error, problem.detail());
  }

  private static SqsError mapToError(Problem problem) {
    return switch (problem.code()) {
      case OUTCOME_UNKNOWN -> SqsError.INTERNAL_FAILURE;
      case UNAVAILABLE, UNSUPPORTED_VERSION -> SqsError.SERVICE_UNAVAILABLE;
      case OVERLOADED -> SqsError.REQUEST_THROTTLED;
      case UNAUTHENTICATED -> SqsError.INVALID_CLIENT_TOKEN_ID;
      case PERMISSION_DENIED -> SqsError.ACCESS_DENIED;
      case QUEUE_NOT_FOUND -> SqsError.QUEUE_DOES_NOT_EXIST;
      case NOT_FOUND -> SqsError.RESOURCE_NOT_FOUND;
      case QUOTA_EXCEEDED -> SqsError.OVER_LIMIT;
      case CONFLICT -> SqsError.UNSUPPORTED_OPERATION;
      case IDEMPOTENCY_KEY_EXPIRED -> SqsError.REQUEST_EXPIRED;
      default -> SqsError.INVALID_PARAMETER_VALUE;
    };
  }
}
