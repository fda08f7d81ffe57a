package dev.tiller.cli.common;

import dev.tiller.gateway.json.Utf8;
import java.util.Base64;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Makes users' text and bytes safe to print. */
public final class TerminalText {
  /** Control characters, line and paragraph separators, and bidirectional overrides. */
  private static final Pattern UNSAFE_CHARACTER =
      Pattern.compile("[\\p{Cc}\\p{Zl}\\p{Zp}\\x{202A}-\\x{202E}\\x{2066}-\\x{2069}]");

  private TerminalText() {}

  /** Replaces each character that could control a terminal or forge a line by its Java escape. */
  public static String escapeText(String text) {
    return UNSAFE_CHARACTER
        .matcher(text)
        .replaceAll(match -> Matcher.quoteReplacement(escapeCharacter(match.group().charAt(0))));
  }

  /** Returns {@code bytes} as text, or in base64 with a prefix if they are not valid UTF-8. */
  public static String describeBytes(byte[] bytes) {
    String text = Utf8.decodeStrictly(bytes);
    return text != null ? text : "base64:" + Base64.getEncoder().encodeToString(bytes);
  }

  private static String escapeCharacter(char character) {
    return switch (character) {
      case '\n' -> "\\n";
      case '\r' -> "\\r";
      case '\t' -> "\\t";
      default -> "\\u%04x".formatted((int) character);
    };
  }
}
