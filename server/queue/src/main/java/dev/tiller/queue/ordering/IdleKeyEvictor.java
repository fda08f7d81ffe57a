package dev.tiller.queue.ordering;

import dev.tiller.queue.runtime.CoalescingTimer;
import dev.tiller.queue.runtime.ShardComponent;
import dev.tiller.queue.runtime.ShardRuntime;
import java.util.ArrayDeque;

/**
 * Evicts the ready keys of queues that nobody consumes, so that they leave the broker's key cache
 * to the others. Each queue keeps one key, whose grant makes {@link KeyPager} load the rest. So
 * does a page of further messages, unless they join a tail.
 */
public final class IdleKeyEvictor implements ShardComponent {
  /** Eviction starts at this fraction of the cache. From a half, every queue's limits fall. */
  private static final double MIN_USED_FRACTION = 0.25;

  /** A queue that has never had a worker is idle after this many ticks. */
  private static final int UNSUBSCRIBED_IDLE_TICKS = 2;

  /** Any other is idle after this many without a lease, so that rare polls cause few scans. */
  private static final int SUBSCRIBED_IDLE_TICKS = 60;

  private final ShardRuntime runtime;
  private final KeyTable keys;
  private final CoalescingTimer timer;
  private final ArrayDeque<QueueState> idleQueues = new ArrayDeque<>();

  /** Creates an evictor for the queues of {@code keys}. */
  public IdleKeyEvictor(ShardRuntime runtime, KeyTable keys) {
    this.runtime = runtime;
    this.keys = keys;
    timer = runtime.createTimer(this::evictKeys);
  }

  @Override
  public void onTick() {
    if (!idleQueues.isEmpty() || runtime.cachedKeyMemory.getUsedFraction() < MIN_USED_FRACTION) {
      return;
    }
    for (QueueState queue : keys.getQueues().listLoadedQueues()) {
      if (queue.ticksWithoutGrant == 0 || queue.needsKeysForSends()) {
        queue.idle = false;
        queue.ticksWithoutGrant = 0;
        queue.maxIdleMessageCount = queue.counts.getMessageCount() + runtime.sizes.pageRows();
      }
      int idleTicks = queue.subscribed ? SUBSCRIBED_IDLE_TICKS : UNSUBSCRIBED_IDLE_TICKS;
      if (queue.getReadyKeyCount() > 1
          && queue.leaseCount == 0
          && ++queue.ticksWithoutGrant >= idleTicks) {
        queue.idle = true;
        idleQueues.add(queue);
      }
    }
    evictKeys();
  }

  private void evictKeys() {
    for (int count = 0; count < runtime.sizes.pageRows() && !idleQueues.isEmpty(); count++) {
      QueueState queue = idleQueues.element();
      if (queue.isIdle() && queue.getReadyKeyCount() > 1) {
        KeyEntry entry = queue.readyKeys.removeLaterKey();
        entry.inReadyList = false;
        keys.reindexKey(entry);
      } else {
        idleQueues.remove();
      }
    }
    if (!idleQueues.isEmpty()) {
      timer.scheduleWithin(0);
    }
  }
}
