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
 * <p>A quarter of it is a reserve of which each producer may hold only a little, or one message, so
 * that producers whose queues are full or unavailable cannot block the others.
 */
public final class SendBuffer {
  /** An estimate of the objects that track one send. */
  private static final int BOOKKEEPING_BYTES = 384;

  private static final int RESERVE_DIVISOR = 4;

  /** It takes this many blocked producers to exhaust the reserve. */
  private static final int RESERVE_SHARE_COUNT = 64;

  private static final long MAX_WAIT_SLICE_MS = 1000;

  private final ClientContext context;
  private final int sharedCapacityBytes;
  private final int reserveCapacityBytes;
  private final int maxReserveBytesPerProducer;
  private final Semaphore freeReserveBytes;

  /** Fair, so that a stream of small messages cannot starve a large one. */
  private final Semaphore freeSharedBytes;

  /** The space of one send. {@code quota} is null unless it comes from the reserve. */
  record Allocation(int byteCount, Semaphore source, @Nullable Semaphore quota, int quotaBytes) {
    void releaseBytes() {
      source.release(byteCount);
      if (quota != null) {
        quota.release(quotaBytes);
      }
    }
  }

  /** Creates an empty buffer of the configured size. */
  public SendBuffer(ClientContext context) {
    this.context = context;
    reserveCapacityBytes = context.getSettings().sendBufferBytes() / RESERVE_DIVISOR;
    sharedCapacityBytes = context.getSettings().sendBufferBytes() - reserveCapacityBytes;
    maxReserveBytesPerProducer = reserveCapacityBytes / RESERVE_SHARE_COUNT;
    freeReserveBytes = new Semaphore(reserveCapacityBytes);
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
    Allocation allocation =
        byteCount <= maxReserveBytesPerProducer
            ? tryAllocateReserve(byteCount, reserveQuota)
            : null;
    if (allocation != null) {
      return allocation;
    }
    long blockMs = context.mayBlock() ? context.getSettings().maxSendBlockMs() : 0;
    try {
      // The wait is divided, because the producer's own sends may free its reserve meanwhile.
      long remainingMs = blockMs;
      for (long sliceMs = 0; ; sliceMs = Math.min(2 * sliceMs + 1, MAX_WAIT_SLICE_MS)) {
        if (freeSharedBytes.tryAcquire(
            byteCount, Math.min(sliceMs, remainingMs), TimeUnit.MILLISECONDS)) {
          return new Allocation(byteCount, freeSharedBytes, null, 0);
        }
        allocation = tryAllocateReserve(byteCount, reserveQuota);
        if (allocation != null) {
          return allocation;
        }
        remainingMs -= sliceMs;
        if (remainingMs <= 0) {
          break;
        }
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

  /** A message above the quota takes all of it, and leaves half the reserve to smaller ones. */
  private @Nullable Allocation tryAllocateReserve(int byteCount, Semaphore quota) {
    int quotaBytes = Math.min(byteCount, maxReserveBytesPerProducer);
    boolean fits =
        byteCount == quotaBytes
            || freeReserveBytes.availablePermits() - byteCount >= reserveCapacityBytes / 2;
    if (fits && quota.tryAcquire(quotaBytes)) {
      if (freeReserveBytes.tryAcquire(byteCount)) {
        return new Allocation(byteCount, freeReserveBytes, quota, quotaBytes);
      }
      quota.release(quotaBytes);
    }
    return null;
  }
}
