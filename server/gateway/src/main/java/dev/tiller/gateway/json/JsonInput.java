package dev.tiller.gateway.json;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParseException;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonStreamContext;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.core.exc.InputCoercionException;
import com.fasterxml.jackson.core.exc.StreamConstraintsException;
import dev.tiller.client.ErrorCode;
import dev.tiller.client.Message;
import dev.tiller.client.TillerException;
import dev.tiller.client.TimerChange;
import dev.tiller.protocol.Limits;
import dev.tiller.settings.Quantities;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Reads typed values from a streaming parser. Each {@code read} method takes the value at which the
 * parser stands, and its errors name that value's field.
 */
public final class JsonInput {
  /** Reads the fields of one JSON object. */
  public interface ObjectParser<T> {
    /** Consumes every field. */
    T parseFields(JsonInput input) throws IOException;
  }

  /** Reads the fields of a message's object that are not part of the message. */
  public interface ExtraFields {
    /** Reads the value of {@code field}, or throws an error that also lists {@code otherFields}. */
    void readField(JsonInput input, String field, String otherFields) throws IOException;
  }

  /** Creates parsers that refuse repeated fields and unreasonably long strings. */
  public static final JsonFactory FACTORY =
      new BoundedJsonFactory(
          JsonFactory.builder()
              .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
              .disable(JsonFactory.Feature.INTERN_FIELD_NAMES)
              .streamReadConstraints(
                  StreamReadConstraints.builder()
                      .maxStringLength(2 * Limits.MAX_BODY_BYTES)
                      .build())
              .build());

  /** Above the messages and headers of the largest send. */
  private static final int MAX_OBJECT_COUNT = 80_000;

  private static final Pattern INVALID_NAME_MESSAGE =
      Pattern.compile(
          "Duplicate field|(Broken surrogate pair|Unexpected low surrogate) in field name");

  /** Replaced after a failure within an element of a {@link BatchInputStream}. */
  private JsonParser parser;

  private final BiFunction<ErrorCode, String, RuntimeException> errorFactory;
  private int objectCount;

  public JsonInput(
      JsonParser parser, BiFunction<ErrorCode, String, RuntimeException> errorFactory) {
    this.parser = parser;
    this.errorFactory = errorFactory;
  }

  /** Creates the parser of one request. A shared factory would keep the field names of all. */
  public static JsonParser createParser(InputStream body) throws IOException {
    return FACTORY.copy().createParser(body);
  }

  /** Advances to the next token and returns it, or null at the end of the input. */
  public @Nullable JsonToken readToken() throws IOException {
    return parser.nextToken();
  }

  /** Returns the token at which the parser stands. */
  public JsonToken getToken() {
    return parser.currentToken();
  }

  /** Closes the current parser. */
  public void closeParser() throws IOException {
    parser.close();
  }

  /** Advances to the next field's value and returns its name, or null at the end of the object. */
  public @Nullable String readFieldName() throws IOException {
    String name = parser.nextFieldName();
    if (name != null) {
      parser.nextToken();
    }
    return name;
  }

  /** Like {@link #readFieldName}, but skips fields whose value is null. */
  public @Nullable String readNonNullFieldName() throws IOException {
    String name = readFieldName();
    while (name != null && isNull()) {
      name = readFieldName();
    }
    return name;
  }

  public boolean isNull() {
    return parser.hasToken(JsonToken.VALUE_NULL);
  }

  /** Reads a string, or an integer as its digits. */
  public String readText() throws IOException {
    if (!parser.hasToken(JsonToken.VALUE_NUMBER_INT)) {
      requireToken(JsonToken.VALUE_STRING, "a string");
    }
    String text = parser.getText();
    if (!Utf8.isEncodable(text)) {
      throw createError(
          "\"" + parser.currentName() + "\" has an unpaired surrogate, which is not Unicode text");
    }
    return text;
  }

  public long readLong() throws IOException {
    requireToken(JsonToken.VALUE_NUMBER_INT, "an integer");
    return parser.getLongValue();
  }

  public int readInt() throws IOException {
    requireToken(JsonToken.VALUE_NUMBER_INT, "an integer");
    return parser.getIntValue();
  }

