package dev.tiller.gateway.json;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.CharConversionException;
import java.io.IOException;
import java.io.InputStream;
import java.io.Reader;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.CharsetEncoder;

/** The text of a {@link Reader} in UTF-8. An unpaired surrogate is refused, and not replaced. */
final class Utf8InputStream extends InputStream {
  private final Reader source;
  private final CharsetEncoder encoder = UTF_8.newEncoder();
  private final CharBuffer chars = CharBuffer.allocate(2048);
  private final ByteBuffer bytes = ByteBuffer.allocate(3 * chars.capacity()).limit(0);

  Utf8InputStream(Reader source) {
    this.source = source;
  }

  @Override
  public int read() throws IOException {
    return tryFillBuffer() ? Byte.toUnsignedInt(bytes.get()) : -1;
  }

  @Override
  public int read(byte[] target, int offset, int maxLength) throws IOException {
    if (!tryFillBuffer()) {
      return -1;
    }
    int length = Math.min(maxLength, bytes.remaining());
    bytes.get(target, offset, length);
    return length;
  }

  /** Returns false at the end of the source. */
  private boolean tryFillBuffer() throws IOException {
    boolean ended = false;
    while (!bytes.hasRemaining() && !ended) {
      ended = source.read(chars) < 0;
      if (encoder.encode(chars.flip(), bytes.clear(), ended).isError()) {
        throw new CharConversionException("the request body has an unpaired surrogate");
      }
      chars.compact();
      bytes.flip();
    }
    return bytes.hasRemaining();
  }
}
