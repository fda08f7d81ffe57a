package dev.tiller.settings;

import java.lang.reflect.RecordComponent;
import java.util.Arrays;
import java.util.Map;

/** Creates settings records from the defaults that their components declare. */
public final class SettingDefaults {
  private SettingDefaults() {}

  /** Returns the defaults of a record without computed ones. */
  public static <T extends Record> T createDefaults(Class<T> type) {
    return createDefaults(type, Map.of());
  }

  /**
   * Returns the defaults of a record.
   *
   * @param computedValues by name, the value of each computed setting and of each group with one
   */
  public static <T extends Record> T createDefaults(Class<T> type, Map<String, ?> computedValues) {
    Object[] values =
        Arrays.stream(type.getRecordComponents())
            .map(component -> getDefault(component, computedValues))
            .toArray();
    return SettingOverrides.createRecord("", type, values);
  }

  private static Object getDefault(RecordComponent component, Map<String, ?> computedValues) {
    Object computedValue = computedValues.get(SettingDeclaration.getComponentName(component));
    if (computedValue != null) {
      return computedValue;
    }
    if (component.getType().isRecord()) {
      return createDefaults(component.getType().asSubclass(Record.class));
    }
    SettingDeclaration declaration = SettingDeclaration.forComponent("", component);
    if (declaration.setting().isComputed()) {
      throw new IllegalStateException("computedValues lacks " + declaration.name());
    }
    return declaration.parseValue(declaration.setting().defaultValue());
  }
}
