package dev.tiller.replication;

import dev.tiller.raft.Membership;
import dev.tiller.raft.Memberships;
import dev.tiller.raft.RaftNode;
import dev.tiller.raft.RaftStatus.FollowerStatus;
import dev.tiller.raft.Role;
import dev.tiller.shard.replica.MoveTarget;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;

/**
 * Moves a led shard's membership towards a target one Raft change at a time, and transfers its
 * leadership. Owned by the shard's loop.
 */
final class MembershipDriver {
  /** A follower lags if it lacks an entry that was committed this many ticks ago. */
  private static final int LAG_TICKS = 10;

  /** A follower is caught up if it has every entry that was committed this many ticks ago. */
  private static final int CAUGHT_UP_TICKS = 1;

  private static final int MAX_URGENT_TICKS = 30;

  private final RaftNode node;
  private final int brokerId;
  private final IntPredicate isFollowerDamaged;
  private final IntConsumer onTransferStarted;
  private final long[] recentCommitIndexes = new long[LAG_TICKS + 1];
  private final Map<Integer, Long> targetProcessIds = new HashMap<>();
  private final Map<Integer, Long> firstMatchIndexesByLearner = new HashMap<>();
  private long tickCount;
  private long lastProgressTick;
  private List<Integer> targetVoterIds = List.of();
  private int targetLeaderId;
  private long targetTerm;

  /** The last term with an attempt to transfer leadership to {@link #targetLeaderId}. */
  private long handoverTerm;

  private long urgencyEndTick;
  private int successorId = RaftNode.NO_REPLICA;
  private long successorExpiryTick;

  MembershipDriver(
      RaftNode node, int brokerId, IntPredicate isFollowerDamaged, IntConsumer onTransferStarted) {
    this.onTransferStarted = onTransferStarted;
    this.isFollowerDamaged = isFollowerDamaged;
    this.node = node;
    this.brokerId = brokerId;
  }

  /**
   * Sets the target until the term ends or one of its voters restarts; returns false unless this
   * replica leads.
   */
  boolean setTarget(MoveTarget target) {
    if (node.getRole() != Role.LEADER) {
      return false;
    }
    if (targetVoterIds.isEmpty()) {
      urgencyEndTick = target.urgent() ? tickCount + MAX_URGENT_TICKS : 0;
      targetProcessIds.clear();
      firstMatchIndexesByLearner.clear();
    }
    targetVoterIds = target.voterIds();
    targetLeaderId = target.leaderId();
    targetTerm = node.getTerm();
    return true;
  }

  /** Returns whether the membership is committed, has no learner and is not about to change. */
  boolean isStable() {
    Membership membership = node.getMembership();
    return targetVoterIds.isEmpty()
        && membership.getLearnersCount() == 0
        && membership.getIndex() <= node.getCommitIndex();
  }

  /** Returns whether this leader should admit almost no work: see {@link MoveTarget#urgent}. */
  boolean isHandingOverUrgently() {
    return tickCount < urgencyEndTick && isHandingOver();
  }

  void onTick(boolean mayChangeMembership) {
    tickCount++;
    recentCommitIndexes[Math.floorMod(tickCount, recentCommitIndexes.length)] =
        node.getCommitIndex();
    if (node.getRole() != Role.LEADER
        || node.getCommitIndex() > getPastCommitIndex(1)
        || (node.isGroupAvailable() && node.getCommitIndex() == node.getLastIndex())) {
      lastProgressTick = tickCount;
    }
    if (node.getTerm() != targetTerm || detectTargetRestart()) {
      targetVoterIds = List.of();
    }
    if (tickCount >= successorExpiryTick) {
      successorId = RaftNode.NO_REPLICA;
    }
    if (mayChangeMembership && !targetVoterIds.isEmpty()) {
      takeStep();
    }
  }

  /** Returns the known leader or else the target of a recent transfer, which is campaigning. */
  int getProbableLeaderId() {
    int leaderId = node.getLeaderId();
    return leaderId != RaftNode.NO_REPLICA ? leaderId : successorId;
  }

  /**
   * Starts a transfer to the first of {@code candidateIds} that is caught up, or else to the first
   * that does not lag. The shard pauses until its target has the whole log.
   */
  boolean transferLeadership(List<Integer> candidateIds) {
    return transferLeadership(candidateIds, CAUGHT_UP_TICKS)
        || transferLeadership(candidateIds, LAG_TICKS);
  }

