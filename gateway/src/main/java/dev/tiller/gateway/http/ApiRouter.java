package dev.tiller.gateway.http;

import com.fasterxml.jackson.core.JsonParser;
import dev.tiller.client.ErrorCode;
import dev.tiller.client.TillerClient;
import dev.tiller.client.TillerException;
import dev.tiller.gateway.json.JsonInput;
import dev.tiller.gateway.json.JsonOutput;
import io.vertx.core.Future;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpMethod;
import io.vertx.ext.web.Router;
import io.vertx.ext.web.RoutingContext;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Semaphore;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Runs each API request: token, body, operation, and then a JSON reply or a problem. */
public final class ApiRouter {
  /** The logic of one route. */
  public interface Operation {
    /** Parses the request, starts the work and returns the value to send as JSON. */
    CompletableFuture<?> start(ApiRequest request) throws IOException;
  }

  private static final String BEARER_PREFIX = "Bearer ";
  private static final Pattern EMPTY_OR_DOT_SEGMENT =
      Pattern.compile("[^/]/(\\.|%2[Ee]){0,2}(/|$)");
  private static final int MAX_PENDING_BODY_BYTES = 96 << 20;

  private final Router router;
  private final ClientCache clients;
  private final boolean tokenRequired;
  private final Semaphore bodyBudgetBytes = new Semaphore(MAX_PENDING_BODY_BYTES);

  public ApiRouter(Router router, ClientCache clients, boolean tokenRequired) {
    this.router = router;
    this.clients = clients;
    this.tokenRequired = tokenRequired;
  }

  /**
   * Adds a route. A segment such as {@code :queue} is a path parameter. A query parameter outside
   * {@code queryNames} is refused.
   */
  public void addRoute(HttpMethod method, String path, Operation operation, String... queryNames) {
    List<String> knownNames = List.of(queryNames);
    router.route(method, path).handler(context -> onRequest(context, operation, knownNames));
  }

  private void onRequest(RoutingContext context, Operation operation, List<String> queryNames) {
    // The router has removed such segments, so the request would apply to another resource.
    if (EMPTY_OR_DOT_SEGMENT.matcher(context.request().path()).find()) {
      throw new TillerException(
          ErrorCode.INVALID_REQUEST, "the path has an empty, \".\" or \"..\" segment");
    }
    String token = tokenRequired ? readToken(context) : "";
    checkQueryNames(context, queryNames);
    BodyCollector collector = new BodyCollector(bodyBudgetBytes);
    collector.collectBody(
        context,
        body -> {
          ClientCache.Entry entry = clients.acquireClient(token);
          Future.fromCompletionStage(
                  startOperation(context, operation, entry.getClient(), body),
                  context.vertx().getOrCreateContext())
              .onComplete(
                  (reply, failure) -> {
                    collector.releaseBudget();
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
      RoutingContext context, Operation operation, TillerClient client, InputStream body) {
    try (JsonParser parser = JsonInput.FACTORY.createParser(body)) {
      return operation.start(new ApiRequest(context, client, parser));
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

  private static boolean isTokenRefused(@Nullable Throwable failure) {
    Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
    return cause instanceof TillerException exception
        && exception.getCode() == ErrorCode.UNAUTHENTICATED;
  }

  private static void sendReply(RoutingContext context, @Nullable Object reply) {
    if (!context.response().closed()) {
      byte[] json = JsonOutput.encodeValue(reply == null ? JsonOutput.createObject() : reply);
      context.response().putHeader("Content-Type", "application/json").end(Buffer.buffer(json));
    }
  }
}
