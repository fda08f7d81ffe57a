package dev.tiller.gateway.api;

import static io.vertx.core.http.HttpMethod.DELETE;
import static io.vertx.core.http.HttpMethod.GET;
import static io.vertx.core.http.HttpMethod.PUT;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.tiller.client.ErrorCode;
import dev.tiller.client.TillerException;
import dev.tiller.client.admin.AdminClient;
import dev.tiller.client.admin.MessageAdmin;
import dev.tiller.client.admin.QueueInfo;
import dev.tiller.client.admin.QueueOptions;
import dev.tiller.client.admin.QueuePage;
import dev.tiller.client.admin.QueueQuery;
import dev.tiller.gateway.http.ApiRequest;
import dev.tiller.gateway.http.ApiRouter;
import dev.tiller.gateway.json.JsonOutput;
import dev.tiller.gateway.json.SettingsJson;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The routes that administer and inspect queues. */
public final class AdminApi {
  private static final int DEFAULT_LIMIT = 100;
  private static final long WORKER_BYTES = 384;

  /** Below the 10 s within which a request ends. */
  private static final long SEARCH_TIMEOUT_MS = 9000;

  private AdminApi() {}

  public static void addRoutes(ApiRouter api) {
    api.addRoute(
        GET, "/v1/queues", AdminApi::listQueues, "prefix", "search", "after", "limit", "counts");
    api.addRoute(PUT, "/v1/queues/:queue", AdminApi::putQueue, "ticket");
    api.addRoute(GET, "/v1/queues/:queue", AdminApi::describeQueue);
    api.addRoute(DELETE, "/v1/queues/:queue", AdminApi::deleteQueue, "id", "ticket");
    api.addRoute(
        GET,
        "/v1/queues/:queue/messages",
        AdminApi::peekMessages,
        "key",
        "message_id",
        "after",
        "limit");
    api.addRoute(
        GET, "/v1/queues/:queue/keys", AdminApi::listKeys, "stuck", "key", "after", "limit");
    api.addRoute(GET, "/v1/queues/:queue/states", AdminApi::listStates, "after", "limit");
    api.addRoute(GET, "/v1/queues/:queue/workers", AdminApi::listWorkers);
    api.addRoute(
        GET,
        "/v1/queues/:queue/keys/:key",
        request ->
            request
                .getMessageAdmin()
                .describeKey(getQueue(request), request.getPathParameter("key")));
  }

  private static CompletableFuture<?> listQueues(ApiRequest request) {
    QueueQuery query =
        new QueueQuery(
            requireNonNullElse(request.findQueryParameter("prefix"), ""),
            requireNonNullElse(request.findQueryParameter("search"), ""),
            requireNonNullElse(request.findQueryParameter("after"), ""),
            request.getIntParameter("limit", DEFAULT_LIMIT));
    boolean includeCounts = request.getBooleanParameter("counts");
    return getAdmin(request)
        .listQueues(query)
        .thenCompose(page -> formatPage(request, page, includeCounts));
  }

  private static CompletableFuture<Object> formatPage(
      ApiRequest request, QueuePage page, boolean includeCounts) {
    OperationMemory.reserveOperations(request, includeCounts ? page.queues().size() : 0);
    List<CompletableFuture<Optional<ObjectNode>>> queues =
        page.queues().stream().map(queue -> formatQueue(request, queue, includeCounts)).toList();
    return CompletableFuture.allOf(queues.toArray(CompletableFuture[]::new))
        .thenApply(
            unused ->
                JsonOutput.createObject()
                    .putPOJO(
                        "queues", queues.stream().flatMap(queue -> queue.join().stream()).toList())
                    .put("match_count", page.matchCount())
                    .put("next_after", page.nextPageAfter()));
  }

  /** The result is empty if the queue has been deleted since it was listed. */
  private static CompletableFuture<Optional<ObjectNode>> formatQueue(
      ApiRequest request, QueueInfo queue, boolean includeCounts) {
    ObjectNode settings = JsonOutput.toJson(queue);
    return includeCounts
        ? getAdmin(request)
            .getMessageAdmin()
            .findQueueStats(queue.name())
            .thenApply(stats -> stats.map(JsonOutput::toObject).map(settings::setAll))
        : CompletableFuture.completedFuture(Optional.of(settings));
  }

  private static CompletableFuture<?> putQueue(ApiRequest request) throws IOException {
    QueueOptions options = request.parseBody(SettingsJson::parseQueue).settings();
    AdminClient admin = getAdmin(request);
    String queue = getQueue(request);
    return request
        .startPut(() -> admin.createQueue(queue, options), () -> admin.putQueue(queue, options))
        .thenApply(JsonOutput::toJson);
  }

