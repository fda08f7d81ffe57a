package dev.tiller.gateway.http;

import dev.tiller.client.ErrorCode;
import dev.tiller.client.TillerException;
import dev.tiller.client.proxy.ResponseBudget;
import dev.tiller.transport.ClientLimits;
import dev.tiller.transport.MemoryPool;
import org.jspecify.annotations.Nullable;

/** The heap of one API request, from its body until its reply is encoded. Thread-safe. */
final class RequestMemory implements ResponseBudget {
  /** One message, header or other value, in its API, wire and JSON forms together. */
  static final int OBJECT_BYTES = 384;

  /** A byte of a response, its copy in a string, and up to six bytes of JSON. */
  private static final int JSON_EXPANSION = 8;

  private final MemoryPool.Account account;
  private final MemoryPool retryPool;

  /** Null before the first retry, and empty if {@link #retryPool} has refused the request. */
  private MemoryPool.@Nullable Account retryAccount;

  private boolean full;
  private boolean released;
  private volatile boolean abandoned;

  RequestMemory(MemoryPool pool, MemoryPool retryPool) {
    account = pool.openAccount();
    this.retryPool = retryPool;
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

  /** Decides once for all operations, because any one of them keeps the whole request's memory. */
  @Override
  public synchronized boolean tryReserveRetryMemory() {
    if (retryAccount != null) {
      return retryAccount.getUsedBytes() > 0;
    }
    retryAccount = retryPool.openAccount();
    // An empty pool grants half its capacity, so one request of any size can outlast a failover.
    return !released
        && retryAccount.tryReserve(
            Math.min(account.getUsedBytes(), retryPool.getCapacityBytes() / 2));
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
  }
}
