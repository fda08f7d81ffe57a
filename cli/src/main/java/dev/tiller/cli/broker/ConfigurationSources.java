package dev.tiller.cli.broker;

import dev.tiller.cli.common.TypedText;
import java.io.IOException;
import java.io.StringReader;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;
import java.util.Map;
import java.util.Properties;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Pattern;

/** Merges a broker's configuration: flags override the environment, which overrides the file. */
final class ConfigurationSources {
  private static final String CONFIG_OPTION = "config";
  private static final Pattern TRAILING_TEXT = Pattern.compile("\\s(#|;|//|=)|;$");

  /** Any other first character, such as a quote or a tilde, would make a path relative. */
  private static final Pattern VALUE_START = Pattern.compile("[\\p{L}\\p{N}/._+\\[,-]|$");

  private ConfigurationSources() {}

  /** Returns the value of each of {@code knownNames} that some source sets. */
  static Map<String, String> mergeValues(
      Set<String> knownNames, Map<String, String> flags, Map<String, String> environment) {
    Map<String, String> values = new TreeMap<>();
    for (String name : knownNames) {
      String value = environment.get(EnvironmentVariables.toVariableName(name));
      if (value != null) {
        values.put(name, value.strip());
      }
    }
    flags.forEach((name, value) -> values.put(normalizeName(name, knownNames, "--set"), value));
    values.forEach((name, value) -> checkValue("the value of " + name, value));
    String file = values.get(CONFIG_OPTION);
    if (file != null) {
      readFile(Path.of(file), knownNames).forEach(values::putIfAbsent);
    }
    return values;
  }

  /** Reads a UTF-8 file that {@code option} names, without a byte-order mark. */
  static String readText(String option, Path file) {
    try {
      return Files.readString(file).replaceFirst("^\\uFEFF", "");
    } catch (IOException exception) {
      throw new UncheckedIOException(
          "cannot read %s %s as UTF-8 text: %s".formatted(option, file, exception), exception);
    }
  }

  private static Map<String, String> readFile(Path file, Set<String> knownNames) {
    Map<String, String> values = new TreeMap<>();
    Properties parser =
        new Properties() {
          @Override
          public synchronized Object put(Object name, Object value) {
            String normalized = normalizeName(name.toString(), knownNames, file.toString());
            if (values.put(normalized, value.toString().strip()) != null) {
              throw new IllegalArgumentException(file + " sets " + normalized + " twice");
            }
            String subject = file + ": the value of " + normalized;
            if (TRAILING_TEXT.matcher(value.toString().strip()).find()) {
              throw new IllegalArgumentException(
                  subject + " must not have a trailing comment, a semicolon or another setting");
            }
            checkValue(subject, value.toString().strip());
            return value;
          }
        };
    try {
      parser.load(new StringReader(readText(CONFIG_OPTION, file)));
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
    return values;
  }

  private static void checkValue(String subject, String value) {
    TypedText.requireVisibleText(subject, value);
    if (!VALUE_START.matcher(value).lookingAt()) {
      throw new IllegalArgumentException(
          "%s starts with \"%s\"; write it without quotes, ~ or variables, and a relative path as ./PATH"
              .formatted(subject, Character.toString(value.codePointAt(0))));
    }
  }

  private static String normalizeName(String name, Set<String> knownNames, String source) {
    TypedText.requireVisibleText(source + ": the name \"" + name + "\"", name);
    String normalized = name.toLowerCase(Locale.ROOT).replace('_', '-');
    if (!knownNames.contains(normalized)) {
      throw new IllegalArgumentException(
          "%s: unknown name \"%s\"; see `tiller broker run --help` and `tiller broker settings`"
              .formatted(source, name));
    }
    return normalized;
  }
}
