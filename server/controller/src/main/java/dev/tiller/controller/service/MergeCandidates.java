package dev.tiller.controller.service;

import dev.tiller.controller.metadata.ClusterMetadata;
import dev.tiller.controller.wire.ShardRecord;
import dev.tiller.protocol.RouteKeys;
import dev.tiller.protocol.wire.ShardRoute;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Finds the shards that a merge should retire: those that were split off for a deleted queue, have
 * no part of a living one, and were empty at the previous poll. Owned by the controller's loop.
 */
final class MergeCandidates {
  /** Bounds the metadata that one merge writes. */
  private static final int MAX_SHARDS_PER_MERGE = 4096;

  private final ClusterMetadata metadata;
  private final ShardCaller shards;
  private final Predicate<ShardRecord> isBusy;
  private final int shardsPerBroker;
  private Set<Integer> emptyShardIds = new HashSet<>();

  MergeCandidates(
      ClusterMetadata metadata,
      ShardCaller shards,
      Predicate<ShardRecord> isBusy,
      int shardsPerBroker) {
    this.metadata = metadata;
    this.shards = shards;
    this.isBusy = isBusy;
    this.shardsPerBroker = shardsPerBroker;
  }

  /** Returns the shards to retire, and asks all unused ones whether they are empty. */
  List<ShardRoute> pollShards() {
    // A new cluster has this many shards, over which its queues spread.
    int minShardCount = 1 + metadata.getBrokers().size() * shardsPerBroker;
    int excessCount = metadata.getShards().size() - minShardCount;
    List<ShardRecord> unusedShards = excessCount > 0 ? listUnusedShards() : List.of();
    List<ShardRoute> routes =
        unusedShards.stream()
            .filter(shard -> !isBusy.test(shard))
            .map(ShardRecord::getRoute)
            .filter(route -> emptyShardIds.contains(route.getShardId()))
            .filter(route -> !isBusy.test(metadata.getShardAt(route.getStartKey() - 1)))
            .sorted(Comparator.comparingInt(ShardRoute::getShardId).reversed())
            .limit(Math.max(0, Math.min(excessCount, MAX_SHARDS_PER_MERGE)))
            .toList();
    emptyShardIds = new HashSet<>();
    unusedShards.forEach(shard -> probeShard(shard.getRoute(), emptyShardIds));
    return routes;
  }

  private List<ShardRecord> listUnusedShards() {
    List<ShardRecord> candidates =
        metadata.getShards().stream()
            .filter(shard -> shard.getRoute().getStartKey() > 0)
            .filter(shard -> bordersDeletedQueue(shard.getRoute().getStartKey()))
            .toList();
    if (candidates.isEmpty()) {
      return candidates;
    }
    int[] queueIds =
        Stream.concat(
                metadata.getQueues().values().stream(), metadata.getTopics().values().stream())
            .mapToInt(queue -> queue.getQueue().getQueueId())
            .sorted()
            .toArray();
    return candidates.stream().filter(shard -> !hasQueue(shard.getRoute(), queueIds)).toList();
  }

  private boolean bordersDeletedQueue(long startKey) {
    return metadata.isDeleted(RouteKeys.getQueueId(startKey))
        || metadata.isDeleted(RouteKeys.getQueueId(startKey - 1));
  }

  private static boolean hasQueue(ShardRoute route, int[] sortedQueueIds) {
    int position = Arrays.binarySearch(sortedQueueIds, RouteKeys.getQueueId(route.getStartKey()));
    int index = position >= 0 ? position : -position - 1;
    return index < sortedQueueIds.length
        && RouteKeys.getQueueStart(sortedQueueIds[index]) < route.getEndKey();
  }

  private void probeShard(ShardRoute route, Set<Integer> resultIds) {
    shards.sendToKey(
        route.getStartKey(),
        RetirementDriver.createRetireRequest(route, 0),
        response -> {
          if (response.getTransfer().hasFinalRow()) {
            resultIds.add(route.getShardId());
          }
        });
  }
}
