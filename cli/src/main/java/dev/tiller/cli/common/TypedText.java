package dev.tiller.cli.common;

import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Checks of values that users type or paste. */
public final class TypedText {
  /** Controls, format characters, and the separators other than an ordinary space or tab. */
  private static final Pattern INVISIBLE_CHARACTER =
      Pattern.compile("[\\p{Cc}\\p{Cf}\\p{Z}\\uFFFD&&[^ \\t\\r\\n]]");

  private TypedText() {}

  /**
   * Throws if {@code text} has an invisible character. Removing it instead would silently select
   * another directory or secret than the one that is in use. The message omits the text.
   */
  public static void requireVisibleText(String subject, String text) {
    Matcher matcher = INVISIBLE_CHARACTER.matcher(text);
    if (matcher.find()) {
      int codePoint = text.codePointAt(matcher.start());
      throw new IllegalArgumentException(
          "%s has the invisible character U+%04X (%s) at position %d; type it again"
              .formatted(subject, codePoint, Character.getName(codePoint), matcher.start() + 1));
    }
  }
}
