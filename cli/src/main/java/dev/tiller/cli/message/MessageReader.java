package dev.tiller.cli.message;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.StreamReadFeature;
import dev.tiller.client.Message;
import dev.tiller.protocol.Limits;
import java.io.ByteArrayOutputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Reads messages from JSON Lines, in memory that does not depend on the size of the input. */
final class MessageReader implements Closeable {
  private static final JsonFactory FACTORY =
      JsonFactory.builder()
          .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
          .streamReadConstraints(
              StreamReadConstraints.builder().maxStringLength(2 * Limits.MAX_BODY_BYTES).build())
          .build();

  private final JsonParser parser;
  private final String sourceName;
  private final @Nullable String defaultQueue;
  private int lineNumber = 1;

  /** Creates a reader that uses {@code defaultQueue} for lines without a {@code queue} field. */
  MessageReader(InputStream input, String sourceName, @Nullable String defaultQueue)
      throws IOException {
    parser = FACTORY.createParser(input);
    this.sourceName = sourceName;
    this.defaultQueue = defaultQueue;
  }

  /** Returns the line on which the last message started. */
  int getLineNumber() {
    return lineNumber;
  }

  /**
   * Returns the next message, or null at the end.
   *
   * @throws IllegalArgumentException with the line number and the cause, if the input is invalid
   */
  @Nullable Message readMessage() throws IOException {
    try {
      JsonToken token = parser.nextToken();
      if (token == null) {
        return null;
      }
      lineNumber = parser.currentTokenLocation().getLineNr();
      if (token != JsonToken.START_OBJECT) {
        throw createError(
            "expected one JSON object per line, such as {\"key\":\"a\",\"body\":\"b\"}");
      }
      return readFields();
    } catch (JsonProcessingException exception) {
      if (parser.getParsingContext().inRoot()) {
        lineNumber = parser.currentLocation().getLineNr();
      }
      throw createError("invalid JSON: " + exception.getOriginalMessage());
    }
  }

  /** Creates a failure that names the line of the last message. */
  IllegalArgumentException createError(String cause) {
    return new IllegalArgumentException(sourceName + " line " + lineNumber + ": " + cause);
  }

  @Override
  public void close() throws IOException {
    parser.close();
  }

  private Message readFields() throws IOException {
    String queue = defaultQueue;
    String key = null;
    List<byte[]> bodies = new ArrayList<>(1);
    Map<String, String> headers = Map.of();
    long delayMs = 0;
    for (String field = parser.nextFieldName(); field != null; field = parser.nextFieldName()) {
      if (parser.nextToken() == JsonToken.VALUE_NULL) {
        continue;
      }
      switch (field) {
        case "queue" -> queue = readText(field);
        case "key" -> key = readText(field);
        case "body" -> bodies.add(readBody());
        case "body_base64" -> bodies.add(parser.getBinaryValue());
        case "headers" -> headers = readHeaders();
        case "delay_ms" -> delayMs = readInteger(field);
        default ->
            throw createError(
                "unknown field \"%s\"; the fields are queue, key, body, body_base64, headers, delay_ms"
                    .formatted(field));
      }
    }
    if (queue == null) {
      throw createError("no \"queue\" field and no QUEUE argument");
    }
    if (bodies.size() != 1) {
      throw createError("expected exactly one of \"body\" and \"body_base64\"");
    }
    return Message.of(queue, key, bodies.get(0))
        .withHeaders(headers)
        .withDelay(Duration.ofMillis(delayMs));
  }

  private String readText(String field) throws IOException {
    if (!parser.hasToken(JsonToken.VALUE_STRING) && !parser.hasToken(JsonToken.VALUE_NUMBER_INT)) {
      throw createError("\"" + field + "\" must be a string");
    }
    return parser.getText();
  }

  private long readInteger(String field) throws IOException {
    if (!parser.hasToken(JsonToken.VALUE_NUMBER_INT)) {
      throw createError("\"" + field + "\" must be an integer");
    }
    return parser.getLongValue();
  }

  private Map<String, String> readHeaders() throws IOException {
    if (!parser.hasToken(JsonToken.START_OBJECT)) {
      throw createError("\"headers\" must be an object");
    }
    Map<String, String> headers = new LinkedHashMap<>();
    for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
      if (headers.size() == Limits.MAX_HEADER_COUNT) {
        throw createError("\"headers\" has more than " + Limits.MAX_HEADER_COUNT + " entries");
      }
      parser.nextToken();
      headers.put(name, readText("headers." + name));
    }
    return headers;
  }

  /** Returns a string's text, or any other value as compact JSON with its numbers as written. */
  private byte[] readBody() throws IOException {
    if (parser.hasToken(JsonToken.VALUE_STRING)) {
      return parser.getText().getBytes(UTF_8);
    }
    ByteArrayOutputStream body = new ByteArrayOutputStream();
    try (JsonGenerator generator = FACTORY.createGenerator(body)) {
      do {
        if (parser.currentToken().isNumeric()) {
          generator.writeNumber(parser.getText());
        } else {
          generator.copyCurrentEvent(parser);
        }
        if (body.size() > Limits.MAX_BODY_BYTES) {
          throw createError(
              "\"body\" is larger than the limit of " + Limits.MAX_BODY_BYTES + " bytes");
        }
      } while (!generator.getOutputContext().inRoot() && parser.nextToken() != null);
    }
    return body.toByteArray();
  }
}
