package dev.tiller.client.internal.admin;

import dev.tiller.client.admin.Page;
import dev.tiller.client.admin.TopicAdmin;
import dev.tiller.client.admin.TopicInfo;
import dev.tiller.client.internal.ClientCall;
import dev.tiller.client.internal.ClientContext;
import dev.tiller.client.internal.Errors;
import dev.tiller.client.internal.StagedMessage;
import dev.tiller.protocol.FeatureLevel;
import dev.tiller.protocol.RouteKeys;
import dev.tiller.protocol.Topics;
import dev.tiller.protocol.routing.RetryingRequest;
import dev.tiller.protocol.wire.ControllerRequest;
import dev.tiller.protocol.wire.DeleteTopic;
import dev.tiller.protocol.wire.DeleteTopicSubscription;
import dev.tiller.protocol.wire.GetTopic;
import dev.tiller.protocol.wire.ListTopics;
import dev.tiller.protocol.wire.PutTopic;
import dev.tiller.protocol.wire.PutTopicSubscription;
import dev.tiller.protocol.wire.Request;
import dev.tiller.protocol.wire.Response;
import dev.tiller.protocol.wire.TopicEntry;
import dev.tiller.protocol.wire.TopicPage;
import dev.tiller.protocol.wire.TopicRequest;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Maps each operation on topics to a request to the controller. */
final class DefaultTopicAdmin implements TopicAdmin {
  private final ClientContext context;

  DefaultTopicAdmin(ClientContext context) {
    this.context = context;
  }

  @Override
  public CompletableFuture<TopicInfo> putTopic(
      String name,
      @Nullable Duration idempotencyWindow,
      Map<String, Map<String, String>> initialSubscriptions) {
    return startCall(
        () -> {
          TopicRequest.Builder request = createPutTopic(name, idempotencyWindow);
          initialSubscriptions.forEach(
              (queue, filter) ->
                  request
                      .getPutTopicBuilder()
                      .addInitialSubscriptions(createSubscriptionBody(queue, filter)));
          return request;
        },
        DefaultTopicAdmin::toTopic);
  }

  @Override
  public CompletableFuture<TopicInfo> createTopic(
      String name, @Nullable Duration idempotencyWindow) {
    return startCall(
        () -> createPutTopic(name, idempotencyWindow).setCreateOnly(true),
        DefaultTopicAdmin::toTopic);
  }

  @Override
  public CompletableFuture<TopicInfo> updateTopic(
      String name, @Nullable Duration idempotencyWindow) {
    return startCall(
        () -> createPutTopic(name, idempotencyWindow).setUpdateOnly(true),
        DefaultTopicAdmin::toTopic);
  }

  @Override
  public CompletableFuture<TopicInfo> getTopic(String name) {
    return startCall(() -> createGetTopic(name), DefaultTopicAdmin::toTopic);
  }

  @Override
  public CompletableFuture<Page<TopicInfo>> listTopics(
      String namePrefix, @Nullable String after, int maxCount) {
    ListTopics.Builder request =
        ListTopics.newBuilder()
            .setNamePrefix(namePrefix)
            .setPageAfter(Objects.requireNonNullElse(after, ""))
            .setPageSize(maxCount);
    return startCall(
        () -> TopicRequest.newBuilder().setListTopics(request),
        page ->
            new Page<>(
                page.getTopicsList().stream().map(DefaultTopicAdmin::toTopicInfo).toList(),
                page.getNextPageAfter().isEmpty() ? null : page.getNextPageAfter()));
  }

  @Override
  public CompletableFuture<Void> deleteTopic(String name) {
    return startOperation(
        operation ->
            callController(
                operation,
                createGetTopic(name),
                page ->
                    callController(
                        operation,
                        createDeleteTopic(name, page.getTopics(0).getTopicId()),
                        unused -> operation.complete(null))));
  }

  @Override
  public CompletableFuture<Void> deleteTopic(String name, int topicId) {
    return startCall(() -> createDeleteTopic(name, topicId), page -> null);
  }

  @Override
  public CompletableFuture<TopicInfo> putSubscription(
      String topic,
      String queue,
      Map<String, String> headerEquals,
      Map<String, Map<String, String>> otherSubscriptions) {
    return startCall(
        () -> {
          TopicRequest.Builder request = createPutSubscription(topic, queue, headerEquals);
          otherSubscriptions.forEach(
              (other, filter) ->
                  request.addOtherSubscriptions(createSubscriptionBody(other, filter)));
          return request;
        },
        DefaultTopicAdmin::toTopic);
  }

  @Override
  public CompletableFuture<TopicInfo> createSubscription(
      String topic, String queue, Map<String, String> headerEquals) {
    return startCall(
        () -> createPutSubscription(topic, queue, headerEquals).setCreateOnly(true),
        DefaultTopicAdmin::toTopic);
  }

