package dev.tiller.queue.enqueue;

import dev.tiller.protocol.RouteKeys;
import dev.tiller.protocol.wire.QueueDescriptor;
import dev.tiller.queue.ordering.QueueState;
import dev.tiller.queue.ordering.QueueTable;
import dev.tiller.queue.outbox.Outbox;
import dev.tiller.queue.runtime.ShardRuntime;
import dev.tiller.shard.RowKey;
import org.jspecify.annotations.Nullable;

/** Decides which queues have no room for sends. {@link GrowthLimiter} limits other writes. */
public final class SendAdmission {

  private final ShardRuntime runtime;
  private final QueueTable queues;
  private final Outbox outbox;

  /** Creates an instance. */
  public SendAdmission(ShardRuntime runtime, QueueTable queues, Outbox outbox) {
    this.runtime = runtime;
    this.queues = queues;
    this.outbox = outbox;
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
    return isAtMaxDepth(queue) ? "the queue has reached its max_depth" : null;
  }

  /** Like {@link #findRefusalReason(long)}, for a send of {@code session} on its own shard. */
  public @Nullable String findRefusalReason(RowKey session, long routeKey, int messageCount) {
    return outbox.getMemory().isRefusingRecord(session, routeKey, messageCount)
        ? "too many earlier messages wait for another shard to store them"
        : findRefusalReason(routeKey);
  }

  /** A queue that spans shards gives each the share of its limit that it has of its route keys. */
  private boolean isAtMaxDepth(QueueState queue) {
    QueueDescriptor descriptor = runtime.catalog.findQueue(queue.queueId);
    long maxDepth = descriptor == null ? 0 : descriptor.getSettings().getMaxDepth();
    if (maxDepth == 0) {
      return false;
    }
    queues.recountIfEstimated(queue);
    return queue.getDepth() >= maxDepth * queue.getRangeShare();
  }
}
