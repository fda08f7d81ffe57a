package dev.tiller.gateway.json;

import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/** Tells text from other bytes. */
public final class Utf8 {
  private Utf8() {}

  /** Returns the text, or null if {@code bytes} is not valid UTF-8. */
  public static @Nullable String decodeStrictly(byte[] bytes) {
    try {
      return StandardCharsets.UTF_8.newDecoder().decode(ByteBuffer.wrap(bytes)).toString();
    } catch (CharacterCodingException exception) {
      return null;
    }
  }
}