  @Override
  public CompletableFuture<TopicInfo> confirmSubscription(
      String topic, String queue, Map<String, String> headerEquals) {
    return startCall(
        () ->
            createPutSubscription(topic, queue, headerEquals)
                .setCreateOnly(true)
                .setUpdateOnly(true),
        DefaultTopicAdmin::toTopic);
  }

  @Override
  public CompletableFuture<Void> deleteSubscription(String topic, String queue) {
    return startCall(
        () ->
            createRequest(topic)
                .setDeleteSubscription(DeleteTopicSubscription.newBuilder().setQueue(queue)),
        page -> null);
  }

  private <T> CompletableFuture<T> startCall(
      Supplier<TopicRequest.Builder> requestFactory, Function<TopicPage, @Nullable T> converter) {
    return ClientCall.catchRefusal(
        () -> {
          TopicRequest.Builder request = requestFactory.get();
          return startOperation(
              operation ->
                  callController(
                      operation, request, page -> operation.complete(converter.apply(page))));
        });
  }

  private <T> CompletableFuture<T> startOperation(Consumer<ClientCall<T>> firstStep) {
    return ClientCall.start(
        context,
        operation ->
            operation.requireFeatureLevel(
                FeatureLevel.V4, Topics.FEATURE, () -> firstStep.accept(operation)));
  }

  private void callController(
      ClientCall<?> operation, TopicRequest.Builder request, Consumer<TopicPage> nextStep) {
    Consumer<Response> onResponse =
        response -> {
          if (request.hasPutTopic() || request.hasDeleteTopic()) {
            context.getQueues().invalidateName(Topics.toCatalogName(request.getName()));
          }
          nextStep.accept(response.getController().getTopicPage());
        };
    RetryingRequest.Callback callback =
        request.hasGetTopic() || request.hasListTopics()
            ? operation.afterRead(onResponse)
            : operation.afterWrite(onResponse);
    operation.callKey(
        RouteKeys.CONTROLLER_KEY,
        Request.newBuilder().setController(ControllerRequest.newBuilder().setTopic(request)),
        callback);
  }

  private static TopicRequest.Builder createRequest(String name) {
    return TopicRequest.newBuilder().setName(name);
  }

  private static TopicRequest.Builder createGetTopic(String name) {
    return createRequest(name).setGetTopic(GetTopic.getDefaultInstance());
  }

  private static TopicRequest.Builder createDeleteTopic(String name, int topicId) {
    return createRequest(name).setDeleteTopic(DeleteTopic.newBuilder().setTopicId(topicId));
  }

  private static TopicRequest.Builder createPutTopic(String name, @Nullable Duration window) {
    PutTopic.Builder request = PutTopic.newBuilder();
    if (window != null) {
      request.setIdempotencyWindowMs(
          Errors.toCheckedMs("idempotency_window_ms", window, Long.MAX_VALUE));
    }
    return createRequest(name).setPutTopic(request);
  }

  private static TopicRequest.Builder createPutSubscription(
      String topic, String queue, Map<String, String> headerEquals) {
    return createRequest(topic).setPutSubscription(createSubscriptionBody(queue, headerEquals));
  }

  private static PutTopicSubscription.Builder createSubscriptionBody(
      String queue, Map<String, String> headerEquals) {
    PutTopicSubscription.Builder request = PutTopicSubscription.newBuilder().setQueue(queue);
    headerEquals.forEach(
        (name, value) ->
            request
                .addHeaderEqualsBuilder()
                .setName(StagedMessage.checkText("a header's name", name))
                .setValue(StagedMessage.checkText("a header's value", value)));
    return request;
  }

  private static TopicInfo toTopic(TopicPage page) {
    return toTopicInfo(page.getTopics(0));
  }

  private static TopicInfo toTopicInfo(TopicEntry topic) {
    return new TopicInfo(
        topic.getTopicId(),
        topic.getName(),
        Duration.ofMillis(topic.getIdempotencyWindowMs()),
        Instant.ofEpochMilli(topic.getCreatedAtMs()),
        topic.getSubscriptionCount(),
        topic.getSubscriptionsList().stream().map(DefaultTopicAdmin::toSubscription).toList());
  }

  private static TopicInfo.Subscription toSubscription(PutTopicSubscription subscription) {
    Map<String, String> filter = new LinkedHashMap<>();
    subscription
        .getHeaderEqualsList()
        .forEach(header -> filter.put(header.getName(), header.getValue()));
    return new TopicInfo.Subscription(subscription.getQueue(), Collections.unmodifiableMap(filter));
  }
}
