package dev.tiller.broker.server;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.HashMap;
import java.util.Map;

/** Sums the heap allocation of the process's threads. Thread-safe. */
final class HeapAllocation {
  private final ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
  private Map<Long, Long> bytesByThreadId = Map.of();
  private long totalBytes;

  /**
   * Returns the total so far. A thread that has ended counts up to the last call before its end.
   */
  synchronized long sampleTotalBytes() {
    long[] threadIds = threads.getAllThreadIds();
    long[] allocatedBytes = threads.getThreadAllocatedBytes(threadIds);
    Map<Long, Long> previousBytes = bytesByThreadId;
    bytesByThreadId = new HashMap<>();
    for (int index = 0; index < threadIds.length; index++) {
      bytesByThreadId.put(threadIds[index], allocatedBytes[index]);
      totalBytes +=
          Math.max(0, allocatedBytes[index] - previousBytes.getOrDefault(threadIds[index], 0L));
    }
    return totalBytes;
  }
}
