package dev.tiller.transport.netty;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;

/** Reads PEM files as editors and terminals save them. */
public final class PemFiles {
  private PemFiles() {}

  /**
   * Returns the content without a byte-order mark and without whitespace around lines, which the
   * parsers refuse.
   *
   * @throws IllegalArgumentException if {@code file} cannot be read
   */
  public static InputStream openFile(Path file) {
    try {
      String content = new String(Files.readAllBytes(file), UTF_8);
      return new ByteArrayInputStream(
          content.replaceAll("(?m)^[\\h\\uFEFF]+|\\h+$", "").getBytes(UTF_8));
    } catch (IOException exception) {
      throw new IllegalArgumentException("cannot read " + file + ": " + exception, exception);
    }
  }
}
