package dev.tiller.queue.runtime;

import dev.tiller.transport.MemoryPool;
import java.util.List;
import java.util.stream.Stream;

/**
 * The memory of one loop's queue services. The budgets are shared with the broker's other loops.
 *
 * @param pinned what cannot be evicted: leases, blocked keys and outbox records; limits grants
 * @param outbox the part of {@code pinned} that outbox records may take
 * @param leaseReserve the leases of queues that hold little while {@code pinned} has no room for
 *     them
 * @param cachedKeys ready, parked and backed-off keys; the rest is paged in from their rows
 * @param prefetched the messages of tails from their reads until their grants
 * @param sends accepted sends until their batch commits
 * @param deliveries runs from the start of their reads until they are written to the connection
 * @param sessions cached producer sessions
 * @param subscriptions the subscriptions of workers, in addition to the other uses
 * @param work the work in progress, which uses the free part of {@code pinned}
 * @param stateCache this loop's own cache
 * @param stateFilter this loop's own filter
 * @param idempotencyFilter this loop's own filter; once used, they take half of {@code sessions}
 * @param refusedAttempts this loop's own table
 */
public record QueueMemory(
    MemoryBudget pinned,
    MemoryBudget outbox,
    MemoryBudget leaseReserve,
    MemoryBudget cachedKeys,
    MemoryBudget prefetched,
    MemoryBudget sends,
    MemoryBudget deliveries,
    MemoryBudget sessions,
    MemoryPool subscriptions,
    WorkBudgets work,
    StateCache stateCache,
    RowFilter stateFilter,
    RowFilter idempotencyFilter,
    RefusedAttempts refusedAttempts) {

  /** Twice the size of the largest subscription. */
  private static final long MIN_SUBSCRIPTION_BYTES = 64 << 20;

  /**
   * Returns the heap that the uses of {@code totalBytes} can take beyond the frames of requests,
   * which already include the accepted sends, and beyond {@link WorkMemory#getExcessBytes}.
   */
  public static long getMaxHeapBytes(long totalBytes) {
    return totalBytes - getSendBytes(totalBytes) + getSubscriptionBytes(totalBytes);
  }

  private static long getSendBytes(long totalBytes) {
    return totalBytes * 10 / 100;
  }

  /** Returns the size of the pool for subscriptions. */
  public static long getSubscriptionBytes(long totalBytes) {
    return Math.max(MIN_SUBSCRIPTION_BYTES, totalBytes / 8);
  }

  /** Divides {@code totalBytes} among the uses, and returns one instance for each loop. */
  public static List<QueueMemory> createForLoops(long totalBytes, int loopCount) {
    return createForLoops(totalBytes, loopCount, new MemoryPool(getSubscriptionBytes(totalBytes)));
  }

  /** Does the same with a pool of {@link #getSubscriptionBytes} that the caller has created. */
  public static List<QueueMemory> createForLoops(
      long totalBytes, int loopCount, MemoryPool subscriptions) {
    MemoryBudget pinned = new MemoryBudget(totalBytes * 44 / 100);
    MemoryBudget outbox = new MemoryBudget(totalBytes * 11 / 100);
    MemoryBudget leaseReserve = new MemoryBudget(totalBytes * 3 / 100);
    MemoryBudget cachedKeys = new MemoryBudget(totalBytes * 7 / 100);
    MemoryBudget prefetched = new MemoryBudget(totalBytes * 7 / 100);
    MemoryBudget sends = new MemoryBudget(getSendBytes(totalBytes));
    MemoryBudget deliveries = new MemoryBudget(totalBytes * 10 / 100);
    MemoryBudget sessions = new MemoryBudget(totalBytes * 4 / 100);
    WorkBudgets work = WorkBudgets.createForTotal(totalBytes, new WorkMemory(pinned, leaseReserve));
    long cacheBytes = totalBytes * 17 / 100 / loopCount;
    long filterBytes = totalBytes / 100 / loopCount;
    return Stream.generate(() -> new StateCache(cacheBytes))
        .limit(loopCount)
        .map(
            cache ->
                new QueueMemory(
                    pinned,
                    outbox,
                    leaseReserve,
                    cachedKeys,
                    prefetched,
                    sends,
                    deliveries,
                    sessions,
                    subscriptions,
                    work,
                    cache,
                    new RowFilter(filterBytes, null),
                    new RowFilter(2 * filterBytes, sessions.openAccount()),
                    new RefusedAttempts(filterBytes / 4)))
        .toList();
  }
}
