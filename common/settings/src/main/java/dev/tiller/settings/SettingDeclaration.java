package dev.tiller.settings;

import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.List;

/**
 * One setting in a tree of settings records.
 *
 * @param name the full name, such as {@code wal.block-bytes}
 * @param type {@code int}, {@code long} or {@code boolean}
 */
public record SettingDeclaration(String name, Class<?> type, Setting setting) {
  /** Both bounds are inclusive. */
  public record Range(long min, long max) {
    @Override
    public String toString() {
      return min + " to " + max;
    }
  }

  private static final Range SIZE_RANGE = new Range(1L << 10, 1L << 50);
  private static final Range DURATION_RANGE = new Range(1, 366L * 24 * 60 * 60 * 1000);
  private static final Range COUNT_RANGE = new Range(1, 1_000_000_000);

  /** Returns the settings of {@code recordType} and its groups, in the order of declaration. */
  public static List<SettingDeclaration> listDeclarations(Class<? extends Record> recordType) {
    List<SettingDeclaration> declarations = new ArrayList<>();
    collectDeclarations("", recordType, declarations);
    return declarations;
  }

  private static void collectDeclarations(
      String prefix, Class<?> recordType, List<SettingDeclaration> declarations) {
    for (RecordComponent component : recordType.getRecordComponents()) {
      if (component.getType().isRecord()) {
        collectDeclarations(
            prefix + getComponentName(component) + ".", component.getType(), declarations);
      } else {
        declarations.add(forComponent(prefix, component));
      }
    }
  }

  static SettingDeclaration forComponent(String prefix, RecordComponent component) {
    return new SettingDeclaration(
        prefix + getComponentName(component),
        component.getType(),
        component.getAnnotation(Setting.class));
  }

  /** Returns the declared name of a setting or group, without a prefix. */
  static String getComponentName(RecordComponent component) {
    boolean isGroup = component.getType().isRecord();
    if (!component.isAnnotationPresent(isGroup ? SettingGroup.class : Setting.class)) {
      throw new IllegalStateException(
          "%s.%s lacks @Setting or @SettingGroup"
              .formatted(component.getDeclaringRecord().getName(), component.getName()));
    }
    return isGroup
        ? component.getAnnotation(SettingGroup.class).value()
        : component.getAnnotation(Setting.class).name();
  }

  public boolean isNumeric() {
    return type != boolean.class;
  }

  public boolean isDuration() {
    return name.endsWith("-ms");
  }

  public boolean isSize() {
    return name.contains("bytes");
  }

  /** Returns the values that an operator may give a numeric setting. */
  public Range getRange() {
    Range unitRange = isDuration() ? DURATION_RANGE : isSize() ? SIZE_RANGE : COUNT_RANGE;
    long typeMax = type == int.class ? Integer.MAX_VALUE : Long.MAX_VALUE;
    return new Range(
        setting.min().isEmpty() ? unitRange.min() : parseNumber(setting.min()),
        setting.max().isEmpty() ? Math.min(unitRange.max(), typeMax) : parseNumber(setting.max()));
  }

  /** Throws {@link IllegalArgumentException} if {@code text} is outside the setting's range. */
  public void checkRange(String text) {
    if (!isNumeric()) {
      return;
    }
    long value = parseNumber(text);
    Range range = getRange();
    if (value < range.min() || value > range.max()) {
      throw new IllegalArgumentException(
          "setting %s is %s but must be from %s".formatted(name, text, range));
    }
  }

  /** Returns {@code text} as a value of the setting's type, without checking the range. */
  Object parseValue(String text) {
    if (!isNumeric()) {
      if (!text.matches("(?i)true|false")) {
        throw createSyntaxError(text, "true or false");
      }
      return Boolean.valueOf(text);
    }
    long value = parseNumber(text);
    if (type == long.class) {
      return value;
    }
    if (value != (int) value) {
      throw createSyntaxError(text, "a 32-bit integer");
    }
    return (int) value;
  }

  private long parseNumber(String text) {
    try {
      if (Quantities.hasUnit(text) && isDuration()) {
        return Quantities.parseDurationMs(text);
      }
      if (Quantities.hasUnit(text) && isSize()) {
        return Quantities.parseSizeBytes(text);
      }
      return Long.parseLong(text);
    } catch (NumberFormatException exception) {
      throw createSyntaxError(
          text, "a value like " + (setting.isComputed() ? "4" : setting.defaultValue()));
    } catch (IllegalArgumentException exception) {
      throw new IllegalArgumentException(
          "setting " + name + ": " + exception.getMessage(), exception);
    }
  }

  private IllegalArgumentException createSyntaxError(String text, String expectation) {
    return new IllegalArgumentException(
        "setting %s is \"%s\" but must be %s".formatted(name, text, expectation));
  }
}
