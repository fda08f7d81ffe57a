package dev.tiller.gateway.json;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.tiller.client.admin.TopicInfo;

/** The JSON form of topics, which the HTTP API and the command line share. */
public final class TopicJson {
  private TopicJson() {}

  /** Formats an element of a list of topics. */
  public static ObjectNode formatSummary(TopicInfo topic) {
    return JsonOutput.createObject()
        .put("name", topic.name())
        .put("id", topic.id())
        .put("idempotency_window_ms", topic.idempotencyWindow().toMillis())
        .put("created_at", topic.createdAt().toString())
        .put("subscription_count", topic.subscriptionCount());
  }

  /** Formats a topic with its subscriptions. */
  public static ObjectNode formatTopic(TopicInfo topic) {
    return formatSummary(topic)
        .putPOJO(
            "subscriptions",
            topic.subscriptions().stream()
                .map(subscription -> formatSubscription(topic.name(), subscription))
                .toList());
  }

  public static ObjectNode formatSubscription(String topic, TopicInfo.Subscription subscription) {
    return JsonOutput.createObject()
        .put("topic", topic)
        .put("queue", subscription.queue())
        .putPOJO("header_equals", subscription.headerEquals());
  }
}
