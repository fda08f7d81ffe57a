package dev.tiller.backup.s3;

import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import software.amazon.awssdk.core.ResponseInputStream;
import software.amazon.awssdk.services.s3.model.GetObjectResponse;

/**
 * Reads an object, and continues with a new request if a connection ends early. The client retries
 * only until a response begins, and a restore may read for hours.
 */
final class ResumingStream extends InputStream {
  private static final int MAX_ATTEMPTS_WITHOUT_PROGRESS = 3;

  /** Requests the object from an offset. */
  interface Source {
    ResponseInputStream<GetObjectResponse> openAt(long offset) throws IOException;
  }

  private final Source source;
  private final long sizeBytes;
  private ResponseInputStream<GetObjectResponse> response;
  private long position;

  ResumingStream(Source source) throws IOException {
    this.source = source;
    response = source.openAt(0);
    sizeBytes = response.response().contentLength();
  }

  @Override
  public int read() throws IOException {
    byte[] bytes = new byte[1];
    return read(bytes, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(bytes[0]);
  }

  @Override
  public int read(byte[] bytes, int offset, int length) throws IOException {
    if (position == sizeBytes) {
      return length == 0 ? 0 : -1;
    }
    for (int attempt = 1; ; attempt++) {
      try {
        int count = response.read(bytes, offset, length);
        if (count < 0) {
          throw new EOFException("the response ended at byte " + position + " of " + sizeBytes);
        }
        position += count;
        return count;
      } catch (IOException e) {
        if (attempt == MAX_ATTEMPTS_WITHOUT_PROGRESS) {
          throw e;
        }
        response.abort();
        response = source.openAt(position);
        if (response.response().contentLength() != sizeBytes - position) {
          throw new IOException("the server has not continued at byte " + position, e);
        }
      }
    }
  }

  @Override
  public void close() throws IOException {
    if (position < sizeBytes) {
      // Otherwise the client would read the rest of the object, to reuse the connection.
      response.abort();
    }
    response.close();
  }
}
