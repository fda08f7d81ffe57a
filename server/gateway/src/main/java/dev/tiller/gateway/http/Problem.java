package dev.tiller.gateway.http;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.exc.StreamConstraintsException;
import dev.tiller.client.ErrorCode;
import dev.tiller.client.TillerException;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.vertx.ext.web.handler.HttpException;
import java.io.CharConversionException;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** An RFC 9457 problem document with a stable {@code code}. */
public record Problem(String type, String title, int status, ErrorCode code, String detail) {
  private static final Logger LOG = LoggerFactory.getLogger(Problem.class);

  Problem(int status, ErrorCode code, String detail) {
    this("about:blank", HttpResponseStatus.valueOf(status).reasonPhrase(), status, code, detail);
  }

  Problem(ErrorCode code, String detail) {
    this(mapToStatus(code), code, detail);
  }

  /** Describes a failed operation, and logs the failure if it is an internal error. */
  public static Problem fromFailure(@Nullable Throwable failure) {
    if (failure instanceof CompletionException) {
      return fromFailure(failure.getCause());
    }
    if (failure instanceof TillerException exception) {
      return new Problem(exception.getCode(), exception.getDetail());
    }
    if (failure instanceof StreamConstraintsException exception) {
      return new Problem(ErrorCode.TOO_LARGE, exception.getOriginalMessage());
    }
    if (failure instanceof JsonProcessingException exception) {
      return new Problem(
          ErrorCode.INVALID_REQUEST, "invalid JSON: " + exception.getOriginalMessage());
    }
    if (failure instanceof IllegalArgumentException || failure instanceof CharConversionException) {
      return new Problem(ErrorCode.INVALID_REQUEST, String.valueOf(failure.getMessage()));
    }
    if (failure instanceof HttpException exception && exception.getStatusCode() == 400) {
      return new Problem(ErrorCode.INVALID_REQUEST, "the URL's query is malformed");
    }
    if (failure instanceof CancellationException) {
      // A connection reset cancels the operation before the response counts as closed.
      return new Problem(ErrorCode.OUTCOME_UNKNOWN, "the request was cancelled");
    }
    LOG.error("An HTTP request failed", failure);
    return new Problem(ErrorCode.OUTCOME_UNKNOWN, "internal error; see the broker's log");
  }

  private static int mapToStatus(ErrorCode code) {
    return switch (code) {
      case INVALID_REQUEST -> 400;
      case UNAUTHENTICATED -> 401;
      case PERMISSION_DENIED -> 403;
      case QUEUE_NOT_FOUND, NOT_FOUND -> 404;
      case FENCED_EPOCH,
          SEQUENCE_GAP,
          SESSION_EXPIRED,
          LEASE_EXPIRED,
          IDEMPOTENCY_KEY_EXPIRED,
          CONFLICT,
          QUOTA_EXCEEDED ->
          409;
      case TOO_LARGE -> 413;
      case GUARD_REQUIRED -> 428;
      case OVERLOADED -> 429;
      case UNAVAILABLE, OUTCOME_UNKNOWN, UNSUPPORTED_VERSION -> 503;
    };
  }
}
