package dev.tiller.queue.runtime;

import static com.google.common.base.Preconditions.checkState;

import java.util.ArrayDeque;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A limit on the memory of one kind of work in progress, shared by all shards of a broker. Work
 * reserves its bytes before it reads or creates them. A reservation starts while the limit is not
 * reached, whatever its size, so the budget is exceeded by at most one. Small reservations have a
 * quarter of the budget to themselves, and never wait behind large ones. Thread-safe.
 *
 * <p>While the {@link WorkMemory} is exhausted, the limit is the lower {@code guaranteedBytes}.
 *
 * <p>Work that holds a reservation must not wait for another of the same budget.
 */
public final class WorkBudget {
  /** The size of the largest small reservation. */
  public static final int MAX_SMALL_BYTES = 64 << 10;

  private final Pool smallPool;
  private final Pool largePool;

  WorkBudget(long limitBytes, long guaranteedBytes, WorkMemory memory) {
    smallPool = new Pool(limitBytes / 4, guaranteedBytes / 4, memory);
    largePool =
        new Pool(limitBytes - limitBytes / 4, guaranteedBytes - guaranteedBytes / 4, memory);
  }

  Account openAccount(Executor loop) {
    return new Account(new PoolAccount(smallPool, loop), new PoolAccount(largePool, loop));
  }

  /** Returns the bytes that all accounts have reserved. */
  public long getReservedBytes() {
    return smallPool.usedBytes.get() + largePool.usedBytes.get();
  }

  /** One service's reservations. Owned by the service's loop. */
  public static final class Account {
    private final PoolAccount small;
    private final PoolAccount large;

    private Account(PoolAccount small, PoolAccount large) {
      this.small = small;
      this.large = large;
    }

    /**
     * Passes a reservation to {@code task}, inline if the budget has room. Otherwise the waiting
     * shards take turns, and each one's tasks of a size class run in order.
     */
    public void reserveBytes(long byteCount, Consumer<Reservation> task) {
      (byteCount <= MAX_SMALL_BYTES ? small : large).reserveBytes(byteCount, task);
    }

    /**
     * Returns a reservation, or null. It leaves a quarter of the budget to {@link #reserveBytes},
     * and as much of the rest to other shards as this one holds.
     */
    public @Nullable Reservation tryReserveBytes(long byteCount) {
      Reservation reservation =
          byteCount <= MAX_SMALL_BYTES ? small.tryReserveBytes(byteCount) : null;
      return reservation != null ? reservation : large.tryReserveBytes(byteCount);
    }

    /** Releases all reservations, and discards the waiting tasks. */
    void close() {
      small.close();
      large.close();
    }
  }

  /** The bytes of one unit of work. Owned by its account's loop. */
  public static final class Reservation {
    private final PoolAccount account;
    private long byteCount;
    private boolean released;

    private Reservation(PoolAccount account, long byteCount) {
      this.account = account;
      this.byteCount = byteCount;
      account.reservedBytes += byteCount;
    }

    public long getByteCount() {
      return byteCount;
    }

    /** Replaces the estimate by the actual size, even beyond the limit. It runs no task inline. */
    public void resize(long newByteCount) {
      checkState(!released, "the reservation has been released");
      account.addBytes(newByteCount - byteCount);
      byteCount = newByteCount;
    }

    /** Ends the reservation. It runs no task inline. */
    public void release() {
      resize(0);
      released = true;
    }
  }

  private record Waiter(PoolAccount account, long byteCount, Consumer<Reservation> task) {}

  /** The part of the budget for one size class. Only waiting takes its lock. */
  private static final class Pool {
    final AtomicLong usedBytes = new AtomicLong();
    private final long limitBytes;
    private final long guaranteedBytes;
    private final WorkMemory memory;

    /** The first waiter of each account. */
    private final ArrayDeque<Waiter> waiters = new ArrayDeque<>();

    private volatile boolean hasWaiters;

    Pool(long limitBytes, long guaranteedBytes, WorkMemory memory) {
      this.limitBytes = limitBytes;
      this.guaranteedBytes = guaranteedBytes;
      this.memory = memory;
    }

    /** It is positive, so a waiter always has a holder in this pool whose release admits it. */
    long getCurrentLimitBytes() {
      return memory.isExhausted() ? guaranteedBytes : limitBytes;
    }

    boolean tryAddBytes(long byteCount, long thresholdBytes) {
      for (long used = usedBytes.get(); used < thresholdBytes; used = usedBytes.get()) {
        if (usedBytes.compareAndSet(used, used + byteCount)) {
          memory.addBytes(byteCount);
          return true;
        }
      }
      return false;
    }

    void addBytes(long byteCount) {
      usedBytes.addAndGet(byteCount);
      memory.addBytes(byteCount);
      if (byteCount < 0 && hasWaiters) {
        admitWaiters();
      }
    }

    synchronized void addWaiter(Waiter waiter) {
      waiters.add(waiter);
      hasWaiters = true;
      // A release since the waiter's attempt may have seen no waiters.
      admitWaiters();
    }

    /** Returns false if {@code waiter} has already been admitted. */
    synchronized boolean removeWaiter(Waiter waiter) {
      return waiters.remove(waiter);
    }

    private synchronized void admitWaiters() {
      while (!waiters.isEmpty()
          && tryAddBytes(waiters.getFirst().byteCount(), getCurrentLimitBytes())) {
        PoolAccount account = waiters.remove().account();
        account.loop.execute(account::runFirstWaiter);
      }
      hasWaiters = !waiters.isEmpty();
    }
  }

  /** One account's part of a pool. */
  private static final class PoolAccount {
    final Executor loop;
    long reservedBytes;
    private final Pool pool;
    private final ArrayDeque<Waiter> waiters = new ArrayDeque<>(0);
    private boolean closed;

    PoolAccount(Pool pool, Executor loop) {
      this.pool = pool;
      this.loop = loop;
    }

    void reserveBytes(long byteCount, Consumer<Reservation> task) {
      if (closed) {
        return;
      }
      if (waiters.isEmpty()
          && !pool.hasWaiters
          && pool.tryAddBytes(byteCount, pool.getCurrentLimitBytes())) {
        task.accept(new Reservation(this, byteCount));
        return;
      }
      waiters.add(new Waiter(this, byteCount, task));
      if (waiters.size() == 1) {
        pool.addWaiter(waiters.getFirst());
      }
    }

    @Nullable Reservation tryReserveBytes(long byteCount) {
      long limitBytes = pool.getCurrentLimitBytes();
      long thresholdBytes = limitBytes - limitBytes / 4 - reservedBytes;
      return !closed && pool.tryAddBytes(byteCount, thresholdBytes)
          ? new Reservation(this, byteCount)
          : null;
    }

    void addBytes(long byteCount) {
      if (!closed && byteCount != 0) {
        reservedBytes += byteCount;
        pool.addBytes(byteCount);
      }
    }

    void runFirstWaiter() {
      if (!closed) {
        Waiter waiter = waiters.remove();
        if (!waiters.isEmpty()) {
          pool.addWaiter(waiters.getFirst());
        }
        waiter.task().accept(new Reservation(this, waiter.byteCount()));
      }
    }

    void close() {
      Waiter first = waiters.peek();
      if (first != null && !pool.removeWaiter(first)) {
        reservedBytes += first.byteCount();
      }
      waiters.clear();
      addBytes(-reservedBytes);
      closed = true;
    }
  }
}
