package dev.tiller.gateway.api;

import static io.vertx.core.http.HttpMethod.POST;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.tiller.client.ErrorCode;
import dev.tiller.client.TillerException;
import dev.tiller.client.admin.RedriveOptions;
import dev.tiller.client.admin.RedriveResult;
import dev.tiller.gateway.http.ApiRequest;
import dev.tiller.gateway.http.ApiRouter;
import dev.tiller.gateway.http.ExtendedProblemException;
import dev.tiller.gateway.http.Problem;
import dev.tiller.gateway.json.JsonOutput;
import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/** The routes with which an operator retries, deletes and moves messages. */
public final class RepairApi {
  /**
   * The result of a purge.
   *
   * @param complete false if the request's time ran out; the caller then repeats the request
   */
  record Progress(long messageCount, boolean complete) {}

  /** Above the client's request timeout, and below the 10 s within which a request ends. */
  private static final long BULK_TIMEOUT_MS = 9000;

  private static final RedriveOptions REDRIVE_DEFAULTS =
      RedriveOptions.DEFAULT.withMaxCount(10_000).withTimeout(Duration.ofMillis(BULK_TIMEOUT_MS));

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
    AtomicLong reportedCount = new AtomicLong();
    CompletableFuture<Long> operation =
        request.cancelOnDisconnect(
            request
                .getMessageAdmin()
                .purgeQueue(request.getPathParameter("queue"), reportedCount::set));
    return operation
        .thenApply(Optional::of)
        .completeOnTimeout(Optional.empty(), BULK_TIMEOUT_MS, TimeUnit.MILLISECONDS)
        .thenApply(
            total -> {
              operation.cancel(false);
              return new Progress(total.orElseGet(reportedCount::get), total.isPresent());
            });
  }

  private static CompletableFuture<?> redriveMessages(ApiRequest request) throws IOException {
    RedriveOptions options =
        request.parseBody(input -> RequestBodies.parseRedrive(input, REDRIVE_DEFAULTS));
    return request
        .cancelOnDisconnect(
            request
                .getMessageAdmin()
                .redriveMessages(request.getPathParameter("queue"), options, count -> {}))
        .thenApply(result -> formatRedrive(result, options.maxCount()));
  }

  /**
   * A refusal says that nothing happened, so after any progress it is only a field of the reply.
   */
  private static ObjectNode formatRedrive(RedriveResult result, long maxCount) {
    ObjectNode reply = JsonOutput.createObject().put("message_count", result.movedCount());
    if (result.skippedCount() > 0) {
      reply.put("skipped_count", result.skippedCount());
    }
    if (result.cursor() != null) {
      reply.put("cursor", result.cursor());
    }
    TillerException failure = result.failure();
    if (failure == null) {
      return reply.put("complete", result.cursor() == null || result.movedCount() >= maxCount);
    }
    boolean progressed =
        result.movedCount() > 0 || (result.skippedCount() > 0 && result.cursor() != null);
    if (!progressed || failure.getCode() == ErrorCode.OUTCOME_UNKNOWN) {
      throw new ExtendedProblemException(failure, reply);
    }
    return reply.put("complete", false).putPOJO("error", Problem.fromFailure(failure));
  }
}
