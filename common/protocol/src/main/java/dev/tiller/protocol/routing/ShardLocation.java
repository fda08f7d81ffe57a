package dev.tiller.protocol.routing;

import dev.tiller.protocol.wire.RouteKeyRange;
import dev.tiller.protocol.wire.ShardRoute;
import java.util.List;

/**
 * What one {@link ShardRouter} believes about a shard. There is one instance per shard and router,
 * updated in place on the router's loop.
 */
public final class ShardLocation {
  private final int shardId;
  private final long startKey;
  private long endKey;
  private long rangeVersion;
  private List<Integer> replicaIds = List.of();
  private int targetId;
  private boolean targetConfirmed;
  private long nextRefreshMs = Long.MIN_VALUE;
  private long nextRangeCheckMs = Long.MIN_VALUE;

  ShardLocation(ShardRoute route) {
    shardId = route.getShardId();
    startKey = route.getStartKey();
    endKey = route.getEndKey();
    rangeVersion = route.getRangeVersion();
  }

  public int getShardId() {
    return shardId;
  }

  /** Returns the inclusive start of the range, which never changes. */
  public long getStartKey() {
    return startKey;
  }

  /** Returns the exclusive end of the range. The range of a retired shard is empty. */
  public long getEndKey() {
    return endKey;
  }

  /** Returns the broker that gets the shard's next request, or 0. */
  int getTargetId() {
    return targetId;
  }

  List<Integer> getReplicaIds() {
    return replicaIds;
  }

  long getRangeVersion() {
    return rangeVersion;
  }

  RouteKeyRange getRange() {
    return RouteKeyRange.newBuilder().setStartKey(startKey).setEndKey(endKey).build();
  }

  void applyRoute(ShardRoute route) {
    if (route.getRangeVersion() > rangeVersion) {
      rangeVersion = route.getRangeVersion();
      endKey = route.getEndKey();
    } else if (route.getRangeVersion() == rangeVersion) {
      limitEndKey(route.getEndKey());
    }
    if (route.getReplicaIdsCount() > 0) {
      replicaIds = route.getReplicaIdsList();
    }
    if (!targetConfirmed && route.getLeaderId() != 0) {
      targetId = route.getLeaderId();
    } else if (targetId == 0) {
      rotateTarget();
    }
  }

  /** Limits the refreshes of each shard by itself, since many shards can split at once. */
  boolean tryStartRefresh(long nowMs, long intervalMs) {
    if (nowMs < nextRefreshMs) {
      return false;
    }
    nextRefreshMs = nowMs + intervalMs;
    return true;
  }

  /** Limits the refreshes after refusals that do not mention the range. */
  boolean tryStartRangeCheck(long nowMs, long intervalMs) {
    if (nowMs < nextRangeCheckMs) {
      return false;
    }
    nextRangeCheckMs = nowMs + intervalMs;
    return true;
  }

  void limitEndKey(long maxEndKey) {
    endKey = Math.min(endKey, maxEndKey);
  }

  /** Records that the target answered as leader, which outweighs a routing table's hint. */
  void confirmTarget() {
    targetConfirmed = true;
  }

  void redirectTarget(int brokerId) {
    targetId = brokerId;
    targetConfirmed = false;
  }

  void rotateTarget() {
    if (!replicaIds.isEmpty()) {
      redirectTarget(replicaIds.get((replicaIds.indexOf(targetId) + 1) % replicaIds.size()));
    }
  }
}
