package dev.tiller.broker.request;

import io.micrometer.core.instrument.Counter;
import java.util.concurrent.atomic.AtomicLong;

/** A bound on bytes in use, which the last reservation of each thread may exceed. Thread-safe. */
final class ByteBudget {
  private final long maxBytes;
  private final Counter refusals;
  private final AtomicLong usedBytes = new AtomicLong();

  ByteBudget(long maxBytes, Counter refusals) {
    this.maxBytes = maxBytes;
    this.refusals = refusals;
  }

  boolean tryReserve(int byteCount) {
    if (usedBytes.get() >= maxBytes) {
      refusals.increment();
      return false;
    }
    usedBytes.addAndGet(byteCount);
    return true;
  }

  void release(int byteCount) {
    usedBytes.addAndGet(-byteCount);
  }
}
