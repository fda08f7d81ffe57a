package dev.tiller.queue.enqueue;

import dev.tiller.protocol.RouteKeys;
import dev.tiller.protocol.wire.QueueDescriptor;
import dev.tiller.protocol.wire.Response;
import dev.tiller.protocol.wire.TransferResponse;
import dev.tiller.queue.ordering.QueueState;
import dev.tiller.queue.ordering.QueueTable;
import dev.tiller.queue.outbox.Outbox;
import dev.tiller.queue.runtime.DependentTask;
import dev.tiller.queue.runtime.ShardComponent;
import dev.tiller.queue.runtime.ShardRuntime;
import dev.tiller.shard.Call;
import dev.tiller.shard.RowKey;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Decides which queues have no room for sends. {@link GrowthLimiter} limits other writes. */
public final class SendAdmission implements ShardComponent {

  private final ShardRuntime runtime;
  private final QueueTable queues;
  private final Outbox outbox;

  /** For the shard's first and last queue, if they have a limit and span shards. */
  private final Map<QueueState, RemoteDepths> remoteDepthsByQueue = new HashMap<>();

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

  /** Counts a refused send for the shard's status if another shard has no disk space for it. */
  public void recordRefusal(long routeKey) {
    if (runtime.range.contains(routeKey) || runtime.store.isDiskFull()) {
      return;
    }
    // A destination of an earlier build does not distinguish a full disk from max_depth.
    if (outbox.isDestinationOutOfSpace(routeKey)
        || outbox.hasReportedFullDisk(routeKey)
        || (outbox.hasReportedRefusal(routeKey)
            && getMaxDepth(RouteKeys.getQueueId(routeKey)) == 0)) {
      runtime.forwardingRefusals.recordRefusal();
    }
  }

  /** Polls other shards even without sends, so that the next send is judged by recent depths. */
  @Override
  public void onTick() {
    pollIfDivided(runtime.range.start());
    pollIfDivided(runtime.range.end());
  }

  /** The answer is only an estimate, so it waits for no commit. */
  void onQueryDepth(Call call, long routeKey) {
    if (!runtime.range.contains(routeKey)) {
      call.fail(runtime.createWrongShard());
      return;
    }
    DependentTask operation = new DependentTask();
    QueueState queue = queues.acquireQueue(RouteKeys.getQueueId(routeKey), operation);
    operation.start(
        () -> {
          queues.recountIfEstimated(queue);
          TransferResponse.Builder response =
              TransferResponse.newBuilder()
                  .setDepth(Math.max(0, queue.getDepth()))
                  .setDepthEndKey(queue.range.end());
          call.respond(Response.newBuilder().setTransfer(response));
        });
  }

  private void pollIfDivided(long boundaryKey) {
    int queueId = RouteKeys.getQueueId(boundaryKey);
    if (boundaryKey != RouteKeys.getQueueStart(queueId) && getMaxDepth(queueId) != 0) {
      getRemoteDepths(queues.getQueue(queueId)).onTick();
    }
  }

  private boolean isAtMaxDepth(QueueState queue) {
    long maxDepth = getMaxDepth(queue.queueId);
    if (maxDepth == 0) {
      return false;
    }
    long freeCapacity = maxDepth - Math.max(0, queue.getDepth());
    if (queue.getRangeShare() < 1) {
      queues.recountIfEstimated(queue);
      RemoteDepths remoteDepths = getRemoteDepths(queue);
      freeCapacity -= remoteDepths.getTotalDepth();
      remoteDepths.pollIfNearLimit(freeCapacity);
    }
    return freeCapacity <= 0;
  }

  private long getMaxDepth(int queueId) {
    QueueDescriptor descriptor = runtime.catalog.findQueue(queueId);
    return descriptor == null ? 0 : descriptor.getSettings().getMaxDepth();
  }

  private RemoteDepths getRemoteDepths(QueueState queue) {
    return remoteDepthsByQueue.computeIfAbsent(queue, unused -> new RemoteDepths(runtime, queue));
  }
}
