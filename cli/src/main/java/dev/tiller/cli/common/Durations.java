package dev.tiller.cli.common;

import dev.tiller.settings.Quantities;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Parses and formats durations such as {@code 250ms}, {@code 1h30m} and {@code 7d}. */
public final class Durations implements ITypeConverter<Duration> {
  private record Unit(String suffix, long lengthMs) {}

  private static final List<Unit> UNITS_DESCENDING =
      Quantities.DURATION_UNITS.entrySet().stream()
          .map(unit -> new Unit(unit.getKey(), unit.getValue()))
          .sorted(Comparator.comparingLong(Unit::lengthMs).reversed())
          .toList();

  @Override
  public Duration convert(String text) {
    try {
      return text.equals("0") ? Duration.ZERO : Duration.ofMillis(Quantities.parseDurationMs(text));
    } catch (IllegalArgumentException exception) {
      throw new TypeConversionException(exception.getMessage());
    }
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
