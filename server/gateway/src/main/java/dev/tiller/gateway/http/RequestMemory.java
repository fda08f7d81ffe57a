package dev.tiller.gateway.http;

import dev.tiller.client.ErrorCode;
import dev.tiller.client.TillerException;
import dev.tiller.client.proxy.spi.DestinationSet;
import dev.tiller.client.proxy.spi.ResponseBudget;
import dev.tiller.transport.ClientLimits;
import dev.tiller.transport.MemoryPool;
import org.jspecify.annotations.Nullable;

/** The heap of one API request, from its body until its reply is encoded. Thread-safe. */
final class RequestMemory implements ResponseBudget {
  /** One message, header or other value, in its API, wire and JSON forms together. */
  static final int OBJECT_BYTES = 384;

  /** A byte of a response, its copy in a string, and up to six bytes of JSON. */
  private static final int JSON_EXPANSION = 8;

  private final MemoryPool pool;
  private final MemoryPool.Account account;
  private final MemoryPool retryPool;
  private final DestinationQuotas quotas;

  /**
   * Null before the first use of a quota, and once {@link #retryPool} counts the request instead.
   */
  private DestinationQuotas.@Nullable Account quotaAccount;

  /**
   * Null before the first retry, and empty if {@link #retryPool} or a quota has refused the
   * request.
   */
  private MemoryPool.@Nullable Account retryAccount;

  private boolean full;
  private boolean released;
  private volatile boolean abandoned;

  RequestMemory(MemoryPool pool, MemoryPool retryPool, DestinationQuotas quotas) {
    this.pool = pool;
    account = pool.openAccount();
    this.retryPool = retryPool;
    this.quotas = quotas;
  }

  synchronized long getUsedBytes() {
    return account.getUsedBytes();
  }

  /** Adds {@code byteCount}, or throws the request's refusal. */
  synchronized void reserveBytes(long byteCount) {
    long totalBytes = account.getUsedBytes() + byteCount;
    if (totalBytes > ClientLimits.MAX_RESERVATION_BYTES) {
      throw new TillerException(
          ErrorCode.TOO_LARGE,
          "the request and its reply need %d bytes of memory but the limit is %d"
              .formatted(totalBytes, ClientLimits.MAX_RESERVATION_BYTES));
    }
    if (released || !account.tryReserve(byteCount)) {
      throw new TillerException(
          ErrorCode.OVERLOADED, "the broker's memory for HTTP requests is full");
    }
    full = totalBytes >= ClientLimits.MAX_RESERVATION_BYTES / 2;
  }

  @Override
  public void reserveResponse(long contentBytes, long objectCount) {
    reserveBytes(contentBytes * JSON_EXPANSION + objectCount * OBJECT_BYTES);
  }

  @Override
  public synchronized boolean isFull() {
    return full;
  }

  @Override
  public boolean isAbandoned() {
    return abandoned;
  }

  @Override
  public boolean isUnderPressure() {
    return pool.getChargedBytes() > pool.getCapacityBytes() / 4;
  }

  /** Decides once for all operations, because any one of them keeps the whole request's memory. */
  @Override
  public synchronized boolean tryReserveRetryMemory() {
    if (retryAccount != null) {
      return retryAccount.getUsedBytes() > 0;
    }
    retryAccount = retryPool.openAccount();
    // An empty pool grants half its capacity, so one request of any size can outlast a failover.
    boolean reserved =
        !released
            && retryAccount.tryReserve(
                Math.min(account.getUsedBytes(), retryPool.getCapacityBytes() / 2));
    if (reserved) {
      // The shard that fails may be that of the producer or lease, and its destinations healthy.
      releaseQuotas();
    }
    return reserved;
  }

  @Override
  public synchronized boolean tryAcquireDestinations(DestinationSet destinations) {
    if (released) {
      return false;
    }
    if (retryAccount != null && retryAccount.getUsedBytes() > 0) {
      return true;
    }
    if (quotaAccount == null) {
      quotaAccount = quotas.openAccount(account.getUsedBytes());
    }
    boolean acquired = quotaAccount.tryAddOperation(destinations);
    if (!acquired) {
      // The successors of a refused commit get UNAVAILABLE instead of SEQUENCE_GAP only if the
      // request has no retry memory.
      retryAccount = retryPool.openAccount();
    }
    return acquired;
  }

  @Override
  public synchronized void releaseDestinations(DestinationSet destinations) {
    if (quotaAccount != null) {
      quotaAccount.removeOperation(destinations);
    }
  }

  void markAbandoned() {
    abandoned = true;
  }

  /** Releases everything. An operation that outlives the request can reserve no more. */
  synchronized void releaseAll() {
    released = true;
    account.releaseAll();
    if (retryAccount != null) {
      retryAccount.releaseAll();
    }
    releaseQuotas();
  }

  private void releaseQuotas() {
    if (quotaAccount != null) {
      quotaAccount.releaseAll();
      quotaAccount = null;
    }
  }
}
