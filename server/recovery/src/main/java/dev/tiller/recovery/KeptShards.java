package dev.tiller.recovery;

import dev.tiller.controller.metadata.ClusterMetadata;
import dev.tiller.controller.wire.ShardRecord;
import dev.tiller.protocol.RouteKeys;
import dev.tiller.protocol.wire.ShardRoute;
import dev.tiller.queue.outbox.EpochGenerations;
import dev.tiller.raft.Membership;
import dev.tiller.shard.KeyRange;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Finds the shards that need no repair and have all their replicas. To them, a recovery in place is
 * a restart of every broker.
 */
final class KeptShards {
  private KeptShards() {}

  /** Sets {@link ShardPlan#isKept}, for a new cluster of the brokers {@code brokerIds}. */
  static void markShards(
      Survey survey, ShardLayout layout, ClusterMetadata metadata, Set<Integer> brokerIds) {
    for (ShardPlan shard : layout.getQueueShards()) {
      ShardRecord record = metadata.findShard(shard.shardId);
      shard.isKept =
          shard.lagReason == null
              && !shard.hasLostWatermarks
              // In a kept shard, the lease of an undone commit would expire and use an attempt.
              && !shard.mayUndoCommits
              && !refusesASource(layout, shard)
              && shard.getRow().getRetiredVersion() == 0
              && !sharesRecountedQueue(layout, shard)
              && record != null
              && isSettled(record, shard.range)
              && brokerIds.containsAll(record.getRoute().getReplicaIdsList())
              && hasExactlyItsReplicas(survey, record.getRoute(), shard.range);
    }
  }

  /** A source that is behind or empty can have an epoch whose transfers the shard refuses. */
  private static boolean refusesASource(ShardLayout layout, ShardPlan shard) {
    return layout.getQueueShards().stream()
        .anyMatch(
            source ->
                EpochGenerations.getGeneration(source.getRow().getEpoch())
                    < shard.getRow().getMinSourceGeneration());
  }

  private static boolean sharesRecountedQueue(ShardLayout layout, ShardPlan shard) {
    return Stream.of(shard.range.start(), shard.range.end() - 1)
        .flatMap(routeKey -> layout.listShardsOfQueue(RouteKeys.getQueueId(routeKey)).stream())
        .anyMatch(ShardPlan::needsRecount);
  }

  /** Returns whether the record has the shard's range, and no move or merge in progress. */
  private static boolean isSettled(ShardRecord record, KeyRange range) {
    return record.getRoute().getStartKey() == range.start()
        && record.getRoute().getEndKey() == range.end()
        && record.getLearnerIdsCount() == 0
        && record.getTargetVoterIdsCount() == 0
        && record.getCancelledTargetIdsCount() == 0
        && !record.hasRetirement()
        && !record.getAwaitingBootstrap();
  }

  /** The deletion of any other replica that overlaps the range could take the shard's rows. */
  private static boolean hasExactlyItsReplicas(Survey survey, ShardRoute route, KeyRange range) {
    List<SurvivingReplica> replicas =
        survey.replicas.stream()
            .filter(replica -> replica.range.overlaps(range) || replica.log.range().overlaps(range))
            .toList();
    Set<Integer> voterIds = Set.copyOf(route.getReplicaIdsList());
    return replicas.stream()
            .map(replica -> replica.brokerId)
            .collect(Collectors.toSet())
            .equals(voterIds)
        && replicas.stream()
            .allMatch(
                replica ->
                    replica.log.shardId() == route.getShardId()
                        && replica.log.range().equals(range)
                        && replica.findOwnRange(range.start()).equals(range)
                        && replica.rangeVersion == route.getRangeVersion()
                        && replica.isUsable()
                        && !replica.log.mayLackAcknowledgedEntries()
                        && hasOnlyVoters(replica.log.last().getMembership(), voterIds));
  }

  private static boolean hasOnlyVoters(Membership membership, Set<Integer> voterIds) {
    return Set.copyOf(membership.getVotersList()).equals(voterIds)
        && membership.getLearnersCount() == 0;
  }
}
