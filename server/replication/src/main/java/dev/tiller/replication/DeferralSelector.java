package dev.tiller.replication;

import dev.tiller.raft.RaftNode;
import dev.tiller.raft.RaftStatus.FollowerStatus;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;

/**
 * Selects the voters that a leader's commits need least. It compares voters with each other, so a
 * slow network alone does not prevent deferral. Owned by the shard's loop.
 */
final class DeferralSelector {
  private final RaftNode node;
  private final int brokerId;
  private final int shardId;
  private final SuccessorBalancer successors;
  private final Map<Integer, VoterLag> lagsByVoter = new HashMap<>();
  private int direction;

  DeferralSelector(RaftNode node, int brokerId, int shardId, SuccessorBalancer successors) {
    this.shardId = shardId;
    this.successors = successors;
    direction = shardId % 2 == 0 ? -1 : 1;
    this.node = node;
    this.brokerId = brokerId;
  }

  /** Starts a tick, and returns the voters to defer: none if that might delay commits. */
  List<Integer> selectVoters(long tickBytes, IntPredicate lacksCores) {
    List<Integer> voterIds = node.getMembership().getVotersList();
    boolean areAllVerified = true;
    getLag(brokerId).recordFlushedIndex(node.getDurableIndex());
    for (FollowerStatus follower : node.getStatus().followers()) {
      getLag(follower.replicaId()).recordFlushedIndex(follower.matchIndex());
      areAllVerified &= follower.verified();
    }
    lagsByVoter.keySet().retainAll(voterIds);
    int leaderIndex = voterIds.indexOf(brokerId);
    if (successors.shouldReplaceSuccessor(
        shardId,
        tickBytes,
        voterIds.get(Math.floorMod(leaderIndex + direction, voterIds.size())),
        voterIds.get(Math.floorMod(leaderIndex - direction, voterIds.size())))) {
      direction = -direction;
    }
    List<Integer> slowestIds = listSlowestMinority(voterIds, lacksCores);
    return areAllVerified && isMajorityKeepingUp(voterIds, slowestIds) ? slowestIds : List.of();
  }

  /** Ends a tick. */
  void recordSentIndexes(IntToLongFunction sentIndexByVoter) {
    lagsByVoter.forEach(
        (voterId, lag) -> lag.recordSentIndex(sentIndexByVoter.applyAsLong(voterId)));
  }

  void recordReset(int voterId) {
    VoterLag lag = lagsByVoter.get(voterId);
    if (lag != null) {
      lag.recordReset(node.getLastIndex());
    }
  }

  void forgetLags() {
    if (!lagsByVoter.isEmpty()) {
      lagsByVoter.clear();
      successors.removeShard(shardId);
    }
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
        .allMatch(lag -> !lag.isStalled() && lag.getLagTicks() <= maxLagTicks);
  }

  private VoterLag getLag(int voterId) {
    return lagsByVoter.computeIfAbsent(voterId, unused -> new VoterLag());
  }
}
