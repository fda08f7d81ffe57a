package dev.tiller.broker.request;

import dev.tiller.broker.connection.FrameSize;
import dev.tiller.protocol.packed.ProtobufRequest;
import dev.tiller.protocol.packed.RequestBody;
import dev.tiller.protocol.packed.SubscriptionUpdate;
import dev.tiller.transport.MemoryPool;
import dev.tiller.transport.buffer.SharedBuffer;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * A received frame and its memory. Each request has slices of the frame, so it stays retained and
 * reserved until the last request is released. Each call's own part lasts until its response.
 */
final class FrameReservation {
  private final BrokerLoop connectionLoop;

  /** Empty after the release, because a large frame is on the heap. */
  private SharedBuffer frame;

  /** Null for the frame of a broker. */
  private final MemoryPool.@Nullable Account account;

  private final AtomicInteger unreleasedCount = new AtomicInteger();
  private long contentBytes;

  FrameReservation(
      BrokerLoop connectionLoop, SharedBuffer frame, MemoryPool.@Nullable Account account) {
    this.connectionLoop = connectionLoop;
    this.frame = frame;
    this.account = account;
  }

  /**
   * A subscription has no end, so the shard's memory covers its call instead. The call of an update
   * ends when its request is released.
   */
  static int getCallBytes(RequestBody body) {
    return body instanceof SubscriptionUpdate || ProtobufRequest.unwrapRequest(body).hasSubscribe()
        ? 0
        : FrameSize.CALL_BYTES;
  }

  /** Retains the frame, and takes over {@code reservedBytes} for at least one undispatched call. */
  void retainFrame(List<ConnectionCall> calls, long reservedBytes) {
    frame.retain();
    contentBytes = reservedBytes;
    for (ConnectionCall call : calls) {
      contentBytes -= getCallBytes(call.getBody());
    }
    unreleasedCount.set(calls.size());
  }

  /** Call it once per request, on {@code currentLoop}. */
  void releaseRequest(BrokerLoop currentLoop) {
    if (unreleasedCount.decrementAndGet() == 0) {
      frame.release();
      frame = SharedBuffer.EMPTY;
      if (account != null) {
        currentLoop.runOn(connectionLoop, () -> releaseBytes(contentBytes));
      }
    }
  }

  /** Call it on the connection's loop. */
  void releaseBytes(long byteCount) {
    if (account != null) {
      account.releaseBytes(byteCount);
    }
  }
}
