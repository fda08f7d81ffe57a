package dev.tiller.gateway.http;

import dev.tiller.client.ErrorCode;
import dev.tiller.client.TillerException;
import dev.tiller.protocol.Limits;
import io.vertx.core.buffer.Buffer;
import io.vertx.ext.web.RoutingContext;
import java.io.ByteArrayInputStream;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Buffers one request's body, whatever its content type, within a budget that all requests share. A
 * refused body is read to its end and dropped, so that the caller can read the refusal.
 */
final class BodyCollector {
  private static final int MAX_BODY_BYTES = Limits.MAX_REQUEST_FRAME_BYTES;

  private final Semaphore budgetBytes;
  private final List<InputStream> chunks = new ArrayList<>();
  private int reservedBytes;
  private boolean complete;
  private @Nullable TillerException refusal;

  BodyCollector(Semaphore budgetBytes) {
    this.budgetBytes = budgetBytes;
  }

  /** Passes the whole body to {@code onBody}, which must lead to {@link #releaseBudget}. */
  void collectBody(RoutingContext context, Consumer<InputStream> onBody) {
    context.addEndHandler(
        unused -> {
          if (!complete) {
            refuseBody(
                ErrorCode.INVALID_REQUEST, "the connection closed before the end of the body");
          }
        });
    context
        .request()
        .handler(this::addChunk)
        .endHandler(
            unused -> {
              if (refusal == null) {
                complete = true;
                onBody.accept(new SequenceInputStream(Collections.enumeration(chunks)));
                chunks.clear();
              } else {
                Problems.sendFailure(context, refusal);
              }
            })
        .resume();
  }

  void releaseBudget() {
    budgetBytes.release(reservedBytes);
    reservedBytes = 0;
  }

  private void addChunk(Buffer chunk) {
    if (refusal != null) {
      return;
    }
    if (chunk.length() > MAX_BODY_BYTES - reservedBytes) {
      refuseBody(
          ErrorCode.TOO_LARGE,
          "the request body is larger than the limit of " + MAX_BODY_BYTES + " bytes");
    } else if (budgetBytes.tryAcquire(chunk.length())) {
      reservedBytes += chunk.length();
      chunks.add(new ByteArrayInputStream(chunk.getBytes()));
    } else {
      refuseBody(ErrorCode.OVERLOADED, "the broker's memory for HTTP request bodies is full");
    }
  }

  private void refuseBody(ErrorCode code, String detail) {
    refusal = new TillerException(code, detail);
    chunks.clear();
    releaseBudget();
  }
}
