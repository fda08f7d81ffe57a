package dev.tiller.gateway.http;

import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpServerResponse;
import java.io.OutputStream;
import java.util.ArrayDeque;

/** Collects a reply in chunks, so that a large one is in memory only once. */
final class ReplyBody extends OutputStream {
  private static final int CHUNK_BYTES = 128 << 10;

  private final ArrayDeque<Buffer> fullChunks = new ArrayDeque<>();
  private Buffer chunk = Buffer.buffer();
  private long bodyBytes;

  @Override
  public void write(int value) {
    write(new byte[] {(byte) value}, 0, 1);
  }

  @Override
  public void write(byte[] bytes, int offset, int length) {
    if (chunk.length() + length > CHUNK_BYTES) {
      fullChunks.add(chunk);
      chunk = Buffer.buffer(CHUNK_BYTES);
    }
    chunk.appendBytes(bytes, offset, length);
    bodyBytes += length;
  }

  void endResponse(HttpServerResponse response) {
    response.putHeader("Content-Length", Long.toString(bodyBytes));
    while (!fullChunks.isEmpty()) {
      response.write(fullChunks.remove());
    }
    response.end(chunk);
  }
}
