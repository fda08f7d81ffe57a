package dev.tiller.gateway.http;

import dev.tiller.client.ErrorCode;
import dev.tiller.client.TillerClient;
import dev.tiller.client.TillerException;
import dev.tiller.client.proxy.ClientGroup;
import dev.tiller.gateway.json.JsonOutput;
import dev.tiller.transport.MemoryPool;
import io.vertx.core.Future;
import io.vertx.core.http.HttpMethod;
import io.vertx.ext.web.Router;
import io.vertx.ext.web.RoutingContext;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Runs each API request: token, body, operation, and then a JSON reply or a problem. */
public final class ApiRouter {
  /** The logic of one route. */
  public interface Operation {
    /** Parses the request, starts the work and returns the value to send as JSON. */
    CompletableFuture<?> start(ApiRequest request) throws IOException;
  }

  private static final Pattern EMPTY_OR_DOT_SEGMENT =
      Pattern.compile("[^/]/(\\.|%2[Ee]){0,2}(/|$)");

  /** The heap of an operation, which may outlive its connection. */
  private static final int OPERATION_BYTES = MemoryPool.STEP_BYTES;

  private static final String TOKEN_KEY = "token";

  private final Router router;
  private final ClientCache clients;
  private final Authenticator authenticator;
  private final MemoryPool pool;

  /** Bounds the part of {@link #pool} that requests keep while a shard fails their attempts. */
  private final MemoryPool retryPool;

  private final DestinationQuotas quotas;

  /** Creates a router. {@code verifier} is null on a cluster without security. */
  public ApiRouter(
      Router router, ClientCache clients, @Nullable TokenVerifier verifier, MemoryPool pool) {
    this.router = router;
    this.clients = clients;
    this.pool = pool;
    retryPool = new MemoryPool(pool.getCapacityBytes() / 4);
    quotas = new DestinationQuotas(pool.getCapacityBytes(), retryPool);
    authenticator = new Authenticator(verifier);
  }

  /**
   * Adds a route. A segment such as {@code :queue} is a path parameter. A query parameter outside
   * {@code queryNames} is refused.
   */
  public void addRoute(HttpMethod method, String path, Operation operation, String... queryNames) {
    List<String> knownNames = List.of(queryNames);
    router.route(method, path).handler(context -> onRequest(context, operation, knownNames));
  }

  /**
   * Delays the refusals that precede a route's operation, if the request has a ticket. The
   * operation must delay its own.
   */
  public void delayRefusals(HttpMethod method, String path, long copyLifetimeMs) {
    // The router's own error handlers must respond before they return.
    router
        .route(method, path)
        .order(-1)
        .handler(new RefusalDelay(copyLifetimeMs))
        .failureHandler(
            context -> {
              if (context.failure() instanceof TillerException refusal) {
                Problems.sendFailure(context, refusal);
              } else {
                context.next();
              }
            });
  }

  /** Adds a route without query parameters, whose token and failures follow {@code protocol}. */
  public void addForeignRoute(
      HttpMethod method, String path, ForeignProtocol protocol, Operation operation) {
    // This precedes the guards, so that their refusals have the protocol's format too.
    router
        .route(method, path)
        .order(-1)
        .handler(
            context -> {
              protocol.addHeaders(context.response());
              context.put(ForeignProtocol.class.getName(), protocol).next();
            });
    addRoute(method, path, operation);
  }

  /**
   * Starts work that outlives {@code request}, with a client of the same token. No request's memory
   * covers it, so the caller must bound it.
   */
  @SuppressWarnings("FutureReturnValueIgnored") // The callback only releases the client.
  public void startBackgroundWork(
      ApiRequest request, Function<TillerClient, CompletableFuture<?>> starter) {
    RoutingContext context = request.getContext();
    ClientCache.Entry entry = clients.acquireClient(context.get(TOKEN_KEY), 0);
    context
        .vertx()
        .runOnContext(
            unused ->
                starter
                    .apply(entry.getClient())
                    .whenComplete(
                        (result, failure) ->
                            clients.releaseClient(entry, isTokenRefused(failure))));
  }

  private void onRequest(RoutingContext context, Operation operation, List<String> queryNames) {
    // The router has removed such segments, so the request would apply to another resource.
    if (EMPTY_OR_DOT_SEGMENT.matcher(context.request().path()).find()) {
      throw new TillerException(
          ErrorCode.INVALID_REQUEST, "the path has an empty, \".\" or \"..\" segment");
    }
    checkQueryNames(context, queryNames);
    if (!LimitedConnection.of(context.request().connection()).tryAdmitApiRequest()) {
      throw new TillerException(
          ErrorCode.OVERLOADED, "the broker is at its limit of HTTP connections");
    }
    authenticator.authenticateRequest(context, token -> serveRequest(context, operation, token));
  }

  private void serveRequest(RoutingContext context, Operation operation, String token) {
    LimitedConnection connection = LimitedConnection.of(context.request().connection());
    context.put(TOKEN_KEY, token);
    RequestMemory memory = new RequestMemory(pool, retryPool, quotas);
    if (context.request().method().equals(HttpMethod.GET)) {
      context.addEndHandler(unused -> memory.markAbandoned());
    }
    new BodyCollector(context, connection, pool, memory)
        .collectBody(
            body -> {
              connection.markBusy();
              ClientCache.Entry entry = clients.acquireClient(token, memory.getUsedBytes());
              CompletableFuture<?> result =
                  ClientGroup.startWithBudget(
                      memory,
                      () -> startOperation(context, operation, entry.getClient(), body, memory));
              Future.fromCompletionStage(result, context.vertx().getOrCreateContext())
                  .onComplete(
                      (reply, failure) -> {
                        memory.releaseAll();
                        connection.recordActivity();
                        clients.releaseClient(entry, isTokenRefused(failure));
                        if (failure == null) {
                          sendReply(context, reply);
                        } else {
                          Problems.sendFailure(context, failure);
                        }
                      });
            });
  }

  private static CompletableFuture<?> startOperation(
      RoutingContext context,
      Operation operation,
      TillerClient client,
      InputStream body,
      RequestMemory memory) {
    try (body) {
      memory.reserveBytes(OPERATION_BYTES);
      RefusalDelay.cancelDelay(context);
      return operation.start(new ApiRequest(context, client, body, memory));
    } catch (IOException | RuntimeException exception) {
      return CompletableFuture.failedFuture(exception);
    }
  }

  private static void checkQueryNames(RoutingContext context, List<String> knownNames) {
    for (String name : context.queryParams().names()) {
      if (!knownNames.contains(name.toLowerCase(Locale.ROOT))) {
        throw new TillerException(
            ErrorCode.INVALID_REQUEST,
            "unknown query parameter \"%s\"; this request takes %s"
                .formatted(
                    name,
                    knownNames.isEmpty() ? "no query parameters" : String.join(", ", knownNames)));
      }
    }
  }

  private static boolean isTokenRefused(@Nullable Throwable failure) {
    Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
    return cause instanceof TillerException exception
        && exception.getCode() == ErrorCode.UNAUTHENTICATED;
  }

  private static void sendReply(RoutingContext context, @Nullable Object reply) {
    if (context.response().closed()) {
      return;
    }
    if (reply instanceof TextReply text) {
      context.response().putHeader("Content-Type", text.contentType()).end(text.text());
    } else {
      ReplyBody body = new ReplyBody();
      JsonOutput.writeValue(body, reply == null ? JsonOutput.createObject() : reply);
      if (ForeignProtocol.findProtocol(context) == null) {
        context.response().putHeader("Content-Type", "application/json");
      }
      body.endResponse(context.response());
    }
  }
}
