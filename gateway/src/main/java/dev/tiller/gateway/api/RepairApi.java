package dev.tiller.gateway.api;

import static io.vertx.core.http.HttpMethod.POST;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.tiller.client.ErrorCode;
import dev.tiller.client.TillerException;
import dev.tiller.client.admin.KeyInfo;
import dev.tiller.client.admin.MessageAdmin;
import dev.tiller.client.admin.Page;
import dev.tiller.client.admin.RedriveOptions;
import dev.tiller.client.admin.RedriveResult;
import dev.tiller.gateway.http.ApiRequest;
import dev.tiller.gateway.http.ApiRouter;
import dev.tiller.gateway.http.ExtendedProblemException;
import dev.tiller.gateway.http.Problem;
import dev.tiller.gateway.json.JsonOutput;
import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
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

  private static final int RETRY_PAGE_SIZE = 1000;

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
    api.addRoute(POST, "/v1/queues/:queue/retry", RepairApi::retryParkedKeys, "after");
    api.addRoute(POST, "/v1/queues/:queue/purge", RepairApi::purgeQueue);
    api.addRoute(POST, "/v1/queues/:queue/redrive", RepairApi::redriveMessages);
  }

  /** The cursor makes a series of requests end, even if the keys are parked again meanwhile. */
  private static CompletableFuture<?> retryParkedKeys(ApiRequest request) throws IOException {
    request.requireEmptyBody();
    MessageAdmin admin = request.getMessageAdmin();
    return request
        .cancelOnDisconnect(
            admin.listKeyPage(
                request.getPathParameter("queue"),
                true,
                request.findQueryParameter("after"),
                RETRY_PAGE_SIZE))
        .thenCompose(page -> retryPage(admin, page));
  }

  private static CompletableFuture<ObjectNode> retryPage(MessageAdmin admin, Page<KeyInfo> page) {
    List<CompletableFuture<Boolean>> retries =
        page.items().stream()
            .filter(key -> key.status() == KeyInfo.Status.PARKED)
            .map(key -> tryRetryHead(admin, key))
            .toList();
    return FutureLists.collectResults(retries)
        .thenApply(
            results ->
                JsonOutput.createObject()
                    .put("key_count", Collections.frequency(results, true))
                    .put("next_after", page.nextCursor()));
  }

  /** The result is false if the key has changed since it was listed. */
  private static CompletableFuture<Boolean> tryRetryHead(MessageAdmin admin, KeyInfo key) {
    return admin
        .retryHead(key.headReference())
        .thenApply(unused -> true)
        .exceptionallyCompose(
            failure ->
                failure.getCause() instanceof TillerException cause
                        && cause.getCode() == ErrorCode.CONFLICT
                    ? CompletableFuture.completedFuture(false)
                    : CompletableFuture.failedFuture(failure));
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
