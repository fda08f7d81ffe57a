package dev.tiller.gateway.api;

import static io.vertx.core.http.HttpMethod.GET;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.tiller.client.admin.QueueOrder;
import dev.tiller.client.admin.QueueRanking;
import dev.tiller.client.admin.QueueStats;
import dev.tiller.client.admin.QuotaInfo;
import dev.tiller.client.admin.RankedQueue;
import dev.tiller.client.admin.RankingQuery;
import dev.tiller.gateway.http.ApiRequest;
import dev.tiller.gateway.http.ApiRouter;
import dev.tiller.gateway.json.JsonOutput;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** The routes that find the queues that need attention, for people and for Prometheus. */
public final class RankingApi {
  private static final int DEFAULT_LIMIT = 100;
  private static final long QUOTAS_TIMEOUT_MS = 1000;

  /** The heap of the read of one queue's counts and of its part of the reply. */
  private static final long QUEUE_BYTES = 4096;

  private RankingApi() {}

  public static void addRoutes(ApiRouter api) {
    api.addRoute(
        GET, "/v1/queue-ranking", RankingApi::getRanking, "sort", "prefix", "search", "limit");
    api.addRoute(GET, "/v1/queue-metrics", RankingApi::getMetrics, "prefix", "search", "limit");
  }

  private static CompletableFuture<?> getRanking(ApiRequest request) {
    return rankQueues(request, request.getEnumParameter("sort", QueueOrder.DEPTH))
        .thenApply(
            ranking ->
                JsonOutput.createObject()
                    .putPOJO(
                        "queues", ranking.queues().stream().map(RankingApi::formatQueue).toList())
                    .put("complete", ranking.complete()));
  }

  private static ObjectNode formatQueue(RankedQueue queue) {
    return JsonOutput.createObject()
        .put("name", queue.name())
        .setAll(JsonOutput.toObject(queue.stats()));
  }

  private static CompletableFuture<?> getMetrics(ApiRequest request) {
    // The queues' series must not depend on the controller, or on its release.
    CompletableFuture<List<QuotaInfo>> quotas =
        QuotaApi.getAdmin(request)
            .listQuotas()
            .exceptionally(failure -> List.of())
            .completeOnTimeout(List.of(), QUOTAS_TIMEOUT_MS, TimeUnit.MILLISECONDS);
    return FutureLists.collectResults(
            Stream.of(QueueOrder.values()).map(order -> rankQueues(request, order)).toList())
        .thenCombine(
            quotas,
            (rankings, quotaList) -> {
              Map<String, QueueStats> statsByName = new TreeMap<>();
              rankings.stream()
                  .flatMap(ranking -> ranking.queues().stream())
                  .forEach(queue -> statsByName.put(queue.name(), queue.stats()));
              return QueueExposition.formatQueues(
                  statsByName, rankings.stream().allMatch(QueueRanking::complete), quotaList);
            });
  }

  private static CompletableFuture<QueueRanking> rankQueues(ApiRequest request, QueueOrder order) {
    int limit = request.getIntParameter("limit", DEFAULT_LIMIT);
    request.reserveBytes(Math.min(limit, RankingQuery.MAX_COUNT) * QUEUE_BYTES);
    return request
        .getMessageAdmin()
        .rankQueues(
            new RankingQuery(
                order,
                requireNonNullElse(request.findQueryParameter("prefix"), ""),
                requireNonNullElse(request.findQueryParameter("search"), ""),
                limit));
  }
}
