package dev.tiller.broker.request;

import java.util.concurrent.atomic.AtomicLong;

/** A bound on bytes in use, which the last reservation of each thread may exceed. Thread-safe. */
final class ByteBudget {
  private final long maxBytes;
  private final AtomicLong usedBytes = new AtomicLong();

  ByteBudget(long maxBytes) {
    this.maxBytes = maxBytes;
  }

  boolean tryReserve(int byteCount) {
    if (byteCount == 0) {
      return true;
    }
    if (usedBytes.get() >= maxBytes) {
      return false;
    }
    usedBytes.addAndGet(byteCount);
    return true;
  }

  void release(int byteCount) {
    if (byteCount > 0) {
      usedBytes.addAndGet(-byteCount);
    }
  }
}
