package dev.tiller.client;

import dev.tiller.client.internal.Errors;
import dev.tiller.client.internal.StagedMessage;
import dev.tiller.protocol.Validation;
import java.time.Duration;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A message to send. The {@code with...} methods return changed copies.
 *
 * <pre>{@code
 * Message.of("billing", "customer-7", body).withHeader("trace", id).withDelay(Duration.ofMinutes(5))
 * }</pre>
 *
 * <p>The body array is copied when the message is sent, so it may be reused after that call.
 */
public final class Message {
  private final String queue;
  private final boolean topic;
  private final @Nullable String key;
  private final byte[] body;
  private final Map<String, String> headers;
  private final Duration delay;
  private final Duration ttl;

  private Message(
      String queue,
      boolean topic,
      @Nullable String key,
      byte[] body,
      Map<String, String> headers,
      Duration delay,
      Duration ttl) {
    this.queue = Objects.requireNonNull(queue, "queue");
    this.topic = topic;
    this.key = key;
    this.body = Objects.requireNonNull(body, "body");
    this.headers = headers;
    this.delay = Objects.requireNonNull(delay, "delay");
    this.ttl = Objects.requireNonNull(ttl, "ttl");
  }

  /**
   * Creates a message.
   *
   * @param key the ordering key, which must not be empty; null for a message without order and
   *     state
   */
  public static Message of(String queue, @Nullable String key, byte[] body) {
    return new Message(queue, false, key, body, Map.of(), Duration.ZERO, Duration.ZERO);
  }

  /**
   * Creates a message of which each matching {@linkplain dev.tiller.client.admin.TopicAdmin
   * subscription} of {@code topic} gets one copy.
   */
  public static Message toTopic(String topic, @Nullable String key, byte[] body) {
    return new Message(topic, true, key, body, Map.of(), Duration.ZERO, Duration.ZERO);
  }

  /** Returns a copy with a header added or replaced. */
  public Message withHeader(String name, String value) {
    return withHeaders(Map.of(name, value));
  }

  /** Returns a copy with headers added or replaced. */
  public Message withHeaders(Map<String, String> addedHeaders) {
    Map<String, String> merged = new LinkedHashMap<>(headers);
    merged.putAll(addedHeaders);
    return new Message(queue, topic, key, body, Collections.unmodifiableMap(merged), delay, ttl);
  }

  /** Returns a copy that joins its key's order no earlier than {@code delay} after it is stored. */
  public Message withDelay(Duration delay) {
    return new Message(queue, topic, key, body, headers, delay, ttl);
  }

  /**
   * Returns a copy that expires {@code ttl} after it has joined its key's order, or with its
   * queue's TTL if that is shorter. Zero sets no limit.
   */
  public Message withTtl(Duration ttl) {
    return new Message(queue, topic, key, body, headers, delay, ttl);
  }

  /**
   * Checks the message as sending it would, without contacting a broker.
   *
   * @throws TillerException if the queue name or key is invalid, or a size, the delay or the TTL is
   *     out of range
   */
  public void checkLimits() {
    Errors.throwIfRefused(Validation.checkName(topic ? "topic" : "queue", queue));
    StagedMessage.copyOf(this);
  }

  /** Returns the name of the destination queue or topic. */
  public String queue() {
    return queue;
  }

  /** Returns whether {@link #queue} names a topic. */
  public boolean isTopic() {
    return topic;
  }

  /** Returns the ordering key, or null. */
  public @Nullable String key() {
    return key;
  }

  /** Returns the array that was passed to {@link #of}. */
  public byte[] body() {
    return body;
  }

  /** Returns the headers in the order in which they were added. */
  public Map<String, String> headers() {
    return headers;
  }

  /** Returns the delay, which is zero by default. */
  public Duration delay() {
    return delay;
  }

  /** Returns the TTL, which is zero by default. */
  public Duration ttl() {
    return ttl;
  }
}
