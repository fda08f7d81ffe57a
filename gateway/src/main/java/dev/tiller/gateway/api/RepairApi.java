package dev.tiller.gateway.api;

import static io.vertx.core.http.HttpMethod.POST;

import dev.tiller.gateway.http.ApiRequest;
import dev.tiller.gateway.http.ApiRouter;
import java.io.IOException;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.LongConsumer;

/** The routes with which an operator retries, deletes and moves messages. */
public final class RepairApi {
  /**
   * The result of a bulk operation.
   *
   * @param complete false if the request's time ran out; the caller then repeats the request
   */
  record Progress(long messageCount, boolean complete) {}

  /** Above the client's request timeout, and below the 10 s within which a request ends. */
  private static final long BULK_TIMEOUT_MS = 9000;

  private static final int DEFAULT_REDRIVE_LIMIT = 10_000;

  private RepairApi() {}

  public static void addRoutes(ApiRouter api) {
    api.addRoute(
        POST,
        "/v1/heads/:head/retry",
        request -> request.getMessageAdmin().retryHead(request.getPathParameter("head")));
    api.addRoute(
        POST,
        "/v1/heads/:head/discard",
        request -> request.getMessageAdmin().discardHead(request.getPathParameter("head")));
    api.addRoute(POST, "/v1/queues/:queue/purge", RepairApi::purgeQueue);
    api.addRoute(POST, "/v1/queues/:queue/redrive", RepairApi::redriveMessages);
  }

  private static CompletableFuture<?> purgeQueue(ApiRequest request) throws IOException {
    request.requireEmptyBody();
    return runBulkOperation(
        listener ->
            request.cancelOnDisconnect(
                request.getMessageAdmin().purgeQueue(request.getPathParameter("queue"), listener)));
  }

  private static CompletableFuture<?> redriveMessages(ApiRequest request) throws IOException {
    RequestBodies.Redrive redrive =
        request.parseBody(input -> RequestBodies.parseRedrive(input, DEFAULT_REDRIVE_LIMIT));
    return runBulkOperation(
        listener ->
            request
                .getMessageAdmin()
                .redriveMessages(
                    request.getPathParameter("queue"),
                    redrive.targetQueue(),
                    redrive.maxMessages(),
                    listener));
  }

  private static CompletableFuture<Progress> runBulkOperation(
      Function<LongConsumer, CompletableFuture<Long>> starter) {
    AtomicLong reportedCount = new AtomicLong();
    CompletableFuture<Long> operation = starter.apply(reportedCount::set);
    return operation
        .thenApply(Optional::of)
        .completeOnTimeout(Optional.empty(), BULK_TIMEOUT_MS, TimeUnit.MILLISECONDS)
        .thenApply(
            total -> {
              operation.cancel(false);
              return new Progress(total.orElseGet(reportedCount::get), total.isPresent());
            });
  }
}
