package dev.tiller.client.admin;

import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;

/**
 * A topic's entry in the catalog.
 *
 * @param id never reused, not even by a later topic of the same name
 * @param subscriptions all for an administrator of the topic, and otherwise those of the queues on
 *     which the caller has a right; empty in a list of topics
 */
public record TopicInfo(
    int id,
    String name,
    Duration idempotencyWindow,
    Instant createdAt,
    int subscriptionCount,
    List<Subscription> subscriptions) {
  /** A queue that gets a copy of each message with all of {@code headerEquals}. */
  public record Subscription(String queue, Map<String, String> headerEquals) {}
}
