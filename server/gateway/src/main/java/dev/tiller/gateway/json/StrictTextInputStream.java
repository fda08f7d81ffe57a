package dev.tiller.gateway.json;

import com.fasterxml.jackson.core.ErrorReportConfiguration;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.StreamWriteConstraints;
import com.fasterxml.jackson.core.io.ContentReference;
import com.fasterxml.jackson.core.io.IOContext;
import com.fasterxml.jackson.core.json.ByteSourceJsonBootstrapper;
import com.fasterxml.jackson.core.util.BufferRecycler;
import java.io.CharConversionException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.Charset;
import java.nio.charset.CharsetDecoder;
import org.jspecify.annotations.Nullable;

/**
 * Passes on the bytes of JSON text up to the first sequence that is malformed in its encoding, and
 * then throws {@link CharConversionException}. Jackson would decode some of these as other text.
 */
public final class StrictTextInputStream extends InputStream {
  private static final int BUFFER_BYTES = 2048;
  private static final int ENCODING_PREFIX_BYTES = 4;

  private final InputStream source;

  /** The bytes before its position are valid. */
  private final ByteBuffer bytes = ByteBuffer.allocate(BUFFER_BYTES);

  private final CharBuffer discardedChars = CharBuffer.allocate(BUFFER_BYTES);
  private @Nullable CharsetDecoder decoder;
  private int readIndex;
  private boolean sourceEnded;

  public StrictTextInputStream(InputStream source) {
    this.source = source;
  }

  @Override
  public int read() throws IOException {
    return tryFillBuffer() ? Byte.toUnsignedInt(bytes.get(readIndex++)) : -1;
  }

  @Override
  public int read(byte[] target, int offset, int maxLength) throws IOException {
    if (!tryFillBuffer()) {
      return -1;
    }
    int length = Math.min(maxLength, bytes.position() - readIndex);
    bytes.get(readIndex, target, offset, length);
    readIndex += length;
    return length;
  }

  @Override
  public void close() throws IOException {
    source.close();
  }

  /** Returns false at the end of the source. */
  private boolean tryFillBuffer() throws IOException {
    if (decoder == null) {
      byte[] prefix = source.readNBytes(ENCODING_PREFIX_BYTES);
      sourceEnded = prefix.length < ENCODING_PREFIX_BYTES;
      decoder = detectCharset(prefix).newDecoder();
      bytes.put(prefix).flip();
    }
    while (readIndex == bytes.position()) {
      boolean isMalformed = decoder.decode(bytes, discardedChars.clear(), sourceEnded).isError();
      if (readIndex < bytes.position()) {
        break;
      }
      if (isMalformed) {
        throw new CharConversionException("the input is not valid " + decoder.charset());
      }
      if (sourceEnded) {
        return false;
      }
      readSource();
    }
    return true;
  }

  private void readSource() throws IOException {
    bytes.compact();
    int byteCount = source.read(bytes.array(), bytes.position(), bytes.remaining());
    sourceEnded = byteCount < 0;
    bytes.position(bytes.position() + Math.max(0, byteCount)).flip();
    readIndex = 0;
  }

  private static Charset detectCharset(byte[] prefix) throws IOException {
    try (IOContext context =
        new IOContext(
            StreamReadConstraints.defaults(),
            StreamWriteConstraints.defaults(),
            ErrorReportConfiguration.defaults(),
            new BufferRecycler(),
            ContentReference.unknown(),
            false)) {
      return Charset.forName(
          new ByteSourceJsonBootstrapper(context, prefix, 0, prefix.length)
              .detectEncoding()
              .getJavaName());
    }
  }
}
