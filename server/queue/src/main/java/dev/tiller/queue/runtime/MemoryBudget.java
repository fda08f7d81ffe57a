package dev.tiller.queue.runtime;

import dev.tiller.transport.MemoryPool;
import java.util.concurrent.atomic.AtomicLong;

/** A limit on one use of memory, shared by all shards of a broker. Thread-safe. */
public final class MemoryBudget {
  /** An account publishes its usage in steps of this fraction of the limit, to avoid contention. */
  private static final int STEP_COUNT = 1024;

  private static final int SLICE_COUNT = 128;

  private final long limitBytes;
  private final AtomicLong totalBytes = new AtomicLong();

  MemoryBudget(long limitBytes) {
    this.limitBytes = limitBytes;
  }

  Account openAccount() {
    return new Account();
  }

  long getLimitBytes() {
    return limitBytes;
  }

  /** Returns what the accounts have published. */
  long getUsedBytes() {
    return totalBytes.get();
  }

  /** One service's usage of the budget. Owned by the service's loop. */
  public final class Account {
    private long usedBytes;
    private long publishedBytes;

    private Account() {}

    /** Records an allocation, even beyond the limit. */
    public void addBytes(long byteCount) {
      usedBytes += byteCount;
      if (Math.abs(usedBytes - publishedBytes) > limitBytes / STEP_COUNT || usedBytes == 0) {
        publishUsage();
      }
    }

    /** Undoes {@link #addBytes}. */
    public void releaseBytes(long byteCount) {
      addBytes(-byteCount);
    }

    /** Returns whether the limit is reached. An empty account may always make one allocation. */
    public boolean isExhausted() {
      return usedBytes > 0 && getTotalBytes() >= limitBytes;
    }

    /**
     * Returns whether an owner of {@code ownedBytes} must leave the rest to smaller owners. Each
     * doubling of its size lowers its limit by 1/128, and by an eighth at most.
     */
    public boolean isShareExhausted(long ownedBytes) {
      return ownedBytes > 0 && getTotalBytes() >= getShareLimit(ownedBytes);
    }

    /** Returns whether an owner of {@code ownedBytes} stays within its share if it adds more. */
    public boolean fitsInShare(long ownedBytes, long addedBytes) {
      return getTotalBytes() + addedBytes <= getShareLimit(ownedBytes + addedBytes);
    }

    /** Returns what all accounts together leave of the limit, which may be negative. */
    public long getFreeBytes() {
      return limitBytes - getTotalBytes();
    }

    /** Returns the limit of all accounts together. */
    public long getLimitBytes() {
      return limitBytes;
    }

    /** Returns the usage of all accounts together, divided by the limit. */
    public double getUsedFraction() {
      return (double) getTotalBytes() / limitBytes;
    }

    /** Returns whether twice the limit is reached. */
    public boolean isExceededTwice() {
      return getTotalBytes() >= 2 * limitBytes;
    }

    /** Returns whether half the limit is reached. */
    public boolean isHalfExhausted() {
      return usedBytes > 0 && getTotalBytes() >= limitBytes / 2;
    }

    /** Returns whether {@code byteCount} more bytes would leave half the limit unused. */
    public boolean fitsInHalf(long byteCount) {
      return getTotalBytes() + byteCount < limitBytes / 2;
    }

    void close() {
      releaseBytes(usedBytes);
    }

    private long getShareLimit(long ownedBytes) {
      return limitBytes - limitBytes / SLICE_COUNT * MemoryPool.getSizeClass(ownedBytes);
    }

    private long getTotalBytes() {
      return totalBytes.get() + usedBytes - publishedBytes;
    }

    private void publishUsage() {
      if (usedBytes != publishedBytes) {
        totalBytes.addAndGet(usedBytes - publishedBytes);
        publishedBytes = usedBytes;
      }
    }
  }
}
