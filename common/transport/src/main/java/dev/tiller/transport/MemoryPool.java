package dev.tiller.transport;

import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A bound on memory that clients share. Each doubling of an account's size makes another 1/32 of
 * the capacity unavailable to it, so large accounts cannot take the memory of small ones.
 * Thread-safe.
 */
public final class MemoryPool {
  /** Accounts are charged in whole steps. The remainder is part of their owner's fixed cost. */
  public static final int STEP_BYTES = 4096;

  private static final int SLICE_COUNT = 32;

  private final LongSupplier capacity;

  /** A pool that is charged too, and that other pools share. */
  private final @Nullable MemoryPool parent;

  private final AtomicLong chargedBytes = new AtomicLong();
  private final AtomicLong refusalCount = new AtomicLong();

  /** Creates a pool of which one account can always get half while the others are empty. */
  public MemoryPool(long capacityBytes) {
    this(() -> capacityBytes, null);
  }

  MemoryPool(LongSupplier capacity, @Nullable MemoryPool parent) {
    this.capacity = capacity;
    this.parent = parent;
  }

  /** Returns how often {@link #STEP_BYTES} doubles within {@code byteCount}, from 0 to 16. */
  public static int getSizeClass(long byteCount) {
    return Math.min(SLICE_COUNT / 2, 63 - Long.numberOfLeadingZeros((byteCount / STEP_BYTES) | 1));
  }

  public Account openAccount() {
    return new Account(STEP_BYTES);
  }

  /** Opens an account that is charged for every byte, for an owner that has no fixed cost. */
  public Account openExactAccount() {
    return new Account(1);
  }

  public long getCapacityBytes() {
    return capacity.getAsLong();
  }

  public long getChargedBytes() {
    return chargedBytes.get();
  }

  public long getRefusalCount() {
    return refusalCount.get();
  }

  public boolean isHalfFull() {
    return chargedBytes.get() >= capacity.getAsLong() / 2
        || (parent != null && parent.isHalfFull());
  }

  private boolean tryCharge(long byteCount, long accountBytes) {
    long capacityBytes = capacity.getAsLong();
    long limitBytes = capacityBytes - capacityBytes / SLICE_COUNT * getSizeClass(accountBytes);
    long previousBytes;
    do {
      previousBytes = chargedBytes.get();
      if (previousBytes + byteCount > limitBytes) {
        refusalCount.incrementAndGet();
        return false;
      }
    } while (!chargedBytes.compareAndSet(previousBytes, previousBytes + byteCount));
    if (parent != null && !parent.tryCharge(byteCount, accountBytes)) {
      chargedBytes.addAndGet(-byteCount);
      refusalCount.incrementAndGet();
      return false;
    }
    return true;
  }

  private void refundBytes(long byteCount) {
    chargedBytes.addAndGet(-byteCount);
    if (parent != null) {
      parent.refundBytes(byteCount);
    }
  }

  /** The usage of one connection or request. Not thread-safe. */
  public final class Account {
    private final int stepBytes;
    private long usedBytes;

    private Account(int stepBytes) {
      this.stepBytes = stepBytes;
    }

    public long getUsedBytes() {
      return usedBytes;
    }

    /** Adds {@code byteCount} to the account, or returns false and changes nothing. */
    public boolean tryReserve(long byteCount) {
      long newBytes = usedBytes + byteCount;
      long charge = roundDown(newBytes) - roundDown(usedBytes);
      if (charge > 0 && !tryCharge(charge, newBytes)) {
        return false;
      }
      usedBytes = newBytes;
      return true;
    }

    /** Sets the account's size. A decrease always succeeds. */
    public boolean tryResize(long newBytes) {
      if (newBytes > usedBytes) {
        return tryReserve(newBytes - usedBytes);
      }
      releaseBytes(usedBytes - newBytes);
      return true;
    }

    /** Undoes a reservation of {@code byteCount}. */
    public void releaseBytes(long byteCount) {
      long refund = roundDown(usedBytes) - roundDown(usedBytes - byteCount);
      usedBytes -= byteCount;
      if (refund > 0) {
        refundBytes(refund);
      }
    }

    public void releaseAll() {
      releaseBytes(usedBytes);
    }

    private long roundDown(long byteCount) {
      return byteCount & -stepBytes;
    }
  }
}
