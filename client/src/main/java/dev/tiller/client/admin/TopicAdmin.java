package dev.tiller.client.admin;

import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The operations on topics. A topic copies each {@linkplain dev.tiller.client.Message#toTopic
 * message for it} to the queues that subscribe to it. Topics and queues have separate names, and
 * the same prefixes grant rights on both. A missing topic is {@code QUEUE_NOT_FOUND}.
 *
 * <pre>{@code
 * topics.putTopic("container-events").join();
 * topics.putSubscription("container-events", "customs", Map.of("type", "arrived")).join();
 * }</pre>
 */
public interface TopicAdmin {
  /** Creates a topic unless it exists. It needs {@code admin} on the topic. */
  default CompletableFuture<TopicInfo> putTopic(String name) {
    return putTopic(name, null);
  }

  /**
   * Creates or changes a topic.
   *
   * @param idempotencyWindow as for a queue; null selects the default or leaves the value
   */
  default CompletableFuture<TopicInfo> putTopic(String name, @Nullable Duration idempotencyWindow) {
    return putTopic(name, idempotencyWindow, Map.of());
  }

  /**
   * Does the same, and gives a new topic its subscriptions before it accepts a message. An existing
   * topic keeps its own, and a controller of release 0.4 adds none.
   *
   * @param initialSubscriptions the {@code headerEquals} of {@link #putSubscription} by queue
   */
  CompletableFuture<TopicInfo> putTopic(
      String name,
      @Nullable Duration idempotencyWindow,
      Map<String, Map<String, String>> initialSubscriptions);

  /** Like {@link #putTopic}, but fails with {@code CONFLICT} instead of changing a topic. */
  CompletableFuture<TopicInfo> createTopic(String name, @Nullable Duration idempotencyWindow);

  /** Like {@link #putTopic}, but creates no topic, unless the controller is older than 0.5.1. */
  CompletableFuture<TopicInfo> updateTopic(String name, @Nullable Duration idempotencyWindow);

  /** Returns a topic with its subscriptions. */
  CompletableFuture<TopicInfo> getTopic(String name);

  /**
   * Lists the topics on which the caller has a right, by name and without their subscriptions.
   *
   * @param after the previous page's cursor, or null
   * @param maxCount from 1 to 1,000
   */
  CompletableFuture<Page<TopicInfo>> listTopics(
      String namePrefix, @Nullable String after, int maxCount);

  /** Deletes a topic with its subscriptions. The copies that it has made stay in their queues. */
  CompletableFuture<Void> deleteTopic(String name);

  /** Deletes the topic with this {@link TopicInfo#id}, and no later one of the same name. */
  CompletableFuture<Void> deleteTopic(String name, int topicId);

  /** Subscribes {@code queue} to all messages of {@code topic}. */
  default CompletableFuture<TopicInfo> putSubscription(String topic, String queue) {
    return putSubscription(topic, queue, Map.of());
  }

  /**
   * Subscribes a queue, or replaces its filter. The queue gets a copy of every matching message
   * that is sent after the future has completed. It needs {@code consume} on the topic and {@code
   * admin} on the queue. The subscription ends when the queue is deleted.
   *
   * @param headerEquals the headers that a message must all have, with these values
   */
  default CompletableFuture<TopicInfo> putSubscription(
      String topic, String queue, Map<String, String> headerEquals) {
    return putSubscription(topic, queue, headerEquals, Map.of());
  }

  /**
   * Does the same for further queues in one write, so that each message meets either all old
   * filters or all new ones. A controller before release 0.5.1 changes only that of {@code queue}.
   *
   * @param otherSubscriptions the {@code headerEquals} of the further queues
   */
  CompletableFuture<TopicInfo> putSubscription(
      String topic,
      String queue,
      Map<String, String> headerEquals,
      Map<String, Map<String, String>> otherSubscriptions);

  /** Like {@link #putSubscription}, but fails with {@code CONFLICT} instead of changing one. */
  CompletableFuture<TopicInfo> createSubscription(
      String topic, String queue, Map<String, String> headerEquals);

  /**
   * Waits until a subscription is in effect, and fails with {@code CONFLICT} if it is missing or
   * has another filter. A controller before release 0.5.1 creates a missing one.
   */
  CompletableFuture<TopicInfo> confirmSubscription(
      String topic, String queue, Map<String, String> headerEquals);

  /** Ends a subscription, if it exists. It needs {@code admin} on the topic or on the queue. */
  CompletableFuture<Void> deleteSubscription(String topic, String queue);
}
