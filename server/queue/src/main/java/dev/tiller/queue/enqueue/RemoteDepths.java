package dev.tiller.queue.enqueue;

import dev.tiller.protocol.RouteKeys;
import dev.tiller.protocol.routing.ShardLocation;
import dev.tiller.protocol.wire.TransferRequest;
import dev.tiller.protocol.wire.TransferResponse;
import dev.tiller.queue.ordering.QueueState;
import dev.tiller.queue.runtime.ShardRuntime;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;

/**
 * Polls the depths of one queue's parts in other shards. A shard that does not answer counts with
 * its last answer to this leader, or else with 0.
 */
final class RemoteDepths {
  /** The time per queried shard between periodic polls, which limits their request rate. */
  private static final long PERIODIC_SPACING_MS = 10;

  /** The same time for the polls that sends cause. */
  private static final long MIN_SPACING_MS = 2;

  /** All shards together use at most about this fraction of the free capacity between polls. */
  private static final double UNPOLLED_FRACTION = 0.125;

  private final ShardRuntime runtime;
  private final QueueState queue;

  /** By the part's first route key, which a split does not change. */
  private final Long2LongMap depthsByStartKey = new Long2LongOpenHashMap(0);

  /** The first route keys of the parts whose query is in flight. */
  private final LongSet pendingStartKeys = new LongOpenHashSet(0);

  private long totalDepth;
  private long lastPollMs;
  private long localDepthAtPoll;
  private int queriedShardCount;

  /** Starts the first poll. */
  RemoteDepths(ShardRuntime runtime, QueueState queue) {
    this.runtime = runtime;
    this.queue = queue;
    startPoll();
  }

  long getTotalDepth() {
    return totalDepth;
  }

  void onTick() {
    pollIfDue(PERIODIC_SPACING_MS);
  }

  /** Polls early if the local depth has changed by much of the queue's {@code freeCapacity}. */
  void pollIfNearLimit(long freeCapacity) {
    double estimatedChange =
        Math.abs(queue.getDepth() - localDepthAtPoll) * (queriedShardCount + 1.0);
    if (estimatedChange >= freeCapacity * UNPOLLED_FRACTION) {
      pollIfDue(MIN_SPACING_MS);
    }
  }

  private void pollIfDue(long spacingMs) {
    if (runtime.loop.getMonotonicMs() - lastPollMs >= spacingMs * queriedShardCount) {
      startPoll();
    }
  }

  private void startPoll() {
    lastPollMs = runtime.loop.getMonotonicMs();
    localDepthAtPoll = queue.getDepth();
    queriedShardCount = 0;
    queryRange(RouteKeys.getQueueStart(queue.queueId), queue.range.start());
    queryRange(queue.range.end(), RouteKeys.getQueueEnd(queue.queueId));
  }

  private void queryRange(long startKey, long endKey) {
    long routeKey = startKey;
    while (routeKey < endKey) {
      ShardLocation shard = runtime.router.getTable().findShard(routeKey);
      long partEndKey = shard == null ? endKey : Math.min(endKey, shard.getEndKey());
      queriedShardCount++;
      if (pendingStartKeys.add(routeKey)) {
        queryPart(routeKey, partEndKey);
      }
      routeKey = partEndKey;
    }
  }

  private void queryPart(long startKey, long expectedEndKey) {
    runtime.callTransfer(
        startKey,
        TransferRequest.newBuilder().setQueryDepthKey(startKey),
        runtime.timing.tickMs(),
        response -> {
          pendingStartKeys.remove(startKey);
          if (!response.hasFailure()) {
            TransferResponse part = response.getTransfer();
            totalDepth += part.getDepth() - depthsByStartKey.put(startKey, part.getDepth());
            // The routing table may lack a split of that shard.
            queryRange(part.getDepthEndKey(), expectedEndKey);
          }
        });
  }
}
