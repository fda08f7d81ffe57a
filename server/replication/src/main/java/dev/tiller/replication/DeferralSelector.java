package dev.tiller.replication;

import dev.tiller.raft.RaftNode;
import dev.tiller.raft.RaftStatus.FollowerStatus;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.function.IntToDoubleFunction;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Selects the voters that a leader's commits need least. It compares voters with each other, so a
 * slow network alone does not prevent deferral. Owned by the shard's loop.
 */
final class DeferralSelector {
  /** From this mean delay of its log, a follower's disk has no time for a third copy. */
  private static final double CONGESTED_DELAY_MS = 8;

  /** The lag that the majority may have while the deferred voters are congested. */
  private static final int CONGESTED_TOLERANCE_TICKS = 2;

  /** Shards compare their followers' delays at different ticks, so they do not all move at once. */
  private static final int REBALANCE_INTERVAL_TICKS = 29;

  private static final int REBALANCE_PHASE_TICKS = 11;
  private static final double REBALANCE_DELAY_FACTOR = 1.5;

  private final RaftNode node;
  private final int brokerId;
  private final int shardId;
  private final SuccessorBalancer successors;
  private final Map<Integer, VoterLag> lagsByVoter = new HashMap<>();
  private int direction;
  private List<Integer> selectedIds = List.of();
  private int toleranceTicks;
  private long tickCount;

  DeferralSelector(RaftNode node, int brokerId, int shardId, SuccessorBalancer successors) {
    this.shardId = shardId;
    this.successors = successors;
    direction = shardId % 2 == 0 ? -1 : 1;
    tickCount = (long) REBALANCE_PHASE_TICKS * shardId;
    this.node = node;
    this.brokerId = brokerId;
  }

  /** Starts a tick, and returns the voters to defer: none if that might delay commits. */
  List<Integer> selectVoters(
      long tickBytes, IntPredicate lacksCores, IntToDoubleFunction logDelayByVoter) {
    List<Integer> voterIds = node.getMembership().getVotersList();
    boolean areAllVerified = true;
    getLag(brokerId).recordFlushedIndex(node.getDurableIndex());
    for (FollowerStatus follower : node.getStatus().followers()) {
      getLag(follower.replicaId()).recordFlushedIndex(follower.matchIndex());
      areAllVerified &= follower.verified();
    }
    lagsByVoter.keySet().retainAll(voterIds);
    voterIds.forEach(id -> getLag(id).recordLogDelay(logDelayByVoter.applyAsDouble(id)));
    int leaderIndex = voterIds.indexOf(brokerId);
    if (successors.shouldReplaceSuccessor(
        shardId,
        tickBytes,
        voterIds.get(Math.floorMod(leaderIndex + direction, voterIds.size())),
        voterIds.get(Math.floorMod(leaderIndex - direction, voterIds.size())))) {
      direction = -direction;
    }
    toleranceTicks =
        getMinDelayMs(selectedIds) < CONGESTED_DELAY_MS ? 0 : CONGESTED_TOLERANCE_TICKS;
    if (!shouldKeepSelection(voterIds, lacksCores)) {
      selectedIds = listSlowestMinority(voterIds, lacksCores);
    } else if (++tickCount % REBALANCE_INTERVAL_TICKS == 0) {
      rebalanceSelection(voterIds);
    }
    return areAllVerified && isMajorityKeepingUp(voterIds, selectedIds) ? selectedIds : List.of();
  }

  /** Returns for how many ticks beyond the first a commit may wait without the deferred voters. */
  int getToleranceTicks() {
    return toleranceTicks;
  }

  /** Ends a tick. */
  void recordSentIndexes(IntToLongFunction sentIndexByVoter) {
    lagsByVoter.forEach(
        (voterId, lag) -> lag.recordSentIndex(sentIndexByVoter.applyAsLong(voterId)));
  }

  void recordReset(int voterId) {
    selectedIds = List.of();
    VoterLag lag = lagsByVoter.get(voterId);
    if (lag != null) {
      lag.recordReset(node.getLastIndex());
    }
  }

  void forgetLags() {
    if (!lagsByVoter.isEmpty()) {
      lagsByVoter.clear();
      selectedIds = List.of();
      toleranceTicks = 0;
      successors.removeShard(shardId);
    }
  }

  /**
   * Each change sends the bodies in flight a third time. On congested disks that adds to the lags
   * that caused it, so they keep their roles while the majority keeps up.
   */
  private boolean shouldKeepSelection(List<Integer> voterIds, IntPredicate lacksCores) {
    return selectedIds.size() == (voterIds.size() - 1) / 2
        && voterIds.containsAll(selectedIds)
        && streamFollowers(voterIds)
            .anyMatch(id -> getLag(id).getLogDelayMs() >= CONGESTED_DELAY_MS)
        && streamFollowers(voterIds)
            .noneMatch(id -> lacksCores.test(id) && !selectedIds.contains(id))
        && isMajorityKeepingUp(voterIds, selectedIds);
  }

  /** Defers the followers with the longest delays, if those clearly exceed the others. */
  private void rebalanceSelection(List<Integer> voterIds) {
    List<Integer> congestedIds =
        streamFollowers(voterIds)
            .sorted(Comparator.comparingDouble(id -> -getLag(id).getLogDelayMs()))
            .limit(selectedIds.size())
            .sorted()
            .toList();
    if (getMinDelayMs(congestedIds)
        > REBALANCE_DELAY_FACTOR * getMinDelayMs(selectedIds) + CONGESTED_DELAY_MS) {
      selectedIds = congestedIds;
    }
  }

  private Stream<Integer> streamFollowers(List<Integer> voterIds) {
    return voterIds.stream().filter(voterId -> voterId != brokerId);
  }

  private double getMinDelayMs(List<Integer> voterIds) {
    return voterIds.stream()
        .filter(lagsByVoter::containsKey)
        .mapToDouble(id -> getLag(id).getLogDelayMs())
        .min()
        .orElse(0);
  }

  /**
   * Takes the followers that lack cores, then those with the highest recent lag, and otherwise the
   * leader's neighbours on the side that is opposite the preferred successor.
   */
  private List<Integer> listSlowestMinority(List<Integer> voterIds, IntPredicate lacksCores) {
    int leaderIndex = voterIds.indexOf(brokerId);
    return IntStream.range(1, voterIds.size())
        .map(distance -> Math.floorMod(leaderIndex - direction * distance, voterIds.size()))
        .mapToObj(voterIds::get)
        .sorted(
            Comparator.comparing((Integer voterId) -> !lacksCores.test(voterId))
                .thenComparingInt(voterId -> -getLag(voterId).getPeakLagTicks()))
        .limit((voterIds.size() - 1) / 2)
        .sorted()
        .toList();
  }

  private boolean isMajorityKeepingUp(List<Integer> voterIds, List<Integer> deferredIds) {
    int maxLagTicks =
        deferredIds.stream().mapToInt(id -> getLag(id).getPeakLagTicks()).min().orElse(0);
    return voterIds.stream()
        .filter(voterId -> !deferredIds.contains(voterId))
        .map(this::getLag)
        .allMatch(
            lag ->
                lag.getLagTicks() <= toleranceTicks
                    || (!lag.isStalled() && lag.getLagTicks() <= maxLagTicks));
  }

  private VoterLag getLag(int voterId) {
    return lagsByVoter.computeIfAbsent(voterId, unused -> new VoterLag());
  }
}
