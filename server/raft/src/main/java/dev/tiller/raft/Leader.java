package dev.tiller.raft;

import dev.tiller.raft.RaftMessage.AppendResponse;
import dev.tiller.raft.RaftMessage.TimeoutNow;
import dev.tiller.raft.RaftStatus.AwaitedVoter;
import dev.tiller.raft.RaftStatus.WaitReason;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The state of a leader during one term: commits, verification, membership and transfer. */
final class Leader {
  /** A transfer whose target keeps catching up lasts at most this many election timeouts. */
  private static final int MAX_TRANSFER_TIMEOUTS = 2;

  /** Leaves time for the report of a slow frame, behind which the heartbeats may be waiting. */
  private static final int SUSPECTED_FOLLOWER_TICKS = 3;

  private final LocalReplica local;
  private final RaftLog log;
  private final long firstIndex;
  private final DemotionPlanner demotionPlanner;

  /** The tick of the last {@link RaftMessage.HistoryConflict} from each member that sent one. */
  private final Map<Integer, Long> conflictTicks = new TreeMap<>();

  private Replicator[] replicators = new Replicator[0];
  private boolean isVoter;
  private long currentTick;
  private long commitIndexAtLastTick;
  private long caughtUpIndex;
  private @Nullable FollowerProgress transferTarget;
  private long transferStartTick;
  private long transferProgressTick;
  private boolean isTimeoutNowSent;

  /** The caller appends the term's first entry next. */
  Leader(LocalReplica local) {
    this.local = local;
    this.log = local.getLog();
    firstIndex = log.getLastIndex() + 1;
    demotionPlanner = new DemotionPlanner(local);
    updateReplicators(log.getMembership());
  }

  long getFirstIndex() {
    return firstIndex;
  }

  /** Keeps pending WAL reads from sending anything after this replica has stepped down. */
  void close() {
    for (Replicator replicator : replicators) {
      replicator.stopPipelining();
    }
  }

  void onTick() {
    currentTick++;
    demotionPlanner.onTick();
    caughtUpIndex = commitIndexAtLastTick;
    commitIndexAtLastTick = log.getCommitIndex();
    for (Replicator replicator : replicators) {
      replicator.onTick();
    }
    long electionTicks = local.getSettings().electionTicks();
    if (currentTick >= transferProgressTick + electionTicks
        || currentTick >= transferStartTick + MAX_TRANSFER_TIMEOUTS * electionTicks) {
      transferTarget = null;
    }
    // The next response repeats a TimeoutNow that was lost.
    isTimeoutNowSent = false;
    if (!isVoter) {
      startTransfer(RaftNode.NO_REPLICA);
    }
  }

  /**
   * Returns whether no quorum responds, or the local disk is stalled while others flush. After a
   * conflict it leads, to report it, until that member has been silent or consistent for a timeout.
   */
  boolean shouldStepDown() {
    if (hasHistoryConflict()) {
      return currentTick - Collections.max(conflictTicks.values())
          > local.getSettings().electionTicks();
    }
    return (currentTick >= local.getSettings().electionTicks() && !expectsQuorum())
        || (log.isDiskStalled() && log.getCommitIndex() > log.getDurableIndex());
  }

  /** Returns whether commits wait for a stalled WAL read, and the others could elect a leader. */
  boolean isBlockedByStalledRead() {
    if (Arrays.stream(replicators).noneMatch(Replicator::isReadStalled)) {
      return false;
    }
    Membership membership = log.getMembership();
    Predicate<Replicator> isActive = replicator -> replicator.getProgress().isActive();
    return !hasQuorum(membership, isActive.and(replicator -> !replicator.isReadStalled()))
        && countFollowers(membership, isActive).isReached();
  }

  /** Returns whether the voters that accept entries form a quorum. */
  boolean hasReplicatingQuorum() {
    return hasQuorum(log.getMembership(), Replicator::isReplicating);
  }

  /** Returns whether a member has committed entries that this log lacks. */
  boolean hasHistoryConflict() {
    return !conflictTicks.isEmpty();
  }

  List<AwaitedVoter> listConflictingMembers() {
    return conflictTicks.keySet().stream()
        .map(memberId -> new AwaitedVoter(memberId, WaitReason.DIVERGED))
        .toList();
  }

  void onHistoryConflict(int memberId) {
    if (findReplicator(memberId) != null) {
      conflictTicks.put(memberId, currentTick);
    }
  }

