package dev.tiller.recovery;

import static java.util.Objects.requireNonNull;

import dev.tiller.controller.metadata.ClusterMetadata;
import dev.tiller.controller.wire.ShardRecord;
import dev.tiller.protocol.RouteKeys;
import dev.tiller.protocol.wire.ShardRoute;
import dev.tiller.queue.rows.ShardRow;
import dev.tiller.queue.rows.WatermarkRow;
import dev.tiller.queue.runtime.ShardMetadata;
import dev.tiller.raft.Barriers;
import dev.tiller.raft.Membership;
import dev.tiller.raft.SnapshotMetadata;
import dev.tiller.shard.KeyRange;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BinaryOperator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Divides the route keys at every start key that any directory knows, and takes each part from the
 * newest usable replica that has it, uncommitted entries included. It merges no ranges itself,
 * because watermarks and holds name a source by its start key.
 */
final class ReplicaChooser {
  private static final Comparator<SurvivingReplica> BY_PREFERENCE =
      SurvivingReplica.BY_RECENCY.thenComparing(replica -> !replica.isIncomplete());

  private ReplicaChooser() {}

  /** Returns the plan of the controller's shard. */
  static ShardPlan planController(Survey survey) {
    return planShard(survey, new KeyRange(RouteKeys.CONTROLLER_KEY, 0));
  }

  static ShardLayout planShards(Survey survey, ShardPlan controller, ClusterMetadata metadata) {
    NavigableSet<Long> startKeys = new TreeSet<>(survey.startKeys);
    metadata.getShards().stream()
        .map(ShardRecord::getRoute)
        .filter(route -> !survey.isSuperseded(route.getStartKey(), route.getRangeVersion()))
        .forEach(route -> startKeys.add(route.getStartKey()));
    survey.watermarks.forEach(
        (sourceKey, watermark) -> {
          if (!startKeys.contains(sourceKey) && !isRetiredSource(survey, sourceKey, watermark)) {
            startKeys.add(sourceKey);
          }
        });
    startKeys.addAll(List.of(0L, RouteKeys.END_KEY));
    ShardLayout layout = new ShardLayout();
    layout.addShard(controller);
    for (long startKey = 0; startKey < RouteKeys.END_KEY; ) {
      long endKey = requireNonNull(startKeys.higher(startKey));
      SurvivingReplica source = chooseReplica(listReplicasAt(survey, startKey));
      if (source != null) {
        endKey = Math.min(endKey, source.findOwnRange(startKey).end());
      }
      layout.addShard(planShard(survey, new KeyRange(startKey, endKey)));
      startKey = endKey;
    }
    assignShardIds(survey, layout, metadata);
    for (ShardPlan shard : layout.getShards()) {
      String evidence =
          findLagEvidence(shard, listReplicasAt(survey, shard.range.start()), metadata);
      if (evidence != null) {
        layout.reportLag(shard, evidence);
      }
    }
    return layout;
  }

  /** The child of a lost split would have continued above its parent's positions and epoch. */
  private static boolean isRetiredSource(Survey survey, long sourceKey, WatermarkRow watermark) {
    SurvivingReplica owner = chooseReplica(listReplicasAt(survey, sourceKey));
    ShardRow row =
        owner == null ? null : owner.shardRowsByStartKey.get(owner.findOwnRange(sourceKey).start());
    return row != null
        && ShardMetadata.mayBeAbsorbed(row, sourceKey)
        && Math.max(watermark.getPosition() + 1, watermark.getCompletedBelow())
            <= row.getNextOutboxPosition()
        && watermark.getMinEpoch() <= row.getEpoch();
  }

  private static ShardPlan planShard(Survey survey, KeyRange range) {
    List<SurvivingReplica> replicas = listReplicasAt(survey, range.start());
    SurvivingReplica source = chooseReplica(replicas);
    SurvivingReplica staleReplica =
        replicas.stream()
            .filter(replica -> replica.hasStaleRows && replica.damage == null)
            .filter(replica -> source == null || isNewer(replica, source))
            .max(SurvivingReplica.BY_RECENCY)
            .orElse(null);
    ShardPlan shard = new ShardPlan(range, source, staleReplica);
    if (source == null) {
      shard.lagReason = "has no usable replica";
    } else {
      Membership membership = source.log.last().getMembership();
      long voterCount = countConfirmingVoters(source, replicas);
      if (!isMajority(voterCount, membership)) {
        shard.lagReason =
            "has only %d of its %d replicas".formatted(voterCount, membership.getVotersCount());
      }
    }
    return shard;
  }

  private static List<SurvivingReplica> listReplicasAt(Survey survey, long routeKey) {
    return survey.replicas.stream().filter(replica -> replica.range.contains(routeKey)).toList();
  }

