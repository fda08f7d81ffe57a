package dev.tiller.audit;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.Map;
import java.util.Random;

/** Derives a message's body and headers from its name, so that each delivery can be verified. */
final class Payloads {
  /** Starts the name of a message whose outputs have large bodies. */
  static final String LARGE_OUTPUTS_PREFIX = "f";

  private static final String NAME_HEADER = "name";
  private static final int KIB = 1024;

  private Payloads() {}

  /**
   * Returns {@code name} followed by random bytes: none, 1 to 4 KiB, or rarely up to 256 KiB. A
   * large output has 8 to 128 KiB.
   */
  static byte[] createBody(String name) {
    Random random = new Random(name.hashCode());
    int choice = random.nextInt(500);
    int paddingBytes = choice < 200 ? 0 : random.nextInt(KIB, choice < 499 ? 4 * KIB : 256 * KIB);
    if (name.startsWith(LARGE_OUTPUTS_PREFIX) && name.contains(">")) {
      paddingBytes = random.nextInt(8 * KIB, 128 * KIB);
    }
    byte[] prefix = name.getBytes(UTF_8);
    byte[] body = new byte[prefix.length + paddingBytes];
    random.nextBytes(body);
    System.arraycopy(prefix, 0, body, 0, prefix.length);
    return body;
  }

  static Map<String, String> createHeaders(String name) {
    return Map.of(NAME_HEADER, name);
  }

  /**
   * Returns the message's name, or one that was never sent if its body or name header has changed.
   * Other headers are ignored, because dead-lettering adds some.
   */
  static String decodeName(Map<String, String> headers, byte[] body) {
    String name = headers.getOrDefault(NAME_HEADER, "");
    return Arrays.equals(body, createBody(name))
        ? name
        : "corrupt message with headers " + headers + " and " + body.length + " bytes";
  }
}
