package dev.tiller.cli.common;

import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;

/** Reads the files that options name, where {@code -} is standard input. */
public final class InputFiles {
  private InputFiles() {}

  /** Returns whether a file can be read twice with the same result, unlike a pipe. */
  public static boolean isRereadable(Path file) {
    return !isStandardInput(file) && Files.isRegularFile(file);
  }

  /** Returns the name to use for a file in messages. */
  public static String describeFile(Path file) {
    return isStandardInput(file) ? "standard input" : file.toString();
  }

  /** Opens a file. The message of a failure names the file and the cause. */
  public static InputStream openStream(Path file) throws IOException {
    return isStandardInput(file) ? System.in : new FileInputStream(file.toFile());
  }

  private static boolean isStandardInput(Path file) {
    return file.toString().equals("-");
  }

  /** Reads a whole file, or throws if it has more than {@code maxBytes}. */
  public static byte[] readBytes(Path file, int maxBytes) {
    try (InputStream input = openStream(file)) {
      // FileInputStream.readNBytes(int) seeks, which fails on a pipe.
      byte[] buffer = new byte[maxBytes + 1];
      int byteCount = input.readNBytes(buffer, 0, buffer.length);
      if (byteCount > maxBytes) {
        throw new IllegalArgumentException(
            describeFile(file) + " is larger than the limit of " + maxBytes + " bytes");
      }
      return Arrays.copyOf(buffer, byteCount);
    } catch (IOException exception) {
      throw new UncheckedIOException("cannot read " + exception.getMessage(), exception);
    }
  }
}
