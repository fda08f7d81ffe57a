package dev.tiller.gateway.http;

import dev.tiller.client.ErrorCode;
import dev.tiller.client.TillerException;
import dev.tiller.protocol.Limits;
import dev.tiller.transport.MemoryPool;
import dev.tiller.transport.netty.StallDetector;
import io.vertx.core.buffer.Buffer;
import io.vertx.ext.web.RoutingContext;
import java.io.ByteArrayInputStream;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.util.ArrayDeque;
import java.util.Enumeration;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Buffers one request's body, whatever its content type. A refused body is read to its end and
 * dropped, so that the caller can read the refusal.
 */
final class BodyCollector {
  private static final int MAX_BODY_BYTES = Limits.MAX_REQUEST_FRAME_BYTES;
  private static final int CHUNK_OVERHEAD_BYTES = 64;

  private final RoutingContext context;
  private final LimitedConnection connection;
  private final RequestMemory memory;
  private final StallDetector stallDetector;
  private final ArrayDeque<InputStream> chunks = new ArrayDeque<>();
  private long bodyBytes;
  private boolean complete;
  private @Nullable TillerException refusal;

  BodyCollector(
      RoutingContext context, LimitedConnection connection, MemoryPool pool, RequestMemory memory) {
    this.context = context;
    this.connection = connection;
    this.memory = memory;
    stallDetector =
        new StallDetector(
            pool,
            connection.getLoop(),
            () -> bodyBytes,
            () -> refuseBody(new TillerException(ErrorCode.OVERLOADED, StallDetector.REASON)));
  }

  /** Passes the whole body to {@code onBody}, which then must release the request's memory. */
  void collectBody(Consumer<InputStream> onBody) {
    context.addEndHandler(
        unused -> {
          if (!complete) {
            refuseBody(
                new TillerException(
                    ErrorCode.INVALID_REQUEST, "the connection closed before the end of the body"));
          }
        });
    context
        .request()
        .handler(this::addChunk)
        .endHandler(
            unused -> {
              if (refusal == null) {
                complete = true;
                stallDetector.finishTransfer();
                onBody.accept(new SequenceInputStream(new ChunkRemover()));
              } else {
                Problems.sendFailure(
                    context, bodyBytes > MAX_BODY_BYTES ? createSizeError() : refusal);
              }
            })
        .resume();
  }

  private void addChunk(Buffer chunk) {
    bodyBytes += chunk.length();
    if (refusal != null) {
      return;
    }
    try {
      if (bodyBytes > MAX_BODY_BYTES) {
        throw createSizeError();
      }
      memory.reserveBytes((long) chunk.length() + CHUNK_OVERHEAD_BYTES);
    } catch (TillerException exception) {
      refuseBody(exception);
      return;
    }
    chunks.add(new ByteArrayInputStream(chunk.getBytes()));
    if (chunks.size() > 1) {
      stallDetector.watchTransfer();
      connection.recordActivity();
    }
  }

  private TillerException createSizeError() {
    return new TillerException(
        ErrorCode.TOO_LARGE,
        "the request body has %d bytes but the limit is %d".formatted(bodyBytes, MAX_BODY_BYTES));
  }

  private void refuseBody(TillerException exception) {
    refusal = exception;
    chunks.clear();
    memory.releaseAll();
    stallDetector.finishTransfer();
  }

  /** Frees each chunk once it is parsed, so that its memory covers what is parsed from it. */
  @SuppressWarnings("JdkObsolete") // SequenceInputStream takes no Iterator.
  private final class ChunkRemover implements Enumeration<InputStream> {
    @Override
    public boolean hasMoreElements() {
      return !chunks.isEmpty();
    }

    @Override
    public InputStream nextElement() {
      return chunks.remove();
    }
  }
}
