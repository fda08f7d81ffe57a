package dev.tiller.queue.topic;

import dev.tiller.protocol.RouteKeys;
import dev.tiller.queue.enqueue.SendAdmission;
import dev.tiller.queue.ordering.QueueTable;
import dev.tiller.queue.runtime.ShardComponent;
import dev.tiller.queue.runtime.ShardRuntime;

/**
 * Counts the queues that are above their {@code max_depth}. No sender learns that a topic's copies
 * have taken a queue there, so an alert must.
 */
public final class ExcessDepthMonitor implements ShardComponent {
  private static final int TICKS_PER_COUNT = 10;

  private final ShardRuntime runtime;
  private final QueueTable queues;
  private final SendAdmission admission;
  private int tickCount;
  private long reportedCount;

  /** Creates a monitor. */
  public ExcessDepthMonitor(ShardRuntime runtime, QueueTable queues, SendAdmission admission) {
    this.runtime = runtime;
    this.queues = queues;
    this.admission = admission;
    runtime.addStopAction(() -> reportCount(0));
  }

  @Override
  public void onTick() {
    if (++tickCount % TICKS_PER_COUNT == 0) {
      reportCount(
          queues.listLoadedQueues().stream()
              // A queue that spans shards counts in its first one.
              .filter(queue -> queue.range.start() == RouteKeys.getQueueStart(queue.queueId))
              .filter(admission::isAboveMaxDepth)
              .count());
    }
  }

  private void reportCount(long count) {
    runtime.metrics.queuesAboveMaxDepth.add(count - reportedCount);
    reportedCount = count;
  }
}
