package dev.tiller.cli.message;

import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;

/**
 * Makes a JSON parser count the lines of UTF-8 as {@code tail} does, once the input has a line
 * feed. The parser would count each lone carriage return too. It gets a tab instead, which is
 * equally invalid within a string.
 */
final class LineEndInputStream extends FilterInputStream {
  /** UTF-16 and UTF-32 have a zero among this many bytes of JSON. */
  private static final int ENCODING_PREFIX_BYTES = 4;

  private static final int NO_BYTE = -2;

  private long byteCount;
  private boolean hasZeroByte;
  private boolean hasLineFeed;
  private boolean followsReturn;

  /** The repeated carriage returns that no line feed has followed, and the byte that did. */
  private long pendingReturnCount;

  private int pendingByte = NO_BYTE;

  LineEndInputStream(InputStream input) {
    super(input);
  }

  @Override
  public int read(byte[] buffer, int offset, int length) throws IOException {
    if (pendingByte != NO_BYTE
        || byteCount < ENCODING_PREFIX_BYTES
        || !(hasLineFeed || hasZeroByte)) {
      int value = read();
      buffer[offset] = (byte) value;
      return value < 0 ? -1 : 1;
    }
    int count = in.read(buffer, offset, length);
    for (int index = offset; index < offset + count && !hasZeroByte; index++) {
      if (buffer[index] == '\r') {
        buffer[index] = '\t';
      }
    }
    return count;
  }

  /** Reads the first line, whose end shows whether carriage returns are line ends. */
  @Override
  public int read() throws IOException {
    if (pendingByte == NO_BYTE) {
      pendingByte = in.read();
      while (followsReturn && pendingByte == '\r') {
        pendingReturnCount++;
        pendingByte = in.read();
      }
    }
    if (pendingReturnCount > 0 && pendingByte != '\n') {
      pendingReturnCount--;
      return '\r';
    }
    int value = pendingByte;
    pendingByte = NO_BYTE;
    pendingReturnCount = 0;
    byteCount++;
    hasZeroByte |= value == 0;
    hasLineFeed |= value == '\n';
    followsReturn = value == '\r';
    return value;
  }
}