  void onAppendResponse(RaftMessage message, AppendResponse response) {
    Replicator replicator = findReplicator(message.senderId());
    if (replicator == null) {
      return;
    }
    FollowerProgress progress = replicator.getProgress();
    boolean isSuperseded = log.isSuperseded(message);
    if (isSuperseded && progress.isActiveInOtherProcess(message)) {
      // A barrier entry for the replaced process would end the verification of its replacement.
      return;
    }
    if (progress.isRestartReportedBy(message)) {
      replicator.stopPipelining();
    }
    progress.recordSender(
        isSuperseded ? message.withVerification(Verification.UNVERIFIED) : message,
        log.getLastIndex());
    long previousMatchIndex = progress.getMatchIndex();
    replicator.onResponse(response);
    if (progress == transferTarget && progress.getMatchIndex() > previousMatchIndex) {
      transferProgressTick = currentTick;
    }
    if (progress.needsBarrier() && progress.getBarrierIndex() > log.getLastIndex()) {
      appendEntry(log.createBarrierEntry(progress.getId(), message.claim(), firstIndex));
    }
    advanceCommitIndex();
    replicator.sendEntries();
  }

  void recordPresence(int replicaId) {
    Replicator replicator = findReplicator(replicaId);
    if (replicator != null) {
      replicator.getProgress().recordPresence();
    }
  }

  void onSlowTransfer(int replicaId) {
    Replicator replicator = findReplicator(replicaId);
    if (replicator != null) {
      replicator.getProgress().postponeTimeout();
    }
  }

  void onLinkBacklog(int replicaId) {
    Replicator replicator = findReplicator(replicaId);
    if (replicator != null) {
      replicator.getProgress().recordBacklog();
    }
  }

  void onLinkAvailable(int replicaId) {
    Replicator replicator = findReplicator(replicaId);
    if (replicator != null) {
      replicator.sendEntries();
    }
  }

  void onFollowerSuspected(int replicaId) {
    Replicator replicator = findReplicator(replicaId);
    if (replicator != null) {
      replicator.getProgress().shortenTimeout(SUSPECTED_FOLLOWER_TICKS);
    }
  }

  void onConnectionReset(int replicaId) {
    Replicator replicator = findReplicator(replicaId);
    if (replicator != null) {
      replicator.stopPipelining();
    }
  }

  void onSnapshotTransferEnded(int replicaId) {
    Replicator replicator = findReplicator(replicaId);
    if (replicator != null) {
      replicator.onSnapshotTransferEnded();
    }
  }

  void sendHeartbeats() {
    for (Replicator replicator : replicators) {
      replicator.sendHeartbeat();
    }
  }

  /** Writes and sends an entry; the local flush runs in parallel with replication. */
  long appendEntry(Entry entry) {
    log.appendEntry(entry);
    for (Replicator replicator : replicators) {
      replicator.sendEntries();
    }
    return log.getLastIndex();
  }

  /** Commits what a quorum has flushed, and does what was waiting for that. */
  void advanceCommitIndex() {
    commitIfAcknowledged(log.getDurableIndex());
    for (Replicator replicator : replicators) {
      commitIfAcknowledged(replicator.getProgress().getMatchIndex());
    }
    if (Math.min(log.getCommitIndex(), log.getDurableIndex()) >= firstIndex) {
      local.onBarrierCommitted(firstIndex);
    }
    for (Replicator replicator : replicators) {
      if (replicator.getProgress().verifyIfCaughtUp(log.getCommitIndex())) {
        replicator.sendHeartbeat();
      }
    }
    sendTimeoutNowIfReady();
  }

  boolean addLearner(int replicaId) {
    Invariants.checkOrder("minimum replica ID", 1, "replicaId", replicaId);
    Membership membership = log.getMembership();
    return !Memberships.isMember(membership, replicaId)
        && Memberships.listMembers(membership).size() < Memberships.MAX_MEMBERS
        && changeMembership(Memberships.addLearner(membership, replicaId));
  }

  boolean promoteLearner(int replicaId) {
    Membership membership = log.getMembership();
    return isPromotable(replicaId)
        && endDemotion()
        && endReplacement()
        && changeMembership(Memberships.promoteLearner(membership, replicaId, findAbsentVoter()));
  }

  boolean replaceDemotedVoter(int learnerId) {
    Membership membership = log.getMembership();
    return membership.hasDemotion()
        && !membership.getDemotion().getJoint()
        && membership.getDemotion().getVoterId() != local.getId()
        && isPromotable(learnerId)
        && changeMembership(Memberships.replaceDemotedVoter(membership, learnerId));
  }

  boolean removeMember(int replicaId) {
    Membership membership = log.getMembership();
    Membership remaining = Memberships.removeMember(membership, replicaId);
    return findReplicator(replicaId) != null
        && hasQuorum(remaining, this::isReplicatingInTerm)
        && (Memberships.isLearner(membership, replicaId)
            || Memberships.isInReplacement(membership.getReplacement(), replicaId)
            || (endDemotion() && endReplacement()))
        && changeMembership(remaining);
  }

