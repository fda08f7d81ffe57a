package dev.tiller.queue.ordering;

import dev.tiller.protocol.FeatureLevel;
import dev.tiller.queue.runtime.ShardRuntime;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;

/**
 * Decides when a queue starts a tail, and when it gives one up. A tail delivers in order of
 * arrival, which makes runs of one message. So a queue with few keys and few leases, whose rate
 * depends on long runs, keeps its messages with their keys.
 */
final class TailPolicy {
  /** While memory for keys is scarce, a tail starts at this fraction of a page of ready keys. */
  private static final int SCARCE_MEMORY_DIVISOR = 16;

  /**
   * No tail starts at this many messages per key. One ends at more, so that it does not restart.
   */
  private static final int MIN_RUN_LENGTH = 3;

  /** With this many leases at once, a queue's rate does not depend on the length of its runs. */
  private static final int MIN_PARALLEL_LEASES = 64;

  /** A tail with more keys than this is never given up. */
  private static final int MAX_COUNTED_KEYS = 32_768;

  /**
   * The age at which the ready keys of a queue with recent grants start a tail. An overload alone
   * builds a younger backlog. Even a small tail keeps the log's segments for another checkpoint, so
   * the log would grow while the disk is busiest. See journal/overload-collapse.md.
   */
  private static final int CONSUMED_AGE_TICKS = 6;

  private static final int RECENT_GRANT_TICKS = 2;

  private static final int COUNTED_KEY_BYTES = 24;

  private final ShardRuntime runtime;

  TailPolicy(ShardRuntime runtime) {
    this.runtime = runtime;
  }

  /**
   * Returns whether the queue has more ready keys than its workers will take soon. A short burst
   * starts no tail: its rows cancel in memory, and the deferred voter never receives them.
   */
  boolean shouldStartTail(QueueState queue) {
    int readyCount = queue.getReadyKeyCount();
    int pageRows = runtime.sizes.pageRows();
    boolean lagging =
        readyCount >= runtime.sizes.maxReadyKeys()
            || (readyCount > pageRows / SCARCE_MEMORY_DIVISOR
                && runtime.cachedKeyMemory.isHalfExhausted())
            || (readyCount >= pageRows
                && getReadyAgeMs(queue) >= getMinReadyAgeMs(queue)
                && !(queue.isFullyResident()
                    && needsRuns(queue, queue.counts.getMessageCount() / readyCount)));
    return lagging && runtime.catalog.hasFeatureLevel(FeatureLevel.V4);
  }

  void onTailStarted(QueueState queue) {
    QueueTail tail = queue.getTail();
    tail.setArrivalRate(queue.getReadyKeyCount(), getReadyAgeMs(queue));
    stopCounting(tail);
    tail.countedKeys = new IntOpenHashSet(0);
    tail.admitsAll = false;
  }

  /** Counts the keys of a young tail, and has all its messages admitted if there are few. */
  void onMessageAppended(QueueState queue, long routeKey) {
    QueueTail tail = queue.getTail();
    IntOpenHashSet countedKeys = tail.countedKeys;
    if (countedKeys == null) {
      return;
    }
    if (countedKeys.add((int) routeKey)) {
      runtime.cachedKeyMemory.addBytes(COUNTED_KEY_BYTES);
    }
    int keyCount = countedKeys.size();
    if (keyCount > MAX_COUNTED_KEYS
        || keyCount + queue.getReadyKeyCount() >= runtime.sizes.maxReadyKeys()
        || runtime.cachedKeyMemory.isHalfExhausted()) {
      stopCounting(tail);
    } else if (tail.waitingCount >= runtime.sizes.pageRows()
        && needsRuns(queue, tail.waitingCount / keyCount - 1)) {
      stopCounting(tail);
      tail.admitsAll = true;
    }
  }

  void stopCounting(QueueTail tail) {
    if (tail.countedKeys != null) {
      runtime.cachedKeyMemory.releaseBytes((long) tail.countedKeys.size() * COUNTED_KEY_BYTES);
      tail.countedKeys = null;
    }
  }

  private static boolean needsRuns(QueueState queue, long messagesPerKey) {
    return messagesPerKey >= MIN_RUN_LENGTH && queue.leaseCount < MIN_PARALLEL_LEASES;
  }

  private long getMinReadyAgeMs(QueueState queue) {
    long tickMs = runtime.timing.tickMs();
    long recentMs = runtime.loop.getMonotonicMs() - RECENT_GRANT_TICKS * tickMs;
    return queue.lastGrantMs > recentMs ? CONSUMED_AGE_TICKS * tickMs : tickMs;
  }

  private long getReadyAgeMs(QueueState queue) {
    return runtime.loop.getWallClockMs() - queue.getOldestStoredAtMs();
  }
}