  private boolean transferLeadership(List<Integer> candidateIds, int maxAgeTicks) {
    List<Integer> laggingIds = listFollowersBehind(maxAgeTicks);
    for (int candidateId : candidateIds) {
      if (!laggingIds.contains(candidateId) && node.transferLeadership(candidateId)) {
        onTransferStarted.accept(candidateId);
        successorId = candidateId;
        successorExpiryTick = tickCount + LAG_TICKS;
        return true;
      }
    }
    return false;
  }

  /**
   * Ends the leadership of a damaged replica once an intact voter can succeed it. A transfer alone
   * can deadlock: its target must be verified, which can need a commit by all voters, one of which
   * needs a snapshot that this replica cannot read.
   */
  void resignLeadership() {
    List<Integer> voterIds = node.getMembership().getVotersList();
    if (node.isGroupAvailable()
        && (transferLeadership(voterIds) || node.isTransferringLeadership())) {
      return;
    }
    node.getStatus().followers().stream()
        .filter(follower -> voterIds.contains(follower.replicaId()))
        .filter(follower -> follower.active() && !isFollowerDamaged.test(follower.replicaId()))
        .filter(follower -> follower.matchIndex() == node.getLastIndex())
        .max(Comparator.comparing(FollowerStatus::verified))
        .ifPresent(successor -> node.stepDownFor(successor.replicaId()));
  }

  /**
   * Ends the leadership of a damaged replica that cannot commit and does not reach every voter. Its
   * followers may need a snapshot, which only that voter can read, and they refuse it their votes
   * while they hear a leader.
   */
  void yieldToUnreachableVoter() {
    List<Integer> voterIds = node.getMembership().getVotersList();
    if (!node.isGroupAvailable()
        && node.getStatus().followers().stream()
            .anyMatch(follower -> voterIds.contains(follower.replicaId()) && !follower.active())) {
      node.stepDown();
      node.suspendCampaigns();
    }
  }

  /**
   * Ends the leadership of a replica whose storage hangs, if it cannot commit. A transfer would
   * wait for entries that it cannot read.
   */
  void stepDownIfCommitStalled() {
    if (node.getRole() == Role.LEADER && isCommitStalled() && !listOtherVoters().isEmpty()) {
      node.stepDown();
      node.suspendCampaigns();
    }
  }

  /** Returns whether this leader's followers would elect one of themselves and commit promptly. */
  boolean canFollowersElect() {
    return isStable() && listOtherVoters().size() >= 2 && listLaggingFollowers().isEmpty();
  }

  List<Integer> listOtherVoters() {
    return node.getMembership().getVotersList().stream().filter(id -> id != brokerId).toList();
  }

  List<Integer> listLaggingFollowers() {
    return listFollowersBehind(LAG_TICKS);
  }

  /** Returns whether this leader has been unable to commit for {@link #LAG_TICKS}. */
  boolean isCommitStalled() {
    return tickCount - lastProgressTick >= LAG_TICKS;
  }

  int findMostAdvancedFollower() {
    return node.getStatus().followers().stream()
        .max(Comparator.comparingLong(FollowerStatus::matchIndex))
        .map(FollowerStatus::replicaId)
        .orElse(RaftNode.NO_REPLICA);
  }

  /** Returns whether a follower that responds is not caught up. */
  boolean hasFollowerCatchingUp() {
    long requiredIndex = getPastCommitIndex(CAUGHT_UP_TICKS);
    return node.getStatus().followers().stream()
        .anyMatch(follower -> follower.active() && follower.matchIndex() < requiredIndex);
  }

  private long getPastCommitIndex(int ageTicks) {
    return recentCommitIndexes[Math.floorMod(tickCount - ageTicks, recentCommitIndexes.length)];
  }

  private List<Integer> listFollowersBehind(int ageTicks) {
    long requiredIndex = getPastCommitIndex(ageTicks);
    return node.getStatus().followers().stream()
        .filter(
            follower ->
                !follower.active()
                    || !follower.verified()
                    || follower.replicaId() == node.getMembership().getDemotion().getVoterId()
                    || isFollowerDamaged.test(follower.replicaId())
                    || follower.matchIndex() < Math.max(1, requiredIndex))
        .map(FollowerStatus::replicaId)
        .toList();
  }

