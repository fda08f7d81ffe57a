package dev.tiller.controller.planner;

import dev.tiller.controller.wire.BrokerRecord;
import dev.tiller.protocol.RouteKeys;
import dev.tiller.protocol.wire.ShardRoute;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Places a new cluster's shards. The brokers form a ring in which zones alternate. A shard's
 * replicas follow its leader at equal distances, and each of a leader's shards has another stride,
 * so that a failed broker's leaderships and repairs go to different peers. With three zones of
 * equal size and three replicas, each broker has twelve. See {@code journal/replica-scatter.md}.
 */
public final class InitialPlacement {
  /** The replica sets that a broker leads. With more, more pairs of failures would stop a shard. */
  public static final int STRIDE_COUNT = 3;

  private InitialPlacement() {}

  /** Returns the controller's shard and the queue shards. Each lists its leader first. */
  public static List<ShardRoute> placeShards(
      List<BrokerRecord> brokers,
      int replicaCount,
      int controllerReplicaCount,
      int shardsPerBroker) {
    List<BrokerRecord> ring = interleaveZones(brokers);
    // A stride of one more than a multiple of the zone count visits the zones in turn.
    int zoneCount = (int) ring.stream().map(BrokerRecord::getZone).distinct().count();
    int strideStep = zoneCount * -Math.floorDiv(-replicaCount, zoneCount);
    List<List<List<Integer>>> replicaSetsByStride =
        IntStream.range(0, Math.min(STRIDE_COUNT, shardsPerBroker))
            .mapToObj(index -> chooseReplicaSets(ring, replicaCount, 1 + index * strideStep))
            .toList();
    List<Integer> controllerIds = chooseReplicaSets(ring, controllerReplicaCount, 1).get(0);
    List<ShardRoute> routes = new ArrayList<>();
    routes.add(
        createRoute(RouteKeys.CONTROLLER_SHARD_ID, RouteKeys.CONTROLLER_KEY, 0, controllerIds));
    int shardCount = brokers.size() * shardsPerBroker;
    for (int brokerIndex = 0; brokerIndex < brokers.size(); brokerIndex++) {
      for (int shardIndex = 0; shardIndex < shardsPerBroker; shardIndex++) {
        // A broker's shards have consecutive IDs, and adjacent ranges have different leaders.
        int rangeIndex = shardIndex * brokers.size() + brokerIndex;
        routes.add(
            createRoute(
                routes.size(),
                computeBoundary(rangeIndex, shardCount),
                computeBoundary(rangeIndex + 1, shardCount),
                replicaSetsByStride.get(shardIndex % STRIDE_COUNT).get(brokerIndex)));
      }
    }
    return routes;
  }

  /** Returns a boundary between two queues, so that every queue starts within one shard. */
  private static long computeBoundary(int rangeIndex, int shardCount) {
    return rangeIndex == shardCount
        ? RouteKeys.END_KEY
        : RouteKeys.getQueueStart((int) (((long) rangeIndex << 31) / shardCount));
  }

  private static ShardRoute createRoute(
      int shardId, long startKey, long endKey, List<Integer> replicaIds) {
    return ShardRoute.newBuilder()
        .setShardId(shardId)
        .setStartKey(startKey)
        .setEndKey(endKey)
        .addAllReplicaIds(replicaIds)
        .setLeaderId(replicaIds.get(0))
        .build();
  }

  private static List<BrokerRecord> interleaveZones(List<BrokerRecord> brokers) {
    Map<String, Deque<BrokerRecord>> zones = new LinkedHashMap<>();
    for (BrokerRecord broker : brokers) {
      zones.computeIfAbsent(broker.getZone(), zone -> new ArrayDeque<>()).add(broker);
    }
    List<BrokerRecord> ring = new ArrayList<>();
    while (!zones.isEmpty()) {
      zones.values().forEach(zone -> ring.add(zone.remove()));
      zones.values().removeIf(Deque::isEmpty);
    }
    return ring;
  }

  private static List<List<Integer>> chooseReplicaSets(
      List<BrokerRecord> ring, int replicaCount, int stride) {
    int[] followedSetCounts = new int[ring.size()];
    List<List<Integer>> replicaSets = new ArrayList<>();
    for (int leaderIndex = 0; leaderIndex < ring.size(); leaderIndex++) {
      List<Integer> indexes = new ArrayList<>(List.of(leaderIndex));
      while (indexes.size() < replicaCount) {
        int followerIndex =
            chooseFollower(ring, indexes, stride, followedSetCounts, replicaCount - 1);
        followedSetCounts[followerIndex]++;
        indexes.add(followerIndex);
      }
      replicaSets.add(indexes.stream().map(index -> ring.get(index).getBrokerId()).toList());
    }
    return replicaSets;
  }

  /**
   * Prefers the least used zone, then a broker below its share, then the nearest one from the next
   * stride on.
   */
  private static int chooseFollower(
      List<BrokerRecord> ring,
      List<Integer> memberIndexes,
      int stride,
      int[] followedSetCounts,
      int fairSetCount) {
    int bestIndex = -1;
    long bestCost = Long.MAX_VALUE;
    for (int distance = 0; distance < ring.size() && bestCost > 0; distance++) {
      int index = (memberIndexes.get(0) + memberIndexes.size() * stride + distance) % ring.size();
      String zone = ring.get(index).getZone();
      long sameZoneCount =
          memberIndexes.stream().filter(member -> ring.get(member).getZone().equals(zone)).count();
      long cost = (sameZoneCount << 32) + Math.max(0, followedSetCounts[index] + 1 - fairSetCount);
      if (cost < bestCost && !memberIndexes.contains(index)) {
        bestCost = cost;
        bestIndex = index;
      }
    }
    return bestIndex;
  }
}
