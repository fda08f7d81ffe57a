package dev.tiller.settings;

import java.math.BigDecimal;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Parses durations such as {@code 1h30m} and sizes such as {@code 256MiB}, in any letter case. */
public final class Quantities {
  /** The length of each unit of time, in milliseconds. */
  public static final Map<String, Long> DURATION_UNITS =
      Map.of("ms", 1L, "s", 1000L, "m", 60_000L, "h", 3_600_000L, "d", 86_400_000L);

  private static final Map<String, Long> SIZE_UNITS =
      Map.of(
          "b", 1L,
          "kb", 1000L,
          "mb", 1_000_000L,
          "gb", 1_000_000_000L,
          "tb", 1_000_000_000_000L,
          "kib", 1L << 10,
          "mib", 1L << 20,
          "gib", 1L << 30,
          "tib", 1L << 40);

  private static final int MAX_TEXT_LENGTH = 100;

  private static final Pattern TERM =
      Pattern.compile("\\G([0-9]{1,18}(?:\\.[0-9]{1,9})?) ?([a-z]+) ?");

  /** Beside another unit, as in {@code 1H30M}, the position shows that M is minutes. */
  private static final Pattern MINUTES_OR_MONTHS = Pattern.compile("[0-9.]+ ?M");

  private Quantities() {}

  /** Returns whether {@code text} has a letter, and so is not a plain number. */
  public static boolean hasUnit(String text) {
    return text.chars().anyMatch(Character::isLetter);
  }

  /** Returns a duration in milliseconds, or throws {@link IllegalArgumentException}. */
  public static long parseDurationMs(String text) {
    long durationMs =
        sumTerms(
            text,
            DURATION_UNITS,
            "a whole number of milliseconds, with units (d, h, m, s, ms), such as 30s or 1h30m");
    if (MINUTES_OR_MONTHS.matcher(text.strip()).matches()) {
      throw new IllegalArgumentException(
          "\"%s\" can mean minutes or months; write m for minutes, or give days, such as 180d"
              .formatted(text));
    }
    return durationMs;
  }

  /** Returns a size in bytes, or throws {@link IllegalArgumentException}. */
  public static long parseSizeBytes(String text) {
    return sumTerms(
        text,
        SIZE_UNITS,
        "a whole number of bytes, with a unit (B, kB to TB, KiB to TiB), such as 256MiB");
  }

  private static long sumTerms(String text, Map<String, Long> units, String expectation) {
    if (text.length() > MAX_TEXT_LENGTH) {
      throw new IllegalArgumentException(
          "the value has %d characters but the limit is %d"
              .formatted(text.length(), MAX_TEXT_LENGTH));
    }
    String problem = "\"" + text + "\" must be " + expectation;
    String terms = text.strip().toLowerCase(Locale.ROOT);
    Matcher term = TERM.matcher(terms);
    BigDecimal sum = BigDecimal.ZERO;
    long previousUnit = Long.MAX_VALUE;
    while (term.find()) {
      long unit = units.getOrDefault(term.group(2), Long.MAX_VALUE);
      if (unit >= previousUnit) {
        break;
      }
      previousUnit = unit;
      sum = sum.add(new BigDecimal(term.group(1)).multiply(BigDecimal.valueOf(unit)));
      if (term.end() == terms.length()) {
        try {
          return sum.longValueExact();
        } catch (ArithmeticException exception) {
          throw new IllegalArgumentException(problem + ", and below 2^63", exception);
        }
      }
    }
    throw new IllegalArgumentException(problem);
  }
}
