package dev.tiller.broker;

import dev.tiller.queue.runtime.QueueMemory;
import dev.tiller.transport.ClientLimits;

/** The division of a broker's heap among its memory budgets. */
public final class HeapBudgets {
  private HeapBudgets() {}

  static long getDefaultQueueBytes(long heapBytes) {
    return heapBytes / 100 * 45;
  }

  /** Returns the heap in use when every budget is full. Pending sends and commits are requests. */
  public static long sumMaxima(long queueMemoryBytes, long maxBufferBytes, ClientLimits limits) {
    return QueueMemory.getMaxHeapBytes(queueMemoryBytes)
        + maxBufferBytes
        + limits.requestBytes()
        + limits.httpRequestBytes()
        + limits.readBytes();
  }
}
