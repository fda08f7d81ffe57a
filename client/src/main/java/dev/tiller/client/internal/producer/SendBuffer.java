package dev.tiller.client.internal.producer;

import dev.tiller.client.ErrorCode;
import dev.tiller.client.TillerException;
import dev.tiller.client.internal.ClientContext;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/** Bounds the memory of the unresolved sends of all producers of a client. Thread-safe. */
public final class SendBuffer {
  /** An estimate of the objects that track one send. */
  private static final int BOOKKEEPING_BYTES = 384;

  private final ClientContext context;
  private final int capacityBytes;

  /** Fair, so that a stream of small messages cannot starve a large one. */
  private final Semaphore freeBytes;

  /** Creates an empty buffer of the configured size. */
  public SendBuffer(ClientContext context) {
    this.context = context;
    capacityBytes = context.getSettings().sendBufferBytes();
    freeBytes = new Semaphore(capacityBytes, true);
  }

  /**
   * Reserves space, waiting for it except on the loop's thread. A message larger than the buffer
   * takes all of it.
   *
   * @return the amount to release
   * @throws TillerException if there is no space
   */
  int reserveBytes(int messageBytes) {
    int reservedBytes = Math.min(messageBytes + BOOKKEEPING_BYTES, capacityBytes);
    long blockMs = context.isLoopThread() ? 0 : context.getSettings().maxSendBlockMs();
    try {
      if (freeBytes.tryAcquire(reservedBytes, blockMs, TimeUnit.MILLISECONDS)) {
        return reservedBytes;
      }
    } catch (InterruptedException exception) {
      Thread.currentThread().interrupt();
      throw new TillerException(ErrorCode.UNAVAILABLE, "the sending thread was interrupted");
    }
    throw new TillerException(
        ErrorCode.OVERLOADED,
        "the send buffer of %d bytes stayed full for %d ms".formatted(capacityBytes, blockMs));
  }

  void releaseBytes(int reservedBytes) {
    freeBytes.release(reservedBytes);
  }
}
