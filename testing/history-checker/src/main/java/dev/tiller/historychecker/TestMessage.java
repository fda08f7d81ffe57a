package dev.tiller.historychecker;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tiller.client.Message;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A message with a unique {@code uid}, from which its body is derived.
 *
 * @param sibling "queue/key" of another output of the same commit, or the empty string
 */
record TestMessage(String uid, String queue, @Nullable String key, int delayMs, String sibling) {
  static final String SIBLING_HEADER = "sibling";

  TestMessage(String uid, String queue, @Nullable String key) {
    this(uid, queue, key, 0, "");
  }

  String getBody() {
    // Only a small timer is stored in one row.
    boolean small = Math.floorMod(uid.hashCode(), uid.startsWith("t") ? 2 : 8) == 0;
    int paddingLength = small ? 40 : 1024 + Math.floorMod(uid.hashCode() * 7919, 3072);
    return uid + "|" + uid.repeat(paddingLength / uid.length());
  }

  Map<String, String> getHeaders() {
    Map<String, String> headers = new HashMap<>();
    if (!sibling.isEmpty()) {
      headers.put(SIBLING_HEADER, sibling);
    }
    if (isForTopic()) {
      headers.put("color", getColor());
    }
    return headers;
  }

  boolean isForTopic() {
    return queue.equals(Queues.TOPIC);
  }

  private String getColor() {
    return uid.hashCode() % 3 == 0 ? "red" : "blue";
  }

  Message toMessage() {
    byte[] body = getBody().getBytes(UTF_8);
    return (isForTopic() ? Message.toTopic(queue, key, body) : Message.of(queue, key, body))
        .withHeaders(getHeaders())
        .withDelay(Duration.ofMillis(delayMs));
  }

  Map<String, @Nullable Object> toFields() {
    Map<String, @Nullable Object> fields = new LinkedHashMap<>();
    fields.put("uid", uid);
    fields.put("queue", queue);
    fields.put("key", key);
    if (isForTopic()) {
      fields.put("color", getColor());
    }
    fields.put("delay_ms", delayMs);
    fields.put("checksum", computeChecksum(getBody(), getHeaders()));
    return fields;
  }

  /** Omits the headers that a broker adds to a dead letter. */
  static int computeChecksum(String body, Map<String, String> headers) {
    return 31 * body.hashCode()
        + headers.entrySet().stream()
            .filter(header -> !header.getKey().startsWith("tiller-"))
            .mapToInt(Object::hashCode)
            .sum();
  }
}