  /**
   * Returns whether a target voter has restarted since the last call. It may now run without its
   * volume, which only the controller can detect, so the move needs a new command. A first response
   * after the election timeout counts as a restart.
   */
  private boolean detectTargetRestart() {
    if (targetVoterIds.isEmpty()) {
      return false;
    }
    for (FollowerStatus follower : node.getStatus().followers()) {
      boolean awaitsFirstResponse = follower.processId() == 0 && follower.active();
      if (!awaitsFirstResponse && targetVoterIds.contains(follower.replicaId())) {
        Long previousId = targetProcessIds.put(follower.replicaId(), follower.processId());
        if (previousId != null && previousId != follower.processId()) {
          return true;
        }
      }
    }
    return false;
  }

  private boolean isHandingOver() {
    return targetLeaderId != brokerId
        && targetVoterIds.contains(targetLeaderId)
        && handoverTerm != targetTerm;
  }

  /** Adds before it removes, so that a move never lowers the number of copies. */
  private void takeStep() {
    Membership membership = node.getMembership();
    for (int learnerId : listSurplus(membership.getLearnersList())) {
      node.removeMember(learnerId);
    }
    boolean isHandingOver = isHandingOver();
    List<Integer> joiningIds =
        targetVoterIds.stream()
            .filter(
                id ->
                    !isHandingOver || id == targetLeaderId || Memberships.isMember(membership, id))
            .toList();
    for (int targetId : joiningIds) {
      if (Memberships.isLearner(membership, targetId)) {
        promoteIfVotersReachedLogStart(targetId);
      } else {
        node.addLearner(targetId);
      }
    }
    if (!membership.getVotersList().containsAll(joiningIds)
        || membership.getLearnersCount() > 0
        || membership.getIndex() > node.getCommitIndex()
        || (isHandingOver && isAwaitingPromotion(targetLeaderId))) {
      return;
    }
    List<Integer> surplusIds = listSurplus(membership.getVotersList());
    if (isHandingOver) {
      handoverTerm = targetTerm;
      transferLeadership(List.of(targetLeaderId));
    } else if (surplusIds.isEmpty()) {
      targetVoterIds = List.of();
    } else if (surplusIds.equals(List.of(brokerId))) {
      transferLeadership(targetVoterIds);
    } else {
      // The node accepts one change at a time and never removes itself.
      surplusIds.forEach(node::removeMember);
    }
  }

  /**
   * A learner's log starts at its snapshot. If it succeeded this leader, a voter whose log ends
   * earlier would need a snapshot too, and the shard would wait for it. Lagging voters are ignored,
   * since the move may be replacing them.
   */
  private void promoteIfVotersReachedLogStart(int learnerId) {
    List<FollowerStatus> followers = node.getStatus().followers();
    for (FollowerStatus follower : followers) {
      if (follower.replicaId() == learnerId && follower.matchIndex() > 0) {
        firstMatchIndexesByLearner.putIfAbsent(
            learnerId, Math.min(follower.matchIndex(), node.getCommitIndex()));
      }
    }
    long requiredIndex = firstMatchIndexesByLearner.getOrDefault(learnerId, 0L);
    List<Integer> laggingIds = listLaggingFollowers();
    if (!followers.stream()
        .filter(follower -> Memberships.isVoter(node.getMembership(), follower.replicaId()))
        .filter(follower -> !laggingIds.contains(follower.replicaId()))
        .allMatch(follower -> follower.matchIndex() >= requiredIndex)) {
      return;
    }
    Membership membership = node.getMembership();
    if (membership.hasDemotion()
        && !targetVoterIds.contains(membership.getDemotion().getVoterId())) {
      node.replaceDemotedVoter(learnerId);
    } else {
      node.promoteLearner(learnerId);
    }
  }

  private boolean isAwaitingPromotion(int voterId) {
    return node.getMembership().getDemotion().getVoterId() == voterId
        && node.getStatus().followers().stream()
            .anyMatch(follower -> follower.replicaId() == voterId && follower.active());
  }

  private List<Integer> listSurplus(List<Integer> memberIds) {
    return memberIds.stream().filter(id -> !targetVoterIds.contains(id)).toList();
  }
}
