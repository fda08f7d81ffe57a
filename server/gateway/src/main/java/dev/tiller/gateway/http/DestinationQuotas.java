package dev.tiller.gateway.http;

import dev.tiller.client.proxy.spi.DestinationSet;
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

  private record ShardKey(int shardId, int sizeClass) {}

  private final long maxTotalBytes;
  private final long minQuotaBytes;
  private final MemoryPool retryPool;
  private final Map<Key, Long> bytesByKey = new HashMap<>();

  /** The bytes of the requests that wait for a shard as a member of a set of several. */
  private final Map<ShardKey, Long> bytesByMember = new HashMap<>();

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
    private final Map<ShardKey, Integer> setCountsByMember = new HashMap<>();

    private Account(long requestBytes) {
      this.requestBytes = requestBytes;
    }

    /** Adds an operation, or returns false. The first request for a single shard always fits. */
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
          if (!tryAddMembers(destinations, freeBytes)) {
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

    /**
     * One unavailable shard is in many sets, so once {@code freeBytes} is low, the sets that
     * contain a shard share one minimum quota.
     */
    private boolean tryAddMembers(DestinationSet destinations, long freeBytes) {
      List<ShardKey> members = listMembers(destinations);
      if (freeBytes < maxTotalBytes / 8 && members.stream().anyMatch(this::exceedsMinQuota)) {
        return false;
      }
      for (ShardKey member : members) {
        if (setCountsByMember.merge(member, 1, Integer::sum) == 1) {
          bytesByMember.merge(member, requestBytes, Long::sum);
        }
      }
      return true;
    }

    private boolean exceedsMinQuota(ShardKey member) {
      return !setCountsByMember.containsKey(member)
          && bytesByMember.getOrDefault(member, 0L) + requestBytes
              > Math.max(requestBytes, minQuotaBytes);
    }

    private List<ShardKey> listMembers(DestinationSet destinations) {
      if (destinations.kind() != DestinationSet.Kind.SHARDS || destinations.ids().size() == 1) {
        return List.of();
      }
      int sizeClass = MemoryPool.getSizeClass(requestBytes);
      return destinations.ids().stream().map(shardId -> new ShardKey(shardId, sizeClass)).toList();
    }

    private <K> void subtractRequestBytes(Map<K, Long> byteCounts, K key) {
      byteCounts.computeIfPresent(
          key, (unused, keyBytes) -> keyBytes == requestBytes ? null : keyBytes - requestBytes);
    }

    private void releaseDestinations(DestinationSet destinations) {
      operationCounts.remove(destinations);
      subtractRequestBytes(bytesByKey, createKey(destinations));
      for (ShardKey member : listMembers(destinations)) {
        if (setCountsByMember.merge(member, -1, Integer::sum) == 0) {
          setCountsByMember.remove(member);
          subtractRequestBytes(bytesByMember, member);
        }
      }
      if (operationCounts.isEmpty()) {
        totalBytes -= requestBytes;
      }
    }

    private Key createKey(DestinationSet destinations) {
      return new Key(destinations, MemoryPool.getSizeClass(requestBytes));
    }
  }
}
