package dev.tiller.transport;

import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BiConsumer;
import java.util.function.LongSupplier;

/**
 * The part of a broker's heap that clients can fill. Its pools together get what connections and
 * caches leave. Thread-safe.
 */
public final class ClientHeap {
  /** Connections leave this much to the pools even if the caches are full. */
  private static final long MIN_POOL_BYTES = 32 << 20;

  /** What they leave beside the present caches, so that the largest request fits. */
  private static final long PREFERRED_POOL_BYTES = 2L * ClientLimits.MAX_RESERVATION_BYTES;

  private final long capacityBytes;
  private final ConnectionMemory connections;
  private final BiConsumer<String, MemoryPool> poolListener;
  private final List<LongSupplier> caches = new CopyOnWriteArrayList<>();
  private final MemoryPool allPools = new MemoryPool(this::getPoolBytes, null);

  /**
   * Creates a budget.
   *
   * @param maxCacheBytes the sum of the caches' own limits
   * @param poolListener receives each new pool with its name
   */
  public ClientHeap(
      long capacityBytes, long maxCacheBytes, BiConsumer<String, MemoryPool> poolListener) {
    this.capacityBytes = capacityBytes;
    this.poolListener = poolListener;
    connections = new ConnectionMemory(() -> getMaxConnectionBytes(maxCacheBytes));
  }

  /** Returns a budget under which only the limits of each pool and kind of connection apply. */
  public static ClientHeap createUnlimited() {
    return new ClientHeap(Long.MAX_VALUE, 0, (name, pool) -> {});
  }

  /** Counts a cache, whose current size any thread can read from {@code usedBytes}. */
  public void addCache(LongSupplier usedBytes) {
    caches.add(usedBytes);
  }

  /** Creates a pool of heap memory. */
  public MemoryPool createPool(String name, long maxBytes) {
    return registerPool(name, new MemoryPool(() -> maxBytes, allPools));
  }

  /** Creates a pool of memory outside the heap, which only {@code maxBytes} limits. */
  public MemoryPool createDirectPool(String name, long maxBytes) {
    return registerPool(name, new MemoryPool(maxBytes));
  }

  /** Creates the slots of a kind of connection, each of which needs {@code connectionBytes}. */
  public ConnectionSlots createSlots(int maxCount, int connectionBytes) {
    return new ConnectionSlots(maxCount, connectionBytes, connections);
  }

  private MemoryPool registerPool(String name, MemoryPool pool) {
    poolListener.accept(name, pool);
    return pool;
  }

  private long getPoolBytes() {
    return capacityBytes - connections.getUsedBytes() - getCacheBytes();
  }

  private long getMaxConnectionBytes(long maxCacheBytes) {
    long reservedBytes =
        Math.max(maxCacheBytes + MIN_POOL_BYTES, getCacheBytes() + PREFERRED_POOL_BYTES);
    return Math.max(capacityBytes / 8, capacityBytes - reservedBytes);
  }

  private long getCacheBytes() {
    long cacheBytes = 0;
    for (LongSupplier cache : caches) {
      cacheBytes += cache.getAsLong();
    }
    return cacheBytes;
  }
}