  private static CompletableFuture<?> deleteQueue(ApiRequest request) throws IOException {
    request.requireEmptyBody();
    return startQueueWrite(
        request, queueId -> getAdmin(request).deleteQueue(getQueue(request), queueId));
  }

  /** Starts a write that requires the query parameters {@code id} and {@code ticket}. */
  static <T> CompletableFuture<T> startQueueWrite(
      ApiRequest request, Function<Integer, CompletableFuture<T>> starter) {
    return request.startGuardedWrite(
        "id",
        request.findQueueId(),
        () -> getAdmin(request).getQueue(getQueue(request)).thenApply(QueueInfo::id),
        starter);
  }

  private static CompletableFuture<?> describeQueue(ApiRequest request) {
    return getAdmin(request)
        .getQueue(getQueue(request))
        .thenCombine(
            request.cancelOnDisconnect(request.getMessageAdmin().getQueueStats(getQueue(request))),
            (queue, stats) -> JsonOutput.toJson(queue).setAll(JsonOutput.toObject(stats)));
  }

  private static CompletableFuture<?> peekMessages(ApiRequest request) {
    String messageId = request.findQueryParameter("message_id");
    if (messageId != null) {
      return peekStuckMessage(request, messageId);
    }
    return request
        .cancelOnDisconnect(
            request
                .getMessageAdmin()
                .peekMessagePage(
                    getQueue(request),
                    request.findQueryParameter("key"),
                    request.findQueryParameter("after"),
                    request.getIntParameter("limit", DEFAULT_LIMIT)))
        .thenApply(
            page ->
                formatList(
                    request,
                    "messages",
                    page.items().stream().map(JsonOutput::toJson).toList(),
                    page.nextCursor()));
  }

  private static CompletableFuture<?> peekStuckMessage(ApiRequest request, String messageId) {
    if (request.findQueryParameter("key") != null || request.findQueryParameter("after") != null) {
      throw new TillerException(
          ErrorCode.INVALID_REQUEST, "message_id cannot be combined with key or after");
    }
    return request
        .cancelOnDisconnect(
            request.getMessageAdmin().peekStuckMessage(getQueue(request), messageId))
        .orTimeout(SEARCH_TIMEOUT_MS, TimeUnit.MILLISECONDS)
        .exceptionallyCompose(
            failure ->
                CompletableFuture.failedFuture(
                    failure instanceof TimeoutException
                        ? new TillerException(
                            ErrorCode.UNAVAILABLE,
                            "the search of the stuck keys took over " + SEARCH_TIMEOUT_MS + " ms")
                        : failure))
        .thenApply(
            message -> formatList(request, "messages", List.of(JsonOutput.toJson(message)), null));
  }

  /** The {@code key} parameter also reaches the keys "." and "..", which a path cannot hold. */
  private static CompletableFuture<?> listKeys(ApiRequest request) {
    String key = request.findQueryParameter("key");
    if (key != null) {
      return request
          .getMessageAdmin()
          .describeKey(getQueue(request), key)
          .thenApply(info -> formatList(request, "keys", List.of(info), null));
    }
    return request
        .cancelOnDisconnect(
            request
                .getMessageAdmin()
                .listKeyPage(
                    getQueue(request),
                    request.getBooleanParameter("stuck"),
                    request.findQueryParameter("after"),
                    request.getIntParameter("limit", DEFAULT_LIMIT)))
        .thenApply(page -> formatList(request, "keys", page.items(), page.nextCursor()));
  }

  private static CompletableFuture<?> listStates(ApiRequest request) {
    return request
        .cancelOnDisconnect(
            request
                .getMessageAdmin()
                .listStates(
                    getQueue(request),
                    request.findQueryParameter("after"),
                    request.getIntParameter("limit", DEFAULT_LIMIT)))
        .thenApply(
            page ->
                formatList(
                    request,
                    "states",
                    page.items().stream().map(JsonOutput::toJson).toList(),
                    page.nextCursor()));
  }

  private static CompletableFuture<?> listWorkers(ApiRequest request) {
    request.reserveBytes(MessageAdmin.MAX_RESULT_COUNT * WORKER_BYTES);
    return request
        .cancelOnDisconnect(request.getMessageAdmin().listWorkers(getQueue(request)))
        .thenApply(workers -> Map.of("workers", workers));
  }

  private static ObjectNode formatList(
      ApiRequest request, String name, List<?> items, @Nullable String nextCursor) {
    return JsonOutput.createObject()
        .putPOJO(name, items)
        .put("truncated", nextCursor != null && request.isReplyFull())
        .put("next_after", nextCursor);
  }

  private static String getQueue(ApiRequest request) {
    return request.getPathParameter("queue");
  }

  private static AdminClient getAdmin(ApiRequest request) {
    return request.getClient().getAdminClient();
  }
}