  boolean updateDemotion(IntPredicate isAbsent) {
    Membership membership = demotionPlanner.planStep(replicators, isAbsent);
    return membership != null && changeMembership(membership);
  }

  boolean startTransfer(int targetId) {
    if (transferTarget != null) {
      return targetId == RaftNode.NO_REPLICA || targetId == transferTarget.getId();
    }
    for (Replicator replicator : replicators) {
      FollowerProgress progress = replicator.getProgress();
      if ((targetId == RaftNode.NO_REPLICA || targetId == progress.getId())
          && progress.isVoter()
          && progress.isVerified()
          && replicator.isReplicating()
          && (transferTarget == null
              || progress.getMatchIndex() > transferTarget.getMatchIndex())) {
        transferTarget = progress;
      }
    }
    transferStartTick = currentTick;
    transferProgressTick = currentTick;
    sendTimeoutNowIfReady();
    return isTransferring();
  }

  boolean isTransferring() {
    return transferTarget != null;
  }

  /** Returns the index up to which every replicating follower has been sent the log. */
  long getMinSentIndex() {
    long index = Long.MAX_VALUE;
    for (Replicator replicator : replicators) {
      if (replicator.isReplicating()) {
        index = Math.min(index, replicator.getSentIndex());
      }
    }
    return index;
  }

  /** Returns the index up to which every active follower has flushed the log. */
  long getMinMatchIndex() {
    long index = Long.MAX_VALUE;
    for (Replicator replicator : replicators) {
      if (replicator.getProgress().isActive()) {
        index = Math.min(index, replicator.getProgress().getMatchIndex());
      }
    }
    return index;
  }

  List<RaftStatus.FollowerStatus> describeFollowers() {
    return Arrays.stream(replicators)
        .map(replicator -> replicator.getProgress().getStatus())
        .toList();
  }

  long findIndexHeldWithout(int followerId) {
    Membership membership = log.getMembership();
    long durableIndex = log.getDurableIndex();
    if (Quorum.requiresAllVoters(membership)) {
      return durableIndex;
    }
    return Arrays.stream(replicators)
        .mapToLong(replicator -> Math.min(durableIndex, replicator.getProgress().getMatchIndex()))
        .filter(
            index ->
                hasQuorum(
                    membership,
                    replicator -> {
                      FollowerProgress progress = replicator.getProgress();
                      return progress.getId() != followerId
                          && progress.isActive()
                          && progress.isVerified()
                          && progress.getMatchIndex() >= index;
                    }))
        .max()
        .orElse(0);
  }

  /** Only an entry of the current term commits by counting; earlier ones commit with it. */
  private void commitIfAcknowledged(long index) {
    if (index <= log.getCommitIndex() || index < firstIndex) {
      return;
    }
    Quorum quorum = new Quorum(log.getMembership(), local.hasAllCommittedEntries());
    if (isVoter && log.getDurableIndex() >= index) {
      quorum.addVoter(local.getId(), local.getVerification());
    }
    for (Replicator replicator : replicators) {
      FollowerProgress progress = replicator.getProgress();
      if (progress.isVoter() && progress.hasAcknowledged(index)) {
        quorum.addVoter(progress.getId(), progress.getVerification());
      }
    }
    if (quorum.isReached()) {
      log.advanceCommitIndex(index);
      // An uncommitted membership does not exclude a leader that the previous one elects.
      if (index >= log.getMembership().getIndex()) {
        local.setHasAllCommittedEntries(isVoter && Quorum.requiresAllVoters(log.getMembership()));
      }
    }
  }

  /** Returns whether the voters that respond, or are merely delayed, may form a quorum. */
  private boolean expectsQuorum() {
    Quorum quorum = new Quorum(log.getMembership(), local.hasAllCommittedEntries());
    if (isVoter) {
      quorum.addVoter(local.getId(), local.getVerification());
    }
    for (Replicator replicator : replicators) {
      FollowerProgress progress = replicator.getProgress();
      if (progress.isVoter() && progress.isActiveOrDelayed()) {
        quorum.addVoter(progress.getId(), progress.getExpectedVerification());
      }
    }
    return quorum.isReached();
  }

  private boolean hasActiveQuorum(Membership membership) {
    return hasQuorum(membership, replicator -> replicator.getProgress().isActive());
  }

  private boolean hasQuorum(Membership membership, Predicate<Replicator> isCounted) {
    Quorum quorum = countFollowers(membership, isCounted);
    if (isVoter) {
      quorum.addVoter(local.getId(), local.getVerification());
    }
    return quorum.isReached();
  }

