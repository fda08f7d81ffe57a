package dev.tiller.gateway.json;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.json.JsonWriteFeature;
import com.fasterxml.jackson.databind.JsonSerializer;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.SerializerProvider;
import com.fasterxml.jackson.databind.cfg.MapperConfig;
import com.fasterxml.jackson.databind.introspect.AnnotatedMethod;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.module.SimpleModule;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.ser.std.ToStringSerializer;
import dev.tiller.client.Delivery;
import dev.tiller.client.admin.QueueInfo;
import dev.tiller.client.admin.QuotaInfo;
import dev.tiller.client.admin.StoredMessage;
import dev.tiller.client.admin.StoredState;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * The JSON form of results: snake case, durations as {@code ..._ms}, and instants in ISO 8601. It
 * is pure ASCII, so it does not depend on the locale and cannot control a terminal.
 */
public final class JsonOutput {
  private static final JsonMapper MAPPER =
      JsonMapper.builder()
          .enable(JsonWriteFeature.ESCAPE_NON_ASCII)
          .propertyNamingStrategy(new UnitSuffixNaming())
          .addModule(
              new SimpleModule()
                  .addSerializer(Instant.class, ToStringSerializer.instance)
                  .addSerializer(Duration.class, new DurationSerializer()))
          .build();

  private JsonOutput() {}

  /** Returns an empty object. */
  public static ObjectNode createObject() {
    return MAPPER.createObjectNode();
  }

  /** Converts a record to an object to which fields can be added. */
  public static ObjectNode toObject(Record value) {
    return MAPPER.valueToTree(value);
  }

  /** Adds bytes as the HTTP API does: as text in {@code name}, or else in {@code name_base64}. */
  public static ObjectNode putBytes(ObjectNode object, String name, byte @Nullable [] bytes) {
    if (bytes == null) {
      return object.putNull(name);
    }
    String text = Utf8.decodeStrictly(bytes);
    return text != null ? object.put(name, text) : object.put(name + "_base64", bytes);
  }

  /** Converts a queue's settings. */
  public static ObjectNode toJson(QueueInfo queue) {
    return createObject()
        .put("name", queue.name())
        .put("id", queue.id())
        .put("lease_ms", queue.leaseDuration().toMillis())
        .put("max_attempts", queue.maxAttempts())
        .put("retry_backoff_ms", queue.retryBackoff().toMillis())
        .put("max_retry_backoff_ms", queue.maxRetryBackoff().toMillis())
        .put("max_hold_ms", queue.maxHoldTime().toMillis())
        .put("max_depth", queue.maxDepth())
        .put("dead_letter_queue", queue.deadLetterQueue())
        .put("expected_sends_per_s", queue.expectedRate())
        .put("state_ttl_ms", queue.stateTtl().toMillis())
        .put("message_ttl_ms", queue.messageTtl().toMillis())
        .put("max_deliveries_per_s", queue.maxDeliveryRate())
        .put("deletion_protection", queue.deletionProtection())
        .put("idempotency_window_ms", queue.idempotencyWindow().toMillis())
        .put("shard_count", queue.shardCount())
        .put("created_at", queue.createdAt().toString());
  }

  /** Converts a quota with its usage. */
  public static ObjectNode toJson(QuotaInfo quota) {
    return createObject()
        .put("prefix", quota.prefix())
        .put("max_bytes", quota.maxBytes())
        .put("max_queues", quota.maxQueues())
        .put("max_sends_per_s", quota.maxSendRate())
        .put("used_bytes", quota.usedBytes())
        .put("queue_count", quota.queueCount())
        .put("sends_per_s", Math.round(quota.sendRate()));
  }

  /** Converts a leased message. */
  public static ObjectNode toJson(Delivery delivery) {
    ObjectNode object =
        createObject()
            .put("lease", delivery.lease())
            .put("fencing_token", delivery.fencingToken())
            .put("message_id", delivery.messageId())
            .put("attempt", delivery.attempt())
            .put("lease_ms", delivery.leaseDuration().toMillis())
            .put("stored_at", delivery.storedAt().toString())
            .put("key", delivery.key())
            .putPOJO("headers", delivery.headers());
    if (delivery.timerName() != null) {
      object.put("timer_name", delivery.timerName());
    }
    if (delivery.isolated()) {
      object.put("isolated", true);
    }
    return putBytes(putBytes(object, "state", delivery.state()), "body", delivery.body());
  }

  /** Converts a key with its state. */
  public static ObjectNode toJson(StoredState entry) {
    return putBytes(createObject().put("key", entry.key()), "state", entry.state());
  }

  /** Converts a waiting message. */
  public static ObjectNode toJson(StoredMessage message) {
    ObjectNode object =
        createObject()
            .put("message_id", message.messageId())
            .put("stored_at", message.storedAt().toString())
            .put("key", message.key())
            .putPOJO("headers", message.headers());
    return putBytes(object, "body", message.body());
  }

  /** Encodes a value as one line of bytes. */
  public static byte[] encodeValue(Object value) {
    try {
      return MAPPER.writeValueAsBytes(value);
    } catch (JsonProcessingException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  /** Writes what {@link #encodeValue} returns. */
  public static void writeValue(OutputStream output, Object value) {
    try {
      MAPPER.writeValue(output, value);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  /** Encodes a value as one line of text. */
  public static String formatLine(Object value) {
    return new String(encodeValue(value), StandardCharsets.US_ASCII);
  }

  private static final class UnitSuffixNaming extends PropertyNamingStrategies.SnakeCaseStrategy {
    private static final long serialVersionUID = 1;

    @Override
    public String nameForGetterMethod(MapperConfig<?> config, AnnotatedMethod method, String name) {
      return translate(name) + (method.getRawReturnType() == Duration.class ? "_ms" : "");
    }
  }

  private static final class DurationSerializer extends JsonSerializer<Duration> {
    @Override
    public void serialize(Duration value, JsonGenerator generator, SerializerProvider provider)
        throws IOException {
      generator.writeNumber(value.toMillis());
    }
  }
}
