package dev.tiller.gateway.http;

import dev.tiller.client.ErrorCode;
import dev.tiller.client.TillerException;
import dev.tiller.client.proxy.spi.IdleSessionException;
import dev.tiller.gateway.json.JsonOutput;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.core.http.HttpServerResponse;
import io.vertx.ext.web.Router;
import io.vertx.ext.web.RoutingContext;
import java.util.List;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;

/** Answers every failure with a {@link Problem}. */
public final class Problems {
  private Problems() {}

  /** Handles exceptions, and requests that match no route. */
  public static void addErrorHandlers(Router router) {
    for (Problem problem :
        List.of(
            new Problem(ErrorCode.INVALID_REQUEST, "the URL or Host header is malformed"),
            new Problem(ErrorCode.NOT_FOUND, "no such path; /openapi.json lists the paths"),
            new Problem(
                405,
                ErrorCode.INVALID_REQUEST,
                "the path does not support this method; /openapi.json lists the methods"))) {
      router.errorHandler(problem.status(), context -> sendProblem(context.response(), problem));
    }
    router.errorHandler(500, context -> sendFailure(context, context.failure()));
  }

  /** Answers a request whose first line or headers cannot be decoded, and closes its connection. */
  public static void refuseMalformedRequest(HttpServerRequest request) {
    String detail = "invalid HTTP request: " + request.decoderResult().cause().getMessage();
    sendProblem(
        request.response().putHeader("Connection", "close"),
        new Problem(ErrorCode.INVALID_REQUEST, detail));
    request.connection().close();
  }

  static void sendFailure(RoutingContext context, @Nullable Throwable failure) {
    if (context.response().closed()) {
      return;
    }
    ForeignProtocol protocol = ForeignProtocol.findProtocol(context);
    if (protocol != null) {
      Object document = protocol.formatFailure(context.request(), failure);
      context.response().end(Buffer.buffer(JsonOutput.encodeValue(document)));
    } else {
      Problem problem = Problem.fromFailure(failure);
      Object document = createDocument(failure, problem);
      if (problem.code() == ErrorCode.INVALID_REQUEST) {
        // Every copy of the request is as invalid.
        RefusalDelay.cancelDelay(context);
      }
      RefusalDelay.runAfterDelay(context, () -> sendProblem(context.response(), problem, document));
    }
  }

  private static Object createDocument(@Nullable Throwable failure, Problem problem) {
    if (failure instanceof ExtendedProblemException extended) {
      return extended.toJson();
    }
    if (failure instanceof CompletionException) {
      return createDocument(failure.getCause(), problem);
    }
    if (failure instanceof TillerException refusal
        && refusal.getCause() instanceof IdleSessionException idle) {
      return new ExtendedProblemException(
              refusal, JsonOutput.createObject().put("min_idle_ms", idle.getMinIdleMs()))
          .toJson();
    }
    return problem;
  }

  private static void sendProblem(HttpServerResponse response, Problem problem) {
    sendProblem(response, problem, problem);
  }

  private static void sendProblem(HttpServerResponse response, Problem problem, Object document) {
    response.setStatusCode(problem.status()).putHeader("Content-Type", "application/problem+json");
    if (problem.code() == ErrorCode.UNAUTHENTICATED) {
      response.putHeader("WWW-Authenticate", "Bearer");
    }
    response.end(Buffer.buffer(JsonOutput.encodeValue(document)));
  }
}