  private Quorum countFollowers(Membership membership, Predicate<Replicator> isCounted) {
    Quorum quorum = new Quorum(membership, local.hasAllCommittedEntries());
    for (Replicator replicator : replicators) {
      FollowerProgress progress = replicator.getProgress();
      if (isCounted.test(replicator) && Memberships.isVoter(membership, progress.getId())) {
        quorum.addVoter(progress.getId(), progress.getVerification());
      }
    }
    return quorum;
  }

  /** A new leader takes every member to be active, although it may never have answered. */
  private boolean isReplicatingInTerm(Replicator replicator) {
    return replicator.isReplicating() && replicator.getProgress().getMatchIndex() >= firstIndex;
  }

  private boolean isPromotable(int replicaId) {
    Replicator replicator = findReplicator(replicaId);
    return Memberships.isLearner(log.getMembership(), replicaId)
        && replicator != null
        && isCaughtUp(replicator)
        && replicator.getProgress().hasConfirmedVerification();
  }

  /** Returns whether a member holds the membership and what was committed one to two ticks ago. */
  private boolean isCaughtUp(Replicator replicator) {
    long requiredIndex =
        Math.max(caughtUpIndex, Math.max(firstIndex, log.getMembership().getIndex()));
    return replicator.isReplicating() && replicator.getProgress().getMatchIndex() >= requiredIndex;
  }

  /**
   * Returns the lagging or unverified voter with the shortest log, or {@link RaftNode#NO_REPLICA}.
   */
  private int findAbsentVoter() {
    return Arrays.stream(replicators)
        .filter(replicator -> !isCaughtUp(replicator) || !replicator.getProgress().isVerified())
        .map(Replicator::getProgress)
        .filter(FollowerProgress::isVoter)
        .min(Comparator.comparingLong(FollowerProgress::getMatchIndex))
        .map(FollowerProgress::getId)
        .orElse(RaftNode.NO_REPLICA);
  }

  /** Returns true if there is no {@link Demotion}, and otherwise takes a step towards its end. */
  private boolean endDemotion() {
    if (!log.getMembership().hasDemotion()) {
      return true;
    }
    demotionPlanner.suspendDemotion();
    updateDemotion(voterId -> false);
    return false;
  }

  /**
   * Returns true if there is no {@link VoterReplacement}, and otherwise proposes to end it: its
   * joint quorum need not intersect the quorums after a change of a third voter. If the group
   * depends on that quorum, this undoes the promotion.
   */
  private boolean endReplacement() {
    Membership membership = log.getMembership();
    if (!membership.hasReplacement()) {
      return true;
    }
    Membership ended = membership.toBuilder().clearReplacement().build();
    if (hasQuorum(ended, this::isCaughtUp)) {
      changeMembership(ended);
    } else if (!hasActiveQuorum(ended)) {
      changeMembership(
          Memberships.removeMember(membership, membership.getReplacement().getPromotedId()));
    }
    return false;
  }

  /**
   * Waits for a commit in this term: until then a change by an earlier leader, unknown here, could
   * still commit, and the two new memberships could have disjoint majorities.
   */
  private boolean changeMembership(Membership membership) {
    if (!isVoter
        || isTransferring()
        || log.getCommitIndex() < Math.max(firstIndex, log.getMembership().getIndex())) {
      return false;
    }
    updateReplicators(membership);
    Entry entry = log.createNextEntry();
    appendEntry(entry.withMembership(membership.toBuilder().setIndex(entry.index()).build()));
    return true;
  }

  private void updateReplicators(Membership membership) {
    for (Replicator replicator : replicators) {
      if (!Memberships.isMember(membership, replicator.getProgress().getId())) {
        replicator.stopPipelining();
      }
    }
    replicators =
        Memberships.listMembers(membership).stream()
            .filter(memberId -> memberId != local.getId())
            .map(this::getOrCreateReplicator)
            .toArray(Replicator[]::new);
    for (Replicator replicator : replicators) {
      FollowerProgress progress = replicator.getProgress();
      progress.setVoter(Memberships.isVoter(membership, progress.getId()));
    }
    isVoter = Memberships.isVoter(membership, local.getId());
  }

  private void sendTimeoutNowIfReady() {
    if (transferTarget != null
        && !isTimeoutNowSent
        && Math.min(transferTarget.getMatchIndex(), log.getCommitIndex()) == log.getLastIndex()) {
      isTimeoutNowSent = true;
      local.sendMessage(transferTarget.getId(), new TimeoutNow());
    }
  }

  private Replicator getOrCreateReplicator(int replicaId) {
    Replicator replicator = findReplicator(replicaId);
    return replicator != null ? replicator : new Replicator(local, replicaId);
  }

  private @Nullable Replicator findReplicator(int replicaId) {
    for (Replicator replicator : replicators) {
      if (replicator.getProgress().getId() == replicaId) {
        return replicator;
      }
    }
    return null;
  }
}
