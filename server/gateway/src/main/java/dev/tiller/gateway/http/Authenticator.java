package dev.tiller.gateway.http;

import dev.tiller.client.ErrorCode;
import dev.tiller.client.TillerException;
import dev.tiller.protocol.wire.Failure;
import dev.tiller.protocol.wire.FailureCode;
import io.vertx.core.Future;
import io.vertx.ext.web.RoutingContext;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Checks a request's token before its body takes memory or a client is made. Thread-safe. */
final class Authenticator {
  private static final String BEARER_PREFIX = "Bearer ";

  /** A request whose token only the controller can check holds its first reads meanwhile. */
  private static final int MAX_WAITING_REQUESTS = 128;

  private final @Nullable TokenVerifier verifier;
  private final Semaphore waitPermits = new Semaphore(MAX_WAITING_REQUESTS);

  /** {@code verifier} is null on a cluster without security. */
  Authenticator(@Nullable TokenVerifier verifier) {
    this.verifier = verifier;
  }

  /** Refuses the request, or passes its token to {@code onAccepted}, which must resume it. */
  void authenticateRequest(RoutingContext context, Consumer<String> onAccepted) {
    if (verifier == null) {
      onAccepted.accept("");
      return;
    }
    ForeignProtocol protocol = ForeignProtocol.findProtocol(context);
    String token = protocol == null ? readToken(context) : protocol.readToken(context.request());
    CompletableFuture<Optional<Failure>> check = verifier.checkToken(token);
    Consumer<Optional<Failure>> resultHandler =
        refusal -> {
          if (refusal.isPresent()) {
            refuseRequest(context, refusal.get());
          } else if (!context.response().closed()) {
            onAccepted.accept(token);
          }
        };
    if (check.isDone()) {
      resultHandler.accept(check.join());
    } else if (waitPermits.tryAcquire()) {
      context.request().pause();
      Future.fromCompletionStage(check, context.vertx().getOrCreateContext())
          .onComplete(unused -> waitPermits.release())
          .onSuccess(resultHandler::accept);
    } else {
      throw new TillerException(
          ErrorCode.OVERLOADED,
          MAX_WAITING_REQUESTS + " requests with an unknown token already wait for the controller");
    }
  }

  private static void refuseRequest(RoutingContext context, Failure refusal) {
    ErrorCode code =
        refusal.getCode() == FailureCode.UNAUTHENTICATED
            ? ErrorCode.UNAUTHENTICATED
            : ErrorCode.UNAVAILABLE;
    context.request().resume();
    Problems.sendFailure(context, new TillerException(code, refusal.getDetail()));
  }

  private static String readToken(RoutingContext context) {
    String header = context.request().getHeader("Authorization");
    if (header == null
        || !header.regionMatches(true, 0, BEARER_PREFIX, 0, BEARER_PREFIX.length())) {
      throw new TillerException(
          ErrorCode.UNAUTHENTICATED,
          "the request needs the header \"Authorization: Bearer TOKEN\"");
    }
    return header.substring(BEARER_PREFIX.length()).strip();
  }
}
