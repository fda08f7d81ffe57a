package dev.tiller.queue.enqueue;

import dev.tiller.protocol.RouteKeys;
import dev.tiller.protocol.wire.QueueDescriptor;
import dev.tiller.queue.ordering.QueueState;
import dev.tiller.queue.ordering.QueueTable;
import dev.tiller.queue.outbox.Outbox;
import dev.tiller.queue.runtime.ShardRuntime;
import org.jspecify.annotations.Nullable;

/**
 * Decides which sends to refuse. Commits and transfers are never refused. A congested shard refuses
 * only the queues that have a backlog, which leaves its capacity to commits and to quiet queues.
 */
public final class SendAdmission {
  private static final long NO_PROBE = Long.MAX_VALUE;

  private final ShardRuntime runtime;
  private final QueueTable queues;
  private final Outbox outbox;
  private long probeStartMs = NO_PROBE;
  private long lastLatencyMs;

  /** Creates an instance that has seen no congestion. */
  public SendAdmission(ShardRuntime runtime, QueueTable queues, Outbox outbox) {
    this.runtime = runtime;
    this.queues = queues;
    this.outbox = outbox;
  }

  /** Times the commit of the open batch, unless an earlier batch is being timed. */
  public void beforeSeal() {
    if (probeStartMs == NO_PROBE) {
      probeStartMs = runtime.loop.getMonotonicMs();
      runtime.store.afterCommit(
          () -> {
            lastLatencyMs = runtime.loop.getMonotonicMs() - probeStartMs;
            probeStartMs = NO_PROBE;
          });
    }
  }

  /** Returns why a send to {@code routeKey} is refused now, or null if it is accepted. */
  public @Nullable String findRefusalReason(long routeKey) {
    if (runtime.store.isDiskFull()) {
      return "the disk is full";
    }
    if (!runtime.range.contains(routeKey)) {
      return outbox.isRefusingSends(routeKey)
          ? "the destination shard is full, overloaded or unavailable"
          : null;
    }
    QueueState queue = queues.getQueue(RouteKeys.getQueueId(routeKey));
    if (isAtMaxDepth(queue)) {
      return "the queue has reached its max_depth";
    }
    long waitingCount = queue.getDepth() - queue.getCounts().getLeasedCount();
    return waitingCount >= runtime.sizes.congestedBacklog() && isCongested()
        ? "the broker is overloaded and the queue has a backlog"
        : null;
  }

  /** A queue that spans shards gives each the share of its limit that it has of its route keys. */
  private boolean isAtMaxDepth(QueueState queue) {
    QueueDescriptor descriptor = runtime.catalog.findQueue(queue.queueId);
    long maxDepth = descriptor == null ? 0 : descriptor.getSettings().getMaxDepth();
    double share = (double) (queue.range.end() - queue.range.start()) / RouteKeys.getQueueEnd(0);
    return maxDepth > 0 && queue.getDepth() >= maxDepth * share;
  }

  private boolean isCongested() {
    return lastLatencyMs > runtime.timing.congestionLatencyMs() || runtime.store.isOverloaded();
  }
}
