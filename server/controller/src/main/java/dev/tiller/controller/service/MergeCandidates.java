package dev.tiller.controller.service;

import dev.tiller.controller.PlannerSettings;
import dev.tiller.controller.metadata.ClusterMetadata;
import dev.tiller.controller.wire.ShardRecord;
import dev.tiller.protocol.RouteKeys;
import dev.tiller.protocol.wire.ShardRoute;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Finds the shards that a merge should retire: those that were split off for a deleted queue, have
 * no part of a living one, and have been empty for the merge delay. Owned by the controller's loop.
 */
final class MergeCandidates {
  /** Bounds the metadata that one merge writes. */
  private static final int MAX_SHARDS_PER_MERGE = 4096;

  private static final int MAX_POLL_INTERVAL_MS = 30_000;

  private final ClusterMetadata metadata;
  private final ShardCaller shards;
  private final Predicate<ShardRecord> isBusy;
  private final int shardsPerBroker;
  private final int mergeDelayMs;

  /** By shard ID: how many successive polls, up to the last one, have found the shard empty. */
  private Map<Integer, Integer> emptyPollCounts = new HashMap<>();

  MergeCandidates(
      ClusterMetadata metadata,
      ShardCaller shards,
      Predicate<ShardRecord> isBusy,
      PlannerSettings settings) {
    this.metadata = metadata;
    this.shards = shards;
    this.isBusy = isBusy;
    shardsPerBroker = settings.shardsPerBroker();
    mergeDelayMs = settings.mergeDelayMs();
  }

  /** Returns the least time between two calls of {@link #pollShards}. */
  int getPollIntervalMs() {
    return Math.min(mergeDelayMs, MAX_POLL_INTERVAL_MS);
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
            .filter(this::hasBeenEmptyForMergeDelay)
            .filter(route -> !isBusy.test(metadata.getShardAt(route.getStartKey() - 1)))
            .sorted(Comparator.comparingInt(ShardRoute::getShardId).reversed())
            .limit(Math.max(0, Math.min(excessCount, MAX_SHARDS_PER_MERGE)))
            .toList();
    Map<Integer, Integer> previousCounts = emptyPollCounts;
    emptyPollCounts = new HashMap<>();
    for (ShardRecord shard : unusedShards) {
      int pollCount = previousCounts.getOrDefault(shard.getRoute().getShardId(), 0) + 1;
      probeShard(shard.getRoute(), pollCount, emptyPollCounts);
    }
    return routes;
  }

  private boolean hasBeenEmptyForMergeDelay(ShardRoute route) {
    long pollCount = emptyPollCounts.getOrDefault(route.getShardId(), 0);
    return pollCount * getPollIntervalMs() >= mergeDelayMs;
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

  private void probeShard(ShardRoute route, int pollCount, Map<Integer, Integer> resultCounts) {
    shards.sendToKey(
        route.getStartKey(),
        RetirementDriver.createRetireRequest(route, 0),
        response -> {
          if (response.getTransfer().hasFinalRow()) {
            resultCounts.put(route.getShardId(), pollCount);
          }
        });
  }
}
