package dev.tiller.settings;

import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.RecordComponent;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiFunction;

/** Lists and overrides the values in a tree of settings records, by their full names. */
public final class SettingOverrides {
  private SettingOverrides() {}

  /** Returns every setting's value by its name. */
  public static Map<String, Object> listSettings(Record settings) {
    Map<String, Object> values = new LinkedHashMap<>();
    mapValues(
        "", settings, (setting, value) -> values.computeIfAbsent(setting.name(), unused -> value));
    return values;
  }

  /**
   * Returns a copy of {@code settings} with the named values replaced. Checks no range.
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
            (setting, value) -> {
              String text = unusedOverrides.remove(setting.name());
              return text == null ? value : setting.parseValue(text.strip());
            });
    if (!unusedOverrides.isEmpty()) {
      throw new IllegalArgumentException(
          "unknown setting "
              + String.join(", ", unusedOverrides.keySet())
              + "; `tiller broker settings` lists the names");
    }
    return type.cast(result);
  }

  private static Record mapValues(
      String prefix, Record settings, BiFunction<SettingDeclaration, Object, Object> mapper) {
    RecordComponent[] components = settings.getClass().getRecordComponents();
    Object[] values = new Object[components.length];
    for (int index = 0; index < components.length; index++) {
      RecordComponent component = components[index];
      Object value = readComponent(settings, component);
      values[index] =
          value instanceof Record group
              ? mapValues(
                  prefix + SettingDeclaration.getComponentName(component) + ".", group, mapper)
              : mapper.apply(SettingDeclaration.forComponent(prefix, component), value);
    }
    return createRecord(prefix, settings.getClass(), values);
  }

  private static Object readComponent(Record settings, RecordComponent component) {
    try {
      return component.getAccessor().invoke(settings);
    } catch (ReflectiveOperationException exception) {
      throw new IllegalStateException(settings.getClass() + " must be a public record", exception);
    }
  }

  /** Calls the canonical constructor. {@code prefix} names the group if it refuses the values. */
  static <T extends Record> T createRecord(String prefix, Class<T> type, Object[] values) {
    Class<?>[] componentTypes =
        Arrays.stream(type.getRecordComponents())
            .map(RecordComponent::getType)
            .toArray(Class<?>[]::new);
    try {
      return type.getDeclaredConstructor(componentTypes).newInstance(values);
    } catch (InvocationTargetException exception) {
      throw new IllegalArgumentException(
          "invalid settings " + prefix + "*: " + exception.getTargetException().getMessage(),
          exception);
    } catch (ReflectiveOperationException exception) {
      throw new IllegalStateException(type + " must be a public record", exception);
    }
  }
}
