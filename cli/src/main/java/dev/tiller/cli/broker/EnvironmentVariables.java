package dev.tiller.cli.broker;

import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.Set;

/** The names of the environment variables that the {@code tiller} command reads. */
public final class EnvironmentVariables {
  private static final String PREFIX = "TILLER_";

  /** The variables that are not options or settings of a broker. */
  private static final Set<String> PROCESS_VARIABLES =
      Set.of(
          "TILLER_BOOTSTRAP",
          "TILLER_DEBUG",
          "TILLER_JAVA_OPTS",
          "TILLER_LOG_FORMAT",
          "TILLER_LOG_LEVEL",
          "TILLER_TLS_CA",
          "TILLER_TOKEN");

  private EnvironmentVariables() {}

  /** Returns those of {@code variables} that have Tiller's prefix but that no command reads. */
  public static List<String> findUnknownVariables(Collection<String> variables) {
    return variables.stream()
        .filter(variable -> variable.toUpperCase(Locale.ROOT).startsWith(PREFIX))
        .filter(variable -> !PROCESS_VARIABLES.contains(variable))
        .filter(
            variable ->
                RunCommand.listConfigurationNames().stream()
                    .map(EnvironmentVariables::toVariableName)
                    .noneMatch(variable::equals))
        .sorted()
        .toList();
  }

  static String toVariableName(String configurationName) {
    return PREFIX + configurationName.replaceAll("[.-]", "_").toUpperCase(Locale.ROOT);
  }
}
