package dev.tiller.verifier.workload;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.DoubleNode;
import com.fasterxml.jackson.databind.node.LongNode;
import dev.tiller.settings.Quantities;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** Reads the fields of one JSON object. Every error names the path of the offending field. */
final class JsonFields {
  private final JsonNode object;
  private final String pathPrefix;

  /** Wraps {@code object}, which may have only the fields {@code allowedNames}. */
  JsonFields(JsonNode object, String path, String... allowedNames) {
    if (!object.isObject()) {
      throw new IllegalArgumentException(
          (path.isEmpty() ? "the workload" : path) + " must be a JSON object");
    }
    this.object = object;
    this.pathPrefix = path.isEmpty() ? "" : path + ".";
    for (Map.Entry<String, JsonNode> field : object.properties()) {
      if (!List.of(allowedNames).contains(field.getKey())) {
        throw createError(
            field.getKey(), "is unknown; expected one of " + String.join(", ", allowedNames));
      }
    }
  }

  boolean hasField(String name) {
    return object.has(name);
  }

  JsonFields getObject(String name, String... allowedNames) {
    return new JsonFields(getRequired(name), pathPrefix + name, allowedNames);
  }

  List<JsonFields> getObjects(String name, int minCount, int maxCount, String... allowedNames) {
    JsonNode array = getRequired(name);
    if (!array.isArray() || array.size() < minCount || array.size() > maxCount) {
      throw createError(name, "must be an array of " + minCount + " to " + maxCount + " objects");
    }
    List<JsonFields> elements = new ArrayList<>();
    for (JsonNode element : array) {
      String path = pathPrefix + name + "[" + elements.size() + "]";
      elements.add(new JsonFields(element, path, allowedNames));
    }
    return elements;
  }

  String getString(String name) {
    JsonNode value = getRequired(name);
    if (!value.isTextual()) {
      throw createError(name, "must be a string, but is " + value);
    }
    return value.asText();
  }

  double getNumber(String name, double min, double max) {
    JsonNode value = getQuantity(name);
    if (!value.isNumber() || value.asDouble() < min || value.asDouble() > max) {
      throw createError(
          name,
          "must be a number from %s to %s, but is %s"
              .formatted(formatNumber(min), formatNumber(max), value));
    }
    return value.asDouble();
  }

  /** Returns a number from 0 to 1, which is 0 if the field is absent. */
  double getFraction(String name) {
    return hasField(name) ? getNumber(name, 0, 1) : 0;
  }

  long getLong(String name, long min, long max) {
    JsonNode value = getQuantity(name);
    boolean isLong = value.canConvertToExactIntegral() && value.canConvertToLong();
    if (!isLong || value.asLong() < min || value.asLong() > max) {
      throw createError(
          name, "must be an integer from %d to %d, but is %s".formatted(min, max, value));
    }
    return value.asLong();
  }

  int getInt(String name, int min, int max) {
    return (int) getLong(name, min, max);
  }

  /** Returns a boolean, which is false if the field is absent. */
  boolean getBoolean(String name) {
    if (hasField(name) && !object.get(name).isBoolean()) {
      throw createError(name, "must be true or false, but is " + object.get(name));
    }
    return object.path(name).asBoolean();
  }

  IllegalArgumentException createError(String name, String problem) {
    return new IllegalArgumentException("field " + pathPrefix + name + " " + problem);
  }

  /** Returns a field, converting a size or duration with units to the unit in its path. */
  private JsonNode getQuantity(String name) {
    JsonNode value = getRequired(name);
    if (!value.isTextual()) {
      return value;
    }
    String path = pathPrefix + name;
    try {
      if (path.contains("_bytes")) {
        return new LongNode(Quantities.parseSizeBytes(value.asText()));
      }
      if (path.contains("_ms")) {
        return new LongNode(Quantities.parseDurationMs(value.asText()));
      }
      if (path.endsWith("_s") && !path.endsWith("_per_s")) {
        return new DoubleNode(Quantities.parseDurationMs(value.asText()) / 1000.0);
      }
      return value;
    } catch (IllegalArgumentException exception) {
      throw createError(name, "is invalid: " + exception.getMessage());
    }
  }

  private JsonNode getRequired(String name) {
    if (!hasField(name)) {
      throw createError(name, "is missing");
    }
    return object.get(name);
  }

  private static String formatNumber(double number) {
    return BigDecimal.valueOf(number).stripTrailingZeros().toPlainString();
  }
}