  public boolean readBoolean() throws IOException {
    if (parser.currentToken() == JsonToken.VALUE_TRUE) {
      return true;
    }
    requireToken(JsonToken.VALUE_FALSE, "true or false");
    return false;
  }

  /** Reads a number of milliseconds, or a string with units such as {@code 1h30m}. */
  public Duration readMilliseconds() throws IOException {
    if (parser.hasToken(JsonToken.VALUE_STRING) && Quantities.hasUnit(parser.getText())) {
      try {
        return Duration.ofMillis(Quantities.parseDurationMs(parser.getText()));
      } catch (IllegalArgumentException exception) {
        throw createError("\"" + parser.currentName() + "\": " + exception.getMessage());
      }
    }
    return Duration.ofMillis(readLong());
  }

  public byte[] readBase64() throws IOException {
    requireToken(JsonToken.VALUE_STRING, "a Base64 string");
    // Otherwise a refusal would leave the parser within the string.
    parser.finishToken();
    try {
      return parser.getBinaryValue();
    } catch (JsonParseException exception) {
      throw createError("\"" + parser.currentName() + "\": " + exception.getOriginalMessage());
    }
  }

  /** Returns a string's text, or any other value as compact JSON with its numbers as written. */
  public byte[] readContent() throws IOException {
    if (parser.hasToken(JsonToken.VALUE_STRING)) {
      return readText().getBytes(UTF_8);
    }
    String field = parser.currentName();
    ByteArrayOutputStream content = new ByteArrayOutputStream();
    try (JsonGenerator generator = FACTORY.createGenerator(content)) {
      do {
        if (parser.currentToken().isNumeric()) {
          generator.writeNumber(parser.getText());
        } else {
          generator.copyCurrentEvent(parser);
        }
        if (content.size() > Limits.MAX_BODY_BYTES) {
          throw errorFactory.apply(
              ErrorCode.TOO_LARGE,
              "\"" + field + "\" is larger than the limit of " + Limits.MAX_BODY_BYTES + " bytes");
        }
      } while (!generator.getOutputContext().inRoot() && parser.nextToken() != null);
    }
    return content.toByteArray();
  }

  /** Reads an array of at most {@code maxCount} messages. */
  public List<Message> readMessages(int maxCount) throws IOException {
    return readObjects(maxCount, input -> countObjects(input.readMessage(null)));
  }

  /** Returns the number of messages and headers that {@link #readMessages} has read. */
  public int getObjectCount() {
    return objectCount;
  }

  /** Skips a value that must not be an object or an array. */
  public void skipScalar() throws IOException {
    if (!parser.currentToken().isScalarValue()) {
      throw createError("\"" + parser.currentName() + "\" must be a string, number or boolean");
    }
  }

  /** Reads one object. */
  public <T> T readObject(ObjectParser<T> fieldParser) throws IOException {
    requireToken(JsonToken.START_OBJECT, "an object");
    return fieldParser.parseFields(this);
  }

  /** Reads an array of at most {@code maxCount} objects. */
  public <T> List<T> readObjects(int maxCount, ObjectParser<T> elementParser) throws IOException {
    requireToken(JsonToken.START_ARRAY, "an array");
    String field = parser.currentName();
    List<T> elements = new ArrayList<>();
    while (parser.nextToken() == JsonToken.START_OBJECT) {
      if (elements.size() == maxCount) {
        throw errorFactory.apply(
            ErrorCode.TOO_LARGE, "\"" + field + "\" has more than " + maxCount + " elements");
      }
      elements.add(elementParser.parseFields(this));
    }
    if (!parser.hasToken(JsonToken.END_ARRAY)) {
      throw createError("each element of \"" + field + "\" must be an object");
    }
    return elements;
  }

