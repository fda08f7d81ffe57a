package dev.tiller.broker;

import dev.tiller.queue.runtime.QueueMemory;
import dev.tiller.transport.ClientHeap;
import dev.tiller.transport.ClientLimits;

/** The division of a broker's heap among its memory budgets. */
public final class HeapBudgets {
  private static final int MAX_USED_PERCENT = 94;

  private HeapBudgets() {}

  static long getDefaultQueueBytes(long heapBytes) {
    return heapBytes / 100 * 45;
  }

  /**
   * Returns the capacity of the {@link ClientHeap}: what queues and write buffers leave, and at
   * least the sum of its pools.
   */
  static long getClientHeapBytes(long queueMemoryBytes, long maxBufferBytes, ClientLimits limits) {
    long spareBytes =
        limits.heapBytes() / 100 * MAX_USED_PERCENT
            - sumMaxima(queueMemoryBytes, maxBufferBytes, limits);
    return QueueMemory.getSubscriptionBytes(queueMemoryBytes)
        + sumRequestPools(limits)
        + Math.max(0, spareBytes);
  }

  /** Returns the heap in use when every budget is full. Pending sends and commits are requests. */
  public static long sumMaxima(long queueMemoryBytes, long maxBufferBytes, ClientLimits limits) {
    return QueueMemory.getMaxHeapBytes(queueMemoryBytes) + maxBufferBytes + sumRequestPools(limits);
  }

  private static long sumRequestPools(ClientLimits limits) {
    return limits.requestBytes() + limits.httpRequestBytes() + limits.readBytes();
  }
}
