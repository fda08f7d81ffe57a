package dev.tiller.cli.common;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/** Parses {@code -H NAME=VALUE}. A map option of picocli would keep only a name's last value. */
public final class HeaderArguments {
  private HeaderArguments() {}

  /** Returns the headers in order, or throws what {@code errorFactory} makes of the cause. */
  public static Map<String, String> parseHeaders(
      List<String> arguments, Function<String, RuntimeException> errorFactory) {
    Map<String, String> headers = new LinkedHashMap<>();
    for (String argument : arguments) {
      int separatorIndex = argument.indexOf('=');
      if (separatorIndex < 0) {
        throw errorFactory.apply(
            "-H must be NAME=VALUE, but is \"%s\"".formatted(TerminalText.escapeText(argument)));
      }
      String name = argument.substring(0, separatorIndex);
      if (headers.put(name, argument.substring(separatorIndex + 1)) != null) {
        throw errorFactory.apply(
            "-H names the header \"%s\" twice, but a header has one value"
                .formatted(TerminalText.escapeText(name)));
      }
    }
    return headers;
  }
}
