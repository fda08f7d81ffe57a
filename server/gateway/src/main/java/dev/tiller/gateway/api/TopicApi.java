package dev.tiller.gateway.api;

import static io.vertx.core.http.HttpMethod.DELETE;
import static io.vertx.core.http.HttpMethod.GET;
import static io.vertx.core.http.HttpMethod.PUT;
import static java.util.Objects.requireNonNullElse;

import dev.tiller.client.admin.TopicAdmin;
import dev.tiller.client.admin.TopicInfo;
import dev.tiller.gateway.http.ApiRequest;
import dev.tiller.gateway.http.ApiRouter;
import dev.tiller.gateway.json.JsonInput;
import dev.tiller.gateway.json.JsonOutput;
import dev.tiller.gateway.json.TopicJson;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** The routes of topics and their subscriptions. */
public final class TopicApi {
  private static final int DEFAULT_LIMIT = 100;
  private static final String TOPIC_PATH = "/v1/topics/:topic";
  private static final String SUBSCRIPTION_PATH = TOPIC_PATH + "/subscriptions/:queue";

  private TopicApi() {}

  public static void addRoutes(ApiRouter api) {
    api.addRoute(GET, "/v1/topics", TopicApi::listTopics, "prefix", "after", "limit");
    api.addRoute(PUT, TOPIC_PATH, TopicApi::putTopic, "ticket");
    api.addRoute(
        GET,
        TOPIC_PATH,
        request -> getAdmin(request).getTopic(getTopic(request)).thenApply(TopicJson::formatTopic));
    api.addRoute(DELETE, TOPIC_PATH, TopicApi::deleteTopic, "id", "ticket");
    api.addRoute(PUT, SUBSCRIPTION_PATH, TopicApi::putSubscription, "ticket");
    api.addRoute(DELETE, SUBSCRIPTION_PATH, TopicApi::deleteSubscription, "ticket");
  }

  private static CompletableFuture<?> listTopics(ApiRequest request) {
    return getAdmin(request)
        .listTopics(
            requireNonNullElse(request.findQueryParameter("prefix"), ""),
            request.findQueryParameter("after"),
            request.getIntParameter("limit", DEFAULT_LIMIT))
        .thenApply(
            page ->
                JsonOutput.createObject()
                    .putPOJO("topics", page.items().stream().map(TopicJson::formatSummary).toList())
                    .put("next_after", page.nextCursor()));
  }

  private static CompletableFuture<?> putTopic(ApiRequest request) throws IOException {
    Duration window =
        request
            .parseBody(
                input ->
                    input.readSingleField("idempotency_window_ms", JsonInput::readMilliseconds))
            .orElse(null);
    TopicAdmin admin = getAdmin(request);
    String topic = getTopic(request);
    return request
        .startPut(() -> admin.createTopic(topic, window), () -> admin.putTopic(topic, window))
        .thenApply(TopicJson::formatTopic);
  }

  private static CompletableFuture<?> deleteTopic(ApiRequest request) throws IOException {
    request.requireEmptyBody();
    TopicAdmin admin = getAdmin(request);
    String topic = getTopic(request);
    return request.startGuardedWrite(
        "id",
        request.findQueueId(),
        () -> admin.getTopic(topic).thenApply(TopicInfo::id),
        topicId -> admin.deleteTopic(topic, topicId));
  }

  private static CompletableFuture<?> putSubscription(ApiRequest request) throws IOException {
    Map<String, String> filter =
        request
            .parseBody(input -> input.readSingleField("header_equals", JsonInput::readHeaders))
            .orElse(Map.of());
    TopicAdmin admin = getAdmin(request);
    String topic = getTopic(request);
    String queue = request.getPathParameter("queue");
    return request
        .startPut(
            () -> admin.createSubscription(topic, queue, filter),
            () -> admin.putSubscription(topic, queue, filter))
        .thenApply(
            unused ->
                TopicJson.formatSubscription(topic, new TopicInfo.Subscription(queue, filter)));
  }

  private static CompletableFuture<?> deleteSubscription(ApiRequest request) throws IOException {
    request.requireEmptyBody();
    return request.startGuardedWrite(
        () ->
            getAdmin(request)
                .deleteSubscription(getTopic(request), request.getPathParameter("queue")));
  }

  private static TopicAdmin getAdmin(ApiRequest request) {
    return request.getClient().getAdminClient().getTopicAdmin();
  }

  private static String getTopic(ApiRequest request) {
    return request.getPathParameter("topic");
  }
}