  /**
   * Reads the rest of an array's object with {@code elementParser}. If that refuses it, skips to
   * the object's end and returns the result of {@code onRefusal}. Malformed JSON and the limits of
   * the whole input still throw.
   */
  public <T> T readOrSkipObject(ObjectParser<T> elementParser, Function<Exception, T> onRefusal)
      throws IOException {
    JsonStreamContext array = parser.getParsingContext().getParent();
    int previousObjectCount = objectCount;
    try {
      return elementParser.parseFields(this);
    } catch (TillerException
        | InputCoercionException
        | BoundedJsonFactory.StringLengthException refusal) {
      if (objectCount > MAX_OBJECT_COUNT || !(trySkipToContext(array) || tryReplaceParser(array))) {
        throw refusal;
      }
      objectCount = previousObjectCount;
      return onRefusal.apply(refusal);
    } catch (JsonProcessingException failure) {
      if (isSyntaxError(failure) || !tryReplaceParser(array)) {
        throw failure;
      }
      objectCount = previousObjectCount;
      return onRefusal.apply(failure);
    }
  }

  /** Jackson has no exception type for a repeated field or an unpaired surrogate in a name. */
  private static boolean isSyntaxError(JsonProcessingException failure) {
    return !(failure instanceof StreamConstraintsException)
        && !INVALID_NAME_MESSAGE.matcher(failure.getOriginalMessage()).lookingAt();
  }

  /** Continues after the current element of {@code array}, which a failed parser cannot do. */
  private boolean tryReplaceParser(JsonStreamContext array) throws IOException {
    if (!(parser.getInputSource() instanceof BatchInputStream batch)) {
      return false;
    }
    parser.close();
    parser = batch.createParserAfterElement(array.getParent().getCurrentName());
    return true;
  }

  /**
   * Returns false at a limit of the parser, or after too many field names, which the parser keeps
   * to detect repeated ones.
   */
  private boolean trySkipToContext(JsonStreamContext context) throws IOException {
    int nameCount = 0;
    try {
      while (!parser.getParsingContext().equals(context)) {
        if (parser.nextToken() == JsonToken.FIELD_NAME && ++nameCount > MAX_OBJECT_COUNT) {
          return false;
        }
      }
    } catch (JsonProcessingException failure) {
      if (isSyntaxError(failure)) {
        throw failure;
      }
      return false;
    }
    return true;
  }

  /** Reads the rest of a message's object, which without a queue goes to {@code defaultQueue}. */
  public Message readMessage(@Nullable String defaultQueue) throws IOException {
    return readMessage(defaultQueue, false);
  }

  /** Does the same with a default that may be a topic. */
  public Message readMessage(@Nullable String defaultName, boolean defaultIsTopic)
      throws IOException {
    return readMessage(
        defaultName,
        defaultIsTopic,
        (input, field, otherFields) -> {
          throw input.createUnknownFieldError(otherFields);
        });
  }

  /** Does the same for an object that may have other fields. */
  public Message readMessage(
      @Nullable String defaultName, boolean defaultIsTopic, ExtraFields extraFields)
      throws IOException {
    String queue = null;
    String topic = null;
    String key = null;
    List<byte[]> bodies = new ArrayList<>(1);
    Map<String, String> headers = Map.of();
    Duration delay = Duration.ZERO;
    Duration ttl = Duration.ZERO;
    for (String field = readNonNullFieldName(); field != null; field = readNonNullFieldName()) {
      switch (field) {
        case "queue" -> queue = readText();
        case "topic" -> topic = readText();
        case "key" -> key = readText();
        case "body" -> bodies.add(readContent());
        case "body_base64" -> bodies.add(readBase64());
        case "headers" -> headers = readHeaders();
        case "delay_ms" -> delay = readMilliseconds();
        case "ttl_ms" -> ttl = readMilliseconds();
        default ->
            extraFields.readField(
                this, field, "queue, topic, key, body, body_base64, headers, delay_ms, ttl_ms");
      }
    }
    String name = queue != null ? queue : topic != null ? topic : defaultName;
    if (name == null || (queue != null && topic != null)) {
      throw createError("a message must have exactly one of the fields \"queue\" and \"topic\"");
    }
    if (bodies.size() != 1) {
      throw createError("expected exactly one of \"body\" and \"body_base64\"");
    }
    Message message =
        topic != null || (queue == null && defaultIsTopic)
            ? Message.toTopic(name, key, bodies.get(0))
            : Message.of(name, key, bodies.get(0));
    return message.withHeaders(headers).withDelay(delay).withTtl(ttl);
  }

