package dev.tiller.protocol.routing;

import dev.tiller.protocol.wire.CloseSession;
import dev.tiller.protocol.wire.Request;
import dev.tiller.protocol.wire.Routing;
import dev.tiller.protocol.wire.SessionId;
import dev.tiller.protocol.wire.ShardRoute;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Resets a client's table if the cluster was restored from copies that lack a split which the table
 * has. A stale broker's view lacks such a split too, so only a proof counts. Owned by one loop.
 */
final class LostSplitDetector {
  private final ShardRouter router;
  private final RoutingTable table;

  LostSplitDetector(ShardRouter router) {
    this.router = router;
    table = router.getTable();
  }

  /** Applies a broker's {@code view}, and checks the splits that it lacks. */
  void applyView(Routing view) {
    if (view.getShardsList().stream().anyMatch(table::isContradictedBy)) {
      table.resetShards();
    }
    router.applyRouting(view);
    if (view.getPartial()) {
      return;
    }
    Set<Long> startKeys =
        view.getShardsList().stream().map(ShardRoute::getStartKey).collect(Collectors.toSet());
    for (ShardRoute route : view.getShardsList()) {
      ShardLocation shard = table.findShard(route.getStartKey());
      if (shard != null
          && shard.getEndKey() < route.getEndKey()
          && !startKeys.contains(shard.getEndKey())) {
        probeEndKey(shard, view);
      }
    }
  }

  /**
   * Tests whether {@code shard} holds the key that a committed split took from it. No session has
   * the number 0, so the request changes nothing. It succeeds only within the shard's range, and
   * only after a commit, which a leader from before the split cannot make.
   */
  private void probeEndKey(ShardLocation shard, Routing view) {
    int resetCount = table.getResetCount();
    SessionId.Builder session = SessionId.newBuilder().setRouteKey(shard.getEndKey());
    router.sendToShard(
        shard,
        Request.newBuilder().setCloseSession(CloseSession.newBuilder().setSession(session)),
        response -> {
          if (!response.hasFailure() && table.getResetCount() == resetCount) {
            table.resetShards();
            router.applyRouting(view);
          }
        });
  }
}
