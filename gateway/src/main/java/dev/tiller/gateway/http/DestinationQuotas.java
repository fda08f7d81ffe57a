package dev.tiller.gateway.http;

import dev.tiller.client.proxy.DestinationSet;
import dev.tiller.transport.MemoryPool;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Bounds the memory of the requests that wait for the same destinations. They may hold as much as
 * all waiting and retrying requests leave of half the pool, so each further destination still has
 * room. Thread-safe.
 */
final class DestinationQuotas {
  /** Each size class has its own quota, so that large requests do not exclude small ones. */
  private record Key(DestinationSet destinations, int sizeClass) {}

  private final long maxTotalBytes;
  private final long minQuotaBytes;
  private final MemoryPool retryPool;
  private final Map<Key, Long> bytesByKey = new HashMap<>();
  private long totalBytes;

  DestinationQuotas(long poolBytes, MemoryPool retryPool) {
    maxTotalBytes = poolBytes / 2;
    minQuotaBytes = poolBytes / 256;
    this.retryPool = retryPool;
  }

  /** Opens the account of a request that holds {@code requestBytes}, which must be positive. */
  Account openAccount(long requestBytes) {
    return new Account(requestBytes);
  }

  /**
   * Counts a whole request for each of its destinations, since any one operation keeps its memory.
   */
  final class Account {
    private final long requestBytes;
    private final Map<DestinationSet, Integer> operationCounts = new HashMap<>();

    private Account(long requestBytes) {
      this.requestBytes = requestBytes;
    }

    /** Adds an operation, or returns false. The first request of each quota always fits. */
    boolean tryAddOperation(DestinationSet destinations) {
      synchronized (DestinationQuotas.this) {
        if (!operationCounts.containsKey(destinations)) {
          Key key = createKey(destinations);
          long newKeyBytes = bytesByKey.getOrDefault(key, 0L) + requestBytes;
          long newTotalBytes = totalBytes + (operationCounts.isEmpty() ? requestBytes : 0);
          long freeBytes = maxTotalBytes - newTotalBytes - retryPool.getChargedBytes();
          if (newKeyBytes > Math.max(freeBytes, Math.max(requestBytes, minQuotaBytes))) {
            return false;
          }
          bytesByKey.put(key, newKeyBytes);
          totalBytes = newTotalBytes;
        }
        operationCounts.merge(destinations, 1, Integer::sum);
        return true;
      }
    }

    void removeOperation(DestinationSet destinations) {
      synchronized (DestinationQuotas.this) {
        if (operationCounts.merge(destinations, -1, Integer::sum) == 0) {
          releaseDestinations(destinations);
        }
      }
    }

    /** Removes all operations, after which the account must not be used. */
    void releaseAll() {
      synchronized (DestinationQuotas.this) {
        List.copyOf(operationCounts.keySet()).forEach(this::releaseDestinations);
      }
    }

    private void releaseDestinations(DestinationSet destinations) {
      operationCounts.remove(destinations);
      bytesByKey.computeIfPresent(
          createKey(destinations),
          (key, keyBytes) -> keyBytes == requestBytes ? null : keyBytes - requestBytes);
      if (operationCounts.isEmpty()) {
        totalBytes -= requestBytes;
      }
    }

    private Key createKey(DestinationSet destinations) {
      return new Key(destinations, MemoryPool.getSizeClass(requestBytes));
    }
  }
}
