package dev.tiller.broker.request;

import dev.tiller.broker.connection.FrameSize;
import dev.tiller.protocol.wire.Request;
import dev.tiller.transport.MemoryPool;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * The memory of one frame of a client. Each request has slices of the frame, so the content stays
 * reserved until the last request is released. Each call's own part lasts until its response.
 */
final class FrameReservation {
  private final BrokerLoop connectionLoop;
  private final MemoryPool.Account account;
  private final long contentBytes;
  private final AtomicInteger referenceCount;

  /** Takes over {@code reservedBytes} of {@code account} for at least one request. */
  FrameReservation(
      BrokerLoop connectionLoop,
      MemoryPool.Account account,
      long reservedBytes,
      List<Request> requests) {
    this.connectionLoop = connectionLoop;
    this.account = account;
    long callBytes = 0;
    for (Request request : requests) {
      callBytes += getCallBytes(request);
    }
    contentBytes = reservedBytes - callBytes;
    referenceCount = new AtomicInteger(requests.size());
  }

  /** A subscription has no end, so the shard's memory covers its call instead. */
  static int getCallBytes(Request request) {
    return request.hasSubscribe() ? 0 : FrameSize.CALL_BYTES;
  }

  /** Call it once per request, on {@code currentLoop}. */
  void releaseRequest(BrokerLoop currentLoop) {
    if (referenceCount.decrementAndGet() == 0) {
      currentLoop.runOn(connectionLoop, () -> account.releaseBytes(contentBytes));
    }
  }

  /** Call it once per request, on the connection's loop. */
  void releaseCall(int callBytes) {
    account.releaseBytes(callBytes);
  }
}
