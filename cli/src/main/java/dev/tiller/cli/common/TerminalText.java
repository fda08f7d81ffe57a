package dev.tiller.cli.common;

import static java.util.stream.Collectors.joining;

import dev.tiller.gateway.json.Utf8;
import java.util.Base64;
import java.util.function.IntFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Makes users' text and bytes safe to print. */
public final class TerminalText {
  /** Control characters, line and paragraph separators, and bidirectional overrides. */
  private static final Pattern UNSAFE_CHARACTER =
      Pattern.compile("[\\p{Cc}\\p{Zl}\\p{Zp}\\x{202A}-\\x{202E}\\x{2066}-\\x{2069}]");

  /**
   * A backslash that looks like the start of a Unicode escape, unsafe and invisible characters, all
   * spaces but single ones between words, and the lone hyphen that a table prints for no key.
   */
  private static final Pattern AMBIGUOUS_KEY_CHARACTER =
      Pattern.compile(
          UNSAFE_CHARACTER.pattern()
              + "|\\\\(?=u\\p{XDigit}{4})"
              + "|[\\p{Cf}\\x{34F}\\x{115F}\\x{1160}\\x{17B4}\\x{17B5}\\x{180B}-\\x{180F}\\x{2065}\\x{2800}"
              + "\\x{3164}\\x{FE00}-\\x{FE0F}\\x{FFA0}\\x{FFF0}-\\x{FFFC}\\x{E0000}-\\x{E0FFF}]"
              + "|[\\p{Zs}&&[^ ]]|(?<!\\S) | (?!\\S)|\\A-\\z");

  private TerminalText() {}

  /** Replaces each character that could control a terminal or forge a line by its Java escape. */
  public static String escapeText(String text) {
    return escapeMatches(UNSAFE_CHARACTER, text, TerminalText::escapeCharacter);
  }

  /**
   * Also escapes the characters that make different keys look alike. It uses only Unicode escapes,
   * so that an ordinary backslash needs none. No key yields no text.
   */
  public static String escapeKey(@Nullable String key) {
    return key == null
        ? ""
        : escapeMatches(AMBIGUOUS_KEY_CHARACTER, key, TerminalText::formatUnicodeEscape);
  }

  /** Returns {@code bytes} as text, or in base64 with a prefix if they are not valid UTF-8. */
  public static String describeBytes(byte[] bytes) {
    String text = Utf8.decodeStrictly(bytes);
    return text != null ? text : "base64:" + Base64.getEncoder().encodeToString(bytes);
  }

  private static String escapeMatches(Pattern pattern, String text, IntFunction<String> escaper) {
    return pattern
        .matcher(text)
        .replaceAll(
            match ->
                Matcher.quoteReplacement(
                    match.group().chars().mapToObj(escaper).collect(joining())));
  }

  private static String escapeCharacter(int character) {
    return switch (character) {
      case '\n' -> "\\n";
      case '\r' -> "\\r";
      case '\t' -> "\\t";
      default -> formatUnicodeEscape(character);
    };
  }

  private static String formatUnicodeEscape(int character) {
    return "\\u%04x".formatted(character);
  }
}
