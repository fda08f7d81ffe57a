package dev.tiller.controller.service;

import dev.tiller.controller.metadata.ClusterMetadata;
import dev.tiller.controller.wire.ShardRecord;
import dev.tiller.protocol.RouteKeys;
import dev.tiller.protocol.routing.RouterSettings;
import dev.tiller.protocol.wire.CatalogVersionLogged;
import dev.tiller.protocol.wire.LogCatalogVersion;
import dev.tiller.protocol.wire.Request;
import dev.tiller.protocol.wire.ShardRoute;
import dev.tiller.transport.EventLoop;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.LongConsumer;

/**
 * Has shards log one metadata version or cut, and retries until all of them have. It tracks route
 * keys rather than shards, because a shard may have split. Owned by the controller's loop.
 */
final class BarrierRound {
  private final LogCatalogVersion template;
  private final ShardCaller shards;
  private final EventLoop loop;
  private final LongConsumer onCompleted;
  private final NavigableSet<Long> pendingStartKeys = new TreeSet<>();
  private long maxNextToken;
  private boolean isCancelled;

  /** {@code onCompleted} receives a fencing token above all that were issued before the barrier. */
  BarrierRound(
      LogCatalogVersion template, ShardCaller shards, EventLoop loop, LongConsumer onCompleted) {
    this.template = template;
    this.shards = shards;
    this.loop = loop;
    this.onCompleted = onCompleted;
  }

  /** Sends the request to every queue shard. */
  void start(ClusterMetadata metadata) {
    for (ShardRecord shard : metadata.getShards()) {
      ShardRoute route = shard.getRoute();
      if (route.getShardId() != RouteKeys.CONTROLLER_SHARD_ID) {
        addRange(route.getStartKey(), route.getEndKey());
      }
    }
  }

  /** Ends the retries. The round then never completes. */
  void cancel() {
    isCancelled = true;
  }

  private void addRange(long startKey, long endKey) {
    pendingStartKeys.add(startKey);
    sendRequest(startKey, endKey, 1);
  }

  /** Returns a route key whose shard has not answered. The round must be incomplete. */
  long getPendingKey() {
    return pendingStartKeys.first();
  }

  private void sendRequest(long startKey, long endKey, int attempt) {
    if (isCancelled) {
      return;
    }
    LogCatalogVersion.Builder request = template.toBuilder().setRouteKey(startKey);
    shards.sendToKey(
        startKey,
        Request.newBuilder().setLogCatalogVersion(request),
        response -> {
          // The loop drops both tasks if this leadership has ended.
          if (response.hasFailure()) {
            loop.schedule(
                RouterSettings.DEFAULT.getRetryDelayMs(attempt),
                () -> sendRequest(startKey, endKey, attempt + 1));
          } else {
            loop.execute(() -> onLogged(startKey, endKey, response.getCatalogVersionLogged()));
          }
        });
  }

  private void onLogged(long startKey, long endKey, CatalogVersionLogged result) {
    maxNextToken = Math.max(maxNextToken, result.getNextFencingToken());
    pendingStartKeys.remove(startKey);
    if (result.getEndKey() < endKey) {
      addRange(result.getEndKey(), endKey);
    } else if (pendingStartKeys.isEmpty() && !isCancelled) {
      onCompleted.accept(maxNextToken);
    }
  }
}
