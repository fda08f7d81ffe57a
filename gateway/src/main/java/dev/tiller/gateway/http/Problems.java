package dev.tiller.gateway.http;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.exc.StreamConstraintsException;
import dev.tiller.client.ErrorCode;
import dev.tiller.client.TillerException;
import dev.tiller.gateway.json.JsonOutput;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpServerResponse;
import io.vertx.ext.web.Router;
import io.vertx.ext.web.RoutingContext;
import java.io.CharConversionException;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Answers every failure with an RFC 9457 problem document that has a stable {@code code}. */
public final class Problems {
  private static final Logger LOG = LoggerFactory.getLogger(Problems.class);

  private Problems() {}

  /** Handles exceptions, and requests that match no route. */
  public static void addErrorHandlers(Router router) {
    router.errorHandler(
        400,
        context ->
            sendProblem(context, ErrorCode.INVALID_REQUEST, "the URL or Host header is malformed"));
    router.errorHandler(
        404,
        context ->
            sendProblem(
                context, ErrorCode.NOT_FOUND, "no such path; /openapi.json lists the paths"));
    router.errorHandler(
        405,
        context ->
            sendProblem(
                context,
                405,
                ErrorCode.INVALID_REQUEST,
                "the path does not support " + context.request().method()));
    router.errorHandler(500, context -> sendFailure(context, context.failure()));
  }

  static void sendFailure(RoutingContext context, @Nullable Throwable failure) {
    if (context.response().closed()) {
      return;
    }
    if (failure instanceof CompletionException) {
      sendFailure(context, failure.getCause());
    } else if (failure instanceof TillerException exception) {
      sendProblem(context, exception.getCode(), exception.getDetail());
    } else if (failure instanceof StreamConstraintsException exception) {
      sendProblem(context, ErrorCode.TOO_LARGE, exception.getOriginalMessage());
    } else if (failure instanceof JsonProcessingException exception) {
      sendProblem(
          context, ErrorCode.INVALID_REQUEST, "invalid JSON: " + exception.getOriginalMessage());
    } else if (failure instanceof IllegalArgumentException
        || failure instanceof CharConversionException) {
      sendProblem(context, ErrorCode.INVALID_REQUEST, String.valueOf(failure.getMessage()));
    } else {
      LOG.error("An HTTP request failed", failure);
      sendProblem(context, ErrorCode.OUTCOME_UNKNOWN, "internal error; see the broker's log");
    }
  }

  private static void sendProblem(RoutingContext context, ErrorCode code, String detail) {
    sendProblem(context, getStatus(code), code, detail);
  }

  private static void sendProblem(
      RoutingContext context, int status, ErrorCode code, String detail) {
    HttpServerResponse response = context.response();

    response.setStatusCode(status).putHeader("Content-Type", "application/problem+json");
    if (code == ErrorCode.UNAUTHENTICATED) {
      response.putHeader("WWW-Authenticate", "Bearer");
    }
    Object problem =
        JsonOutput.createObject()
            .put("type", "about:blank")
            .put("title", response.getStatusMessage())
            .put("status", status)
            .put("code", code.name())
            .put("detail", detail);
    response.end(Buffer.buffer(JsonOutput.encodeValue(problem)));
  }

  private static int getStatus(ErrorCode code) {
    return switch (code) {
      case INVALID_REQUEST -> 400;
      case UNAUTHENTICATED -> 401;
      case PERMISSION_DENIED -> 403;
      case QUEUE_NOT_FOUND, NOT_FOUND -> 404;
      case FENCED_EPOCH, SEQUENCE_GAP, SESSION_EXPIRED, LEASE_EXPIRED, CONFLICT, QUOTA_EXCEEDED ->
          409;
      case TOO_LARGE -> 413;
      case OVERLOADED -> 429;
      case UNAVAILABLE, OUTCOME_UNKNOWN, UNSUPPORTED_VERSION -> 503;
    };
  }
}
