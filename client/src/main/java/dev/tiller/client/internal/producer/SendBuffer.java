package dev.tiller.client.internal.producer;

import dev.tiller.client.ErrorCode;
import dev.tiller.client.TillerException;
import dev.tiller.client.internal.ClientContext;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the memory of the unresolved sends of all producers of a client. Thread-safe.
 *
 * <p>A quarter of it is a reserve of which each producer may hold only a little, so that producers
 * whose queues are full or unavailable cannot block the others.
 */
public final class SendBuffer {
  /** An estimate of the objects that track one send. */
  private static final int BOOKKEEPING_BYTES = 384;

  private static final int RESERVE_DIVISOR = 4;

  /** It takes this many blocked producers to exhaust the reserve. */
  private static final int RESERVE_SHARE_COUNT = 64;

  private final ClientContext context;
  private final int sharedCapacityBytes;
  private final int maxReserveBytesPerProducer;
  private final Semaphore freeReserveBytes;

  /** Fair, so that a stream of small messages cannot starve a large one. */
  private final Semaphore freeSharedBytes;

  /** The space of one send. {@code quota} is null unless it comes from the reserve. */
  record Allocation(int byteCount, Semaphore source, @Nullable Semaphore quota) {
    void releaseBytes() {
      source.release(byteCount);
      if (quota != null) {
        quota.release(byteCount);
      }
    }
  }

  /** Creates an empty buffer of the configured size. */
  public SendBuffer(ClientContext context) {
    this.context = context;
    int reserveBytes = context.getSettings().sendBufferBytes() / RESERVE_DIVISOR;
    sharedCapacityBytes = context.getSettings().sendBufferBytes() - reserveBytes;
    maxReserveBytesPerProducer = reserveBytes / RESERVE_SHARE_COUNT;
    freeReserveBytes = new Semaphore(reserveBytes);
    freeSharedBytes = new Semaphore(sharedCapacityBytes, true);
  }

  /** Returns a new producer's limit on its use of the reserve. */
  Semaphore createReserveQuota() {
    return new Semaphore(maxReserveBytesPerProducer);
  }

  /**
   * Allocates space, waiting for it except in a callback. A message larger than the shared part
   * takes all of that part.
   *
   * @throws TillerException if there is no space
   */
  Allocation allocateBytes(int messageBytes, Semaphore reserveQuota) {
    int byteCount = Math.min(messageBytes + BOOKKEEPING_BYTES, sharedCapacityBytes);
    if (reserveQuota.tryAcquire(byteCount)) {
      if (freeReserveBytes.tryAcquire(byteCount)) {
        return new Allocation(byteCount, freeReserveBytes, reserveQuota);
      }
      reserveQuota.release(byteCount);
    }
    long blockMs = context.mayBlock() ? context.getSettings().maxSendBlockMs() : 0;
    try {
      if (freeSharedBytes.tryAcquire(byteCount, blockMs, TimeUnit.MILLISECONDS)) {
        return new Allocation(byteCount, freeSharedBytes, null);
      }
    } catch (InterruptedException exception) {
      Thread.currentThread().interrupt();
      throw new TillerException(ErrorCode.UNAVAILABLE, "the sending thread was interrupted");
    }
    throw new TillerException(
        ErrorCode.OVERLOADED,
        "the send buffer of %d bytes stayed full for %d ms"
            .formatted(context.getSettings().sendBufferBytes(), blockMs));
  }
}
