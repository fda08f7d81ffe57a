package dev.tiller.audit;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.tiller.client.Delivery;
import dev.tiller.client.Message;
import dev.tiller.client.SendReceipt;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.time.Instant;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Converts between the client API's types and the JSON of docs/http.md. */
final class HttpJson {
  private static final ObjectMapper MAPPER = new ObjectMapper();

  private HttpJson() {}

  static ObjectNode createObject() {
    return MAPPER.createObjectNode();
  }

  static JsonNode parseText(String text) {
    try {
      return MAPPER.readTree(text);
    } catch (JsonProcessingException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  static void putMessages(ObjectNode parent, String fieldName, List<Message> messages) {
    ArrayNode array = parent.putArray(fieldName);
    for (Message message : messages) {
      ObjectNode node =
          array
              .addObject()
              .put("queue", message.queue())
              .put("body_base64", message.body())
              .put("delay_ms", message.delay().toMillis());
      if (message.key() != null) {
        node.put("key", message.key());
      }
      message.headers().forEach(node.putObject("headers")::put);
    }
  }

  /** Returns the value of a text field or of its Base64 variant, or null if neither has one. */
  static byte @Nullable [] decodeBytes(JsonNode parent, String fieldName) {
    if (parent.hasNonNull(fieldName)) {
      return parent.path(fieldName).asText().getBytes(UTF_8);
    }
    String encoded = parent.path(fieldName + "_base64").textValue();
    return encoded == null ? null : Base64.getDecoder().decode(encoded);
  }

  static List<SendReceipt> decodeSendReceipts(String producerId, long epoch, JsonNode reply) {
    return reply
        .required("results")
        .valueStream()
        .map(
            result ->
                new SendReceipt(
                    producerId,
                    epoch,
                    result.required("sequence").asLong(),
                    result.required("duplicate").asBoolean()))
        .toList();
  }

  static List<Delivery> decodeDeliveries(String queue, JsonNode reply) {
    return reply
        .required("deliveries")
        .valueStream()
        .<Delivery>map(node -> new JsonDelivery(queue, node))
        .toList();
  }

  private record JsonDelivery(String queue, JsonNode node) implements Delivery {
    @Override
    public String lease() {
      return node.required("lease").asText();
    }

    @Override
    public Duration leaseDuration() {
      return Duration.ofMillis(node.required("lease_ms").asLong());
    }

    @Override
    public boolean isolated() {
      return node.path("isolated").asBoolean();
    }

    @Override
    public byte @Nullable [] state() {
      return decodeBytes(node, "state");
    }

    @Override
    public @Nullable String key() {
      return node.path("key").textValue();
    }

    @Override
    public byte[] body() {
      return Objects.requireNonNull(decodeBytes(node, "body"), "the delivery has no body");
    }

    @Override
    public Map<String, String> headers() {
      return node.path("headers")
          .propertyStream()
          .collect(Collectors.toMap(Map.Entry::getKey, header -> header.getValue().asText()));
    }

    @Override
    public String messageId() {
      return node.required("message_id").asText();
    }

    @Override
    public long fencingToken() {
      return node.required("fencing_token").asLong();
    }

    @Override
    public int attempt() {
      return node.required("attempt").asInt();
    }

    @Override
    public ByteBuffer bodyBuffer() {
      return ByteBuffer.wrap(body()).asReadOnlyBuffer();
    }

    @Override
    public Instant storedAt() {
      throw new UnsupportedOperationException("an HTTP delivery has no stored_at");
    }
  }
}
