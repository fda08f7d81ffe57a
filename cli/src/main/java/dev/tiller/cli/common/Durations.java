package dev.tiller.cli.common;

import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/**
 * Parses and formats durations such as {@code 250ms}, {@code 30s}, {@code 5m}, {@code 2h} and
 * {@code 7d}.
 */
public final class Durations implements ITypeConverter<Duration> {
  private record Unit(String suffix, long lengthMs) {}

  private static final List<Unit> UNITS_DESCENDING =
      List.of(
          new Unit("d", 86_400_000),
          new Unit("h", 3_600_000),
          new Unit("m", 60_000),
          new Unit("s", 1000),
          new Unit("ms", 1));
  private static final Pattern SYNTAX = Pattern.compile("([0-9]{1,10}) ?([a-z]+)");

  @Override
  public Duration convert(String text) {
    if (text.equals("0")) {
      return Duration.ZERO;
    }
    Matcher matcher = SYNTAX.matcher(text.strip().toLowerCase(Locale.ROOT));
    if (matcher.matches()) {
      for (Unit unit : UNITS_DESCENDING) {
        if (unit.suffix().equals(matcher.group(2))) {
          return Duration.ofMillis(Long.parseLong(matcher.group(1)) * unit.lengthMs());
        }
      }
    }
    throw new TypeConversionException(
        "'" + text + "' must be an integer and a unit (ms, s, m, h or d), such as 30s");
  }

  /** Formats a duration in the largest unit that loses nothing. */
  public static String formatExact(Duration duration) {
    long durationMs = duration.toMillis();
    return formatIn(durationMs, unit -> durationMs > 0 && durationMs % unit.lengthMs() == 0);
  }

  /** Formats a duration, rounded down, in the largest unit that fits at least twice. */
  public static String formatRounded(Duration duration) {
    long durationMs = duration.toMillis();
    return formatIn(durationMs, unit -> durationMs >= 2 * unit.lengthMs());
  }

  private static String formatIn(long durationMs, Predicate<Unit> isSuitable) {
    return UNITS_DESCENDING.stream()
        .filter(isSuitable)
        .findFirst()
        .map(unit -> durationMs / unit.lengthMs() + unit.suffix())
        .orElse(durationMs + "ms");
  }
}
