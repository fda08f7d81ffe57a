package dev.tiller.client.internal;

import dev.tiller.client.ErrorCode;
import dev.tiller.client.TillerException;
import dev.tiller.client.proxy.spi.DateConflictException;
import dev.tiller.client.proxy.spi.IdleSessionException;
import dev.tiller.protocol.Validation;
import dev.tiller.protocol.wire.Failure;
import dev.tiller.protocol.wire.FailureCode;
import java.time.Duration;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Converts the failures of single attempts to the exceptions of whole operations. */
public final class Errors {
  private Errors() {}

  /** Converts a failure that describes the whole operation. */
  public static TillerException toException(Failure failure) {
    ErrorCode code =
        switch (failure.getCode()) {
          case NOT_LEADER, WRONG_SHARD, STALE_METADATA, STALE_TICKET -> ErrorCode.UNAVAILABLE;
          case FAILURE_CODE_UNSPECIFIED, UNRECOGNIZED -> ErrorCode.OUTCOME_UNKNOWN;
          default -> ErrorCode.valueOf(failure.getCode().name());
        };
    TillerException exception = new TillerException(code, failure.getDetail());
    if (failure.getMinIdleMs() > 0) {
      exception.initCause(new IdleSessionException(failure.getMinIdleMs()));
    } else if (failure.getDateConflict()) {
      exception.initCause(new DateConflictException());
    }
    return exception;
  }

  /** Converts the failure of a last attempt, which says nothing about an unanswered earlier one. */
  public static TillerException toException(Failure failure, boolean earlierOutcomeUnknown) {
    TillerException exception = toException(failure);
    return earlierOutcomeUnknown && exception.getCode() != ErrorCode.OUTCOME_UNKNOWN
        ? new TillerException(
            ErrorCode.OUTCOME_UNKNOWN,
            "an attempt got no response, and its retry was refused with " + exception.getMessage())
        : exception;
  }

  /**
   * Converts the failure of a commit or renewal. The shard remembers how each lease ended, so
   * {@code LEASE_EXPIRED} also settles the unanswered attempts.
   */
  public static TillerException toLeaseException(Failure failure, boolean earlierOutcomeUnknown) {
    return toException(
        failure, earlierOutcomeUnknown && failure.getCode() != FailureCode.LEASE_EXPIRED);
  }

  /** Converts the failure of a read, which has no effect that could be unknown. */
  public static TillerException toReadException(Failure failure) {
    TillerException exception = toException(failure);
    return exception.getCode() == ErrorCode.OUTCOME_UNKNOWN
        ? new TillerException(ErrorCode.UNAVAILABLE, failure.getDetail())
        : exception;
  }

  /** Creates the refusal of an operation on a closed {@code resource}, such as "producer". */
  public static TillerException createClosed(String resource) {
    return new TillerException(ErrorCode.UNAVAILABLE, "the " + resource + " is closed");
  }

  /** Throws the result of a {@link Validation} method, if it is a refusal. */
  public static void throwIfRefused(@Nullable Failure failure) {
    if (failure != null) {
      throw toException(failure);
    }
  }

  /** Returns {@code duration} in milliseconds, or throws if it is negative or above the limit. */
  public static long toCheckedMs(String parameter, Duration duration, long maxMs) {
    long durationMs = TimeUnit.MILLISECONDS.convert(duration);
    throwIfRefused(Validation.checkRange(parameter, durationMs, 0, maxMs));
    return durationMs;
  }

  /** Returns the exception that a dependent stage wrapped. */
  public static Throwable unwrapCause(Throwable failure) {
    Throwable cause = failure.getCause();
    return failure instanceof CompletionException && cause != null ? cause : failure;
  }
}
