package dev.tiller.cli.broker;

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

/** Merges a broker's configuration: flags override the environment, which overrides the file. */
final class ConfigurationSources {
  private static final String CONFIG_OPTION = "config";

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
            if (value.toString().matches("[\"'].*|.*\\s[#;].*")) {
              throw new IllegalArgumentException(
                  file
                      + ": the value of "
                      + normalized
                      + " must not have quotes or a trailing comment");
            }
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

  private static String normalizeName(String name, Set<String> knownNames, String source) {
    String normalized = name.toLowerCase(Locale.ROOT).replace('_', '-');
    if (!knownNames.contains(normalized)) {
      throw new IllegalArgumentException(
          "%s: unknown name \"%s\"; see `tiller broker run --help` and `tiller broker settings`"
              .formatted(source, name));
    }
    return normalized;
  }
}
