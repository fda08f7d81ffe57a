package dev.tiller.queue.runtime;

import java.util.concurrent.atomic.AtomicLong;

/**
 * The heap of all {@link WorkBudgets} of a broker. They have no share of their own, but use what
 * the budget for pinned memory leaves free. Thread-safe.
 */
public final class WorkMemory {
  private final MemoryBudget pinned;
  private final MemoryBudget leaseReserve;
  private final AtomicLong reservedBytes = new AtomicLong();

  WorkMemory(MemoryBudget pinned, MemoryBudget leaseReserve) {
    this.pinned = pinned;
    this.leaseReserve = leaseReserve;
  }

  /**
   * Returns the bytes of work and of the lease reserve that the free pinned memory does not cover.
   * The broker must take them from another budget.
   */
  public long getExcessBytes() {
    return Math.max(0, -getFreeBytes());
  }

  boolean isExhausted() {
    return getFreeBytes() <= 0;
  }

  void addBytes(long byteCount) {
    reservedBytes.addAndGet(byteCount);
  }

  private long getFreeBytes() {
    return Math.max(0, pinned.getLimitBytes() - pinned.getUsedBytes())
        - leaseReserve.getUsedBytes()
        - reservedBytes.get();
  }
}
