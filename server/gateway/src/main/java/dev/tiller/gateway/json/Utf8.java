package dev.tiller.gateway.json;

import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.CoderResult;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/** Tells text from other bytes. */
public final class Utf8 {
  private Utf8() {}

  /** Returns false if encoding would replace an unpaired surrogate in {@code text} with "?". */
  static boolean isEncodable(String text) {
    for (int index = 0; index < text.length(); index++) {
      if (Character.isSurrogate(text.charAt(index))) {
        return StandardCharsets.UTF_8.newEncoder().canEncode(text);
      }
    }
    return true;
  }

  /** Returns the text, or null if {@code bytes} is not valid UTF-8. */
  public static @Nullable String decodeStrictly(byte[] bytes) {
    // The overload that throws would fill a stack trace for every binary body and state.
    CharBuffer text = CharBuffer.allocate(bytes.length);
    CoderResult result =
        StandardCharsets.UTF_8.newDecoder().decode(ByteBuffer.wrap(bytes), text, true);
    return result.isError() ? null : text.flip().toString();
  }
}