  private static @Nullable SurvivingReplica chooseReplica(List<SurvivingReplica> replicas) {
    return replicas.stream().filter(SurvivingReplica::isUsable).max(BY_PREFERENCE).orElse(null);
  }

  /** Counts the voters that would elect {@code source}, and have forgotten nothing. */
  private static long countConfirmingVoters(
      SurvivingReplica source, List<SurvivingReplica> replicas) {
    return listVoters(source.log.last().getMembership(), replicas).stream()
        .filter(voter -> !voter.log.mayLackAcknowledgedEntries() && !isNewer(voter, source))
        .count();
  }

  /**
   * Returns the newest of {@code replicas} on each voter's broker, which may have several copies.
   */
  private static Collection<SurvivingReplica> listVoters(
      Membership membership, List<SurvivingReplica> replicas) {
    return replicas.stream()
        .filter(replica -> membership.getVotersList().contains(replica.brokerId))
        .collect(
            Collectors.toMap(
                replica -> replica.brokerId,
                replica -> replica,
                BinaryOperator.maxBy(SurvivingReplica.BY_RECENCY)))
        .values();
  }

  /** Returns what proves that a directory of the shard lacks committed entries, or null. */
  private static @Nullable String findLagEvidence(
      ShardPlan shard, List<SurvivingReplica> replicas, ClusterMetadata metadata) {
    SurvivingReplica source = shard.source;
    if (source == null) {
      return null;
    }
    SnapshotMetadata last = source.log.last();
    ShardRecord record = metadata.findShard(source.log.shardId());
    List<SurvivingReplica> peers =
        replicas.stream()
            .filter(peer -> peer.log.range().start() == source.log.range().start())
            .toList();
    if (source.isIncomplete()) {
      return "lacks entries that it knows to be committed";
    } else if (!shard.getSourceRange().equals(shard.range)) {
      return "lacks a split";
    } else if (!shard.isController()
        && metadata.getShardAt(shard.range.start()).getRoute().getRangeVersion()
            > source.rangeVersion) {
      return "lacks a merge";
    } else if (record != null && record.getMembershipIndex() > last.getIndex()) {
      return "lacks a move";
    } else if (!shard.getRow().getRollbackEvidence().isEmpty()) {
      return "has stopped because " + shard.getRow().getRollbackEvidence();
    } else if (peers.stream().anyMatch(peer -> isConflicting(peer.log.committed(), last))) {
      return "has replicas that committed different entries";
    } else if (peers.stream().anyMatch(peer -> isMissingOnMajority(peer.log.committed(), peers))) {
      return "has a committed entry that most of its replicas lack";
    }
    return null;
  }

  private static boolean isConflicting(SnapshotMetadata committed, SnapshotMetadata last) {
    return committed.getIndex() > last.getIndex()
        || committed.getTerm() > last.getTerm()
        || Barriers.areConflicting(committed, last);
  }

  private static boolean isMissingOnMajority(
      SnapshotMetadata committed, List<SurvivingReplica> replicas) {
    long laggingCount =
        listVoters(committed.getMembership(), replicas).stream()
            .filter(voter -> !voter.log.mayLackAcknowledgedEntries())
            .filter(voter -> voter.log.last().getIndex() < committed.getIndex())
            .count();
    return isMajority(laggingCount, committed.getMembership());
  }

  private static boolean isMajority(long voterCount, Membership membership) {
    return voterCount > membership.getVotersCount() / 2;
  }

  private static boolean isNewer(SurvivingReplica replica, SurvivingReplica other) {
    return SurvivingReplica.BY_RECENCY.compare(replica, other) > 0;
  }

  /** Keeps each shard's ID, unless it is unknown or two histories have used it differently. */
  private static void assignShardIds(Survey survey, ShardLayout layout, ClusterMetadata metadata) {
    int lastShardId = metadata.getCluster().getLastShardId();
    for (SurvivingReplica replica : survey.replicas) {
      lastShardId = Math.max(lastShardId, Collections.max(replica.shardIdsByStartKey.values()));
    }
    Set<Integer> usedIds = new HashSet<>();
    for (ShardPlan shard : layout.getQueueShards()) {
      long startKey = shard.range.start();
      Integer shardId = shard.source == null ? null : shard.source.shardIdsByStartKey.get(startKey);
      ShardRoute route = metadata.getShardAt(startKey).getRoute();
      if (shardId == null && route.getStartKey() == startKey) {
        shardId = route.getShardId();
      }
      shard.shardId = shardId != null && usedIds.add(shardId) ? shardId : ++lastShardId;
    }
  }
}
