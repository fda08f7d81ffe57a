package dev.tiller.broker.config;

import dev.tiller.protocol.Quantities;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.RecordComponent;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiFunction;

/**
 * Lists and overrides the values in a tree of settings records. A setting's name is its path in
 * lower case with hyphens, such as {@code wal.segment-bytes}.
 */
public final class SettingOverrides {
  private SettingOverrides() {}

  /** Returns every setting's value by its name. */
  public static Map<String, Object> listSettings(Record settings) {
    Map<String, Object> values = new LinkedHashMap<>();
    mapValues("", settings, (name, value) -> values.computeIfAbsent(name, unused -> value));
    return values;
  }

  /**
   * Returns a copy of {@code settings} with the named values replaced.
   *
   * @throws IllegalArgumentException if a name is unknown or a value is invalid
   */
  public static <T extends Record> T applyOverrides(
      Class<T> type, T settings, Map<String, String> overrides) {
    Map<String, String> unusedOverrides = new TreeMap<>(overrides);
    Record result =
        mapValues(
            "",
            settings,
            (name, value) -> {
              String text = unusedOverrides.remove(name);
              return text == null ? value : parseValue(name, text.strip(), value);
            });
    if (!unusedOverrides.isEmpty()) {
      throw new IllegalArgumentException(
          "unknown setting "
              + String.join(", ", unusedOverrides.keySet())
              + "; `tiller broker settings` lists the names");
    }
    return type.cast(result);
  }

  /** Converts a size or duration with units to the unit in the setting's name. */
  static String expandUnits(String name, String text) {
    boolean isDuration = name.endsWith("-ms");
    if (!Quantities.hasUnit(text) || !(isDuration || name.contains("bytes"))) {
      return text;
    }
    try {
      return Long.toString(
          isDuration ? Quantities.parseDurationMs(text) : Quantities.parseSizeBytes(text));
    } catch (IllegalArgumentException exception) {
      throw new IllegalArgumentException(
          "setting " + name + ": " + exception.getMessage(), exception);
    }
  }

  private static Record mapValues(
      String prefix, Record settings, BiFunction<String, Object, Object> mapper) {
    RecordComponent[] components = settings.getClass().getRecordComponents();
    Object[] values = new Object[components.length];
    try {
      for (int index = 0; index < components.length; index++) {
        String name =
            prefix
                + components[index].getName().replaceAll("[A-Z]", "-$0").toLowerCase(Locale.ROOT);
        Object value = components[index].getAccessor().invoke(settings);
        values[index] =
            value instanceof Record nested
                ? mapValues(name + ".", nested, mapper)
                : mapper.apply(name, value);
      }
      Class<?>[] types =
          Arrays.stream(components).map(RecordComponent::getType).toArray(Class<?>[]::new);
      return settings.getClass().getDeclaredConstructor(types).newInstance(values);
    } catch (InvocationTargetException exception) {
      throw new IllegalArgumentException(
          "invalid settings " + prefix + "*: " + exception.getTargetException().getMessage(),
          exception);
    } catch (ReflectiveOperationException exception) {
      throw new IllegalStateException(settings.getClass() + " must be a public record", exception);
    }
  }

  private static Object parseValue(String name, String text, Object defaultValue) {
    String problem =
        "setting %s is \"%s\" but must be a value like %s".formatted(name, text, defaultValue);
    try {
      if (defaultValue instanceof Integer) {
        return Integer.valueOf(expandUnits(name, text));
      }
      if (defaultValue instanceof Long) {
        return Long.valueOf(expandUnits(name, text));
      }
      if (defaultValue instanceof Double) {
        return Double.valueOf(expandUnits(name, text));
      }
    } catch (NumberFormatException exception) {
      throw new IllegalArgumentException(problem, exception);
    }
    if (defaultValue instanceof Boolean && text.matches("(?i)true|false")) {
      return Boolean.valueOf(text);
    }
    throw new IllegalArgumentException(problem);
  }
}