  /** Reads an array of at most {@code maxCount} timers to set. */
  public List<TimerChange> readTimers(int maxCount) throws IOException {
    return readObjects(maxCount, JsonInput::readTimer);
  }

  /** Reads an array of at most {@code maxCount} names of timers to cancel. */
  public List<TimerChange> readCancellations(int maxCount) throws IOException {
    requireToken(JsonToken.START_ARRAY, "an array");
    String field = parser.currentName();
    List<TimerChange> cancellations = new ArrayList<>();
    while (parser.nextToken() == JsonToken.VALUE_STRING) {
      if (cancellations.size() == maxCount) {
        throw errorFactory.apply(
            ErrorCode.TOO_LARGE, "\"" + field + "\" has more than " + maxCount + " elements");
      }
      addObjects(1);
      cancellations.add(TimerChange.cancel(parser.getText()));
    }
    if (!parser.hasToken(JsonToken.END_ARRAY)) {
      throw createError("each element of \"" + field + "\" must be a string");
    }
    return cancellations;
  }

  /** Creates the error for a current field that is not among {@code knownFields}. */
  public RuntimeException createUnknownFieldError(String knownFields) throws IOException {
    return createError(
        "unknown field \"%s\"; the fields are %s".formatted(parser.currentName(), knownFields));
  }

  /** Creates the error for invalid input. */
  public RuntimeException createError(String cause) {
    return errorFactory.apply(ErrorCode.INVALID_REQUEST, cause);
  }

  private TimerChange readTimer() throws IOException {
    String name = null;
    Duration delay = null;
    List<byte[]> bodies = new ArrayList<>(1);
    for (String field = readNonNullFieldName(); field != null; field = readNonNullFieldName()) {
      switch (field) {
        case "name" -> name = readText();
        case "delay_ms" -> delay = readMilliseconds();
        case "body" -> bodies.add(readContent());
        case "body_base64" -> bodies.add(readBase64());
        default -> throw createUnknownFieldError("name, delay_ms, body, body_base64");
      }
    }
    if (name == null || delay == null) {
      throw createError("a timer needs \"name\" and \"delay_ms\"");
    }
    if (bodies.size() > 1) {
      throw createError("expected at most one of \"body\" and \"body_base64\"");
    }
    addObjects(1);
    return TimerChange.set(name, delay, bodies.isEmpty() ? new byte[0] : bodies.get(0));
  }

  private Message countObjects(Message message) {
    addObjects(1 + message.headers().size());
    return message;
  }

  private void addObjects(int count) {
    objectCount += count;
    if (objectCount > MAX_OBJECT_COUNT) {
      throw errorFactory.apply(
          ErrorCode.TOO_LARGE,
          "the request has more than " + MAX_OBJECT_COUNT + " messages and headers together");
    }
  }

  /** Reads an object of headers. */
  public Map<String, String> readHeaders() throws IOException {
    requireToken(JsonToken.START_OBJECT, "an object");
    Map<String, String> headers = new LinkedHashMap<>();
    for (String name = readFieldName(); name != null; name = readFieldName()) {
      if (headers.size() == Limits.MAX_HEADER_COUNT) {
        throw errorFactory.apply(
            ErrorCode.TOO_LARGE,
            "\"headers\" has more than " + Limits.MAX_HEADER_COUNT + " entries");
      }
      headers.put(name, readText());
    }
    return headers;
  }

  private void requireToken(JsonToken expected, String description) throws IOException {
    if (!parser.hasToken(expected)) {
      throw createError("\"" + parser.currentName() + "\" must be " + description);
    }
  }

  /** Reads an object that has no other field than {@code name}. */
  public <T> Optional<T> readSingleField(String name, ObjectParser<T> valueParser)
      throws IOException {
    Optional<T> value = Optional.empty();
    for (String field = readNonNullFieldName(); field != null; field = readNonNullFieldName()) {
      if (!field.equals(name)) {
        throw createUnknownFieldError(name);
      }
      value = Optional.of(valueParser.parseFields(this));
    }
    return value;
  }
}
