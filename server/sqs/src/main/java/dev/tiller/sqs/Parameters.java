package dev.tiller.sqs;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonToken;
import dev.tiller.gateway.json.JsonInput;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One JSON object of a request. Strings stay UTF-8, so that they take no more memory than the body
 * did. Methods throw {@link SqsException} for a value of another type. Null counts as absent.
 */
final class Parameters {
  /** Above the values of a batch whose entries have all attributes. */
  private static final int MAX_VALUE_COUNT = 2000;

  private static final int MAX_DEPTH = 8;

  private final Map<String, Object> values = new LinkedHashMap<>();

  /** Reads the fields of one request. */
  static final class Parser implements JsonInput.ObjectParser<Parameters> {
    private int valueCount;

    int getValueCount() {
      return valueCount;
    }

    @Override
    public Parameters parseFields(JsonInput input) throws IOException {
      return readObject(input, 1);
    }

    private Parameters readObject(JsonInput input, int depth) throws IOException {
      Parameters object = new Parameters();
      for (String name = input.readFieldName(); name != null; name = input.readFieldName()) {
        // The parser keeps the name of a null field too.
        countValue(input, depth);
        if (!input.isNull()) {
          object.values.put(name, readValue(input, depth));
        }
      }
      return object;
    }

    private Object readValue(JsonInput input, int depth) throws IOException {
      return switch (input.getToken()) {
        case START_OBJECT -> readObject(input, depth + 1);
        case START_ARRAY -> readArray(input, depth + 1);
        case VALUE_NUMBER_INT -> input.readLong();
        case VALUE_TRUE, VALUE_FALSE -> input.readBoolean();
        default -> input.readText().getBytes(UTF_8);
      };
    }

    private List<Object> readArray(JsonInput input, int depth) throws IOException {
      List<Object> elements = new ArrayList<>();
      while (input.readToken() != JsonToken.END_ARRAY) {
        countValue(input, depth);
        elements.add(readValue(input, depth));
      }
      return elements;
    }

    private void countValue(JsonInput input, int depth) {
      if (++valueCount > MAX_VALUE_COUNT || depth > MAX_DEPTH) {
        throw input.createError(
            "the request has more than %d values or %d levels"
                .formatted(MAX_VALUE_COUNT, MAX_DEPTH));
      }
    }
  }

  Set<String> getNames() {
    return values.keySet();
  }

  /** Refuses every parameter outside {@code knownNames}, and returns this object. */
  Parameters allowOnly(String... knownNames) {
    List<String> known = List.of(knownNames);
    for (String name : values.keySet()) {
      if (!known.contains(name)) {
        throw SqsError.INVALID_PARAMETER_VALUE.createException(
            "the parameter %s is not supported; the parameters are %s",
            name, String.join(", ", known));
      }
    }
    return this;
  }

  byte @Nullable [] findUtf8(String name) {
    return findValue(name, byte[].class, "a string");
  }

  @Nullable String findText(String name) {
    byte[] bytes = findUtf8(name);
    return bytes == null ? null : new String(bytes, UTF_8);
  }

  /** Returns a string that must be present and not empty. */
  String getText(String name) {
    String text = findText(name);
    if (text == null || text.isEmpty()) {
      throw createMissing(name);
    }
    return text;
  }

  @Nullable Integer findInteger(String name, int min, int max) {
    Long value = findValue(name, Long.class, "an integer");
    if (value != null && (value < min || value > max)) {
      throw SqsError.INVALID_PARAMETER_VALUE.createException(
          "%s is %d but must be from %d to %d", name, value, min, max);
    }
    return value == null ? null : value.intValue();
  }

  /** Returns an integer that may also be written as a string, in its text form. */
  String getIntegerText(String name) {
    return values.get(name) instanceof Long value ? value.toString() : getText(name);
  }

  /** Returns an object, which is empty if it is absent. */
  Parameters getObject(String name) {
    Parameters object = findValue(name, Parameters.class, "an object");
    return object == null ? new Parameters() : object;
  }

  /** Returns an object of strings, which is empty if it is absent. */
  Map<String, String> getTextMap(String name) {
    Map<String, String> texts = new LinkedHashMap<>();
    getObject(name)
        .values
        .forEach(
            (key, value) ->
                texts.put(key, new String(castValue(key, value, byte[].class, "a string"), UTF_8)));
    return texts;
  }

  List<String> getTexts(String name) {
    return getList(name, byte[].class, "an array of strings").stream()
        .map(bytes -> new String(bytes, UTF_8))
        .toList();
  }

  List<Parameters> getObjects(String name) {
    return getList(name, Parameters.class, "an array of objects");
  }

  static SqsException createMissing(String name) {
    return SqsError.MISSING_PARAMETER.createException("the parameter %s is required", name);
  }

  private <T> List<T> getList(String name, Class<T> elementType, String description) {
    List<?> elements = findValue(name, List.class, description);
    return elements == null
        ? List.of()
        : elements.stream().map(value -> castValue(name, value, elementType, description)).toList();
  }

  private <T> @Nullable T findValue(String name, Class<T> type, String description) {
    Object value = values.get(name);
    return value == null ? null : castValue(name, value, type, description);
  }

  private static <T> T castValue(String name, Object value, Class<T> type, String description) {
    if (!type.isInstance(value)) {
      throw SqsError.INVALID_PARAMETER_VALUE.createException("%s must be %s", name, description);
    }
    return type.cast(value);
  }
}
