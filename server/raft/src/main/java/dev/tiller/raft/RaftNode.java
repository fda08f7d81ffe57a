package dev.tiller.raft;

import dev.tiller.raft.RaftMessage.AppendRequest;
import dev.tiller.raft.RaftMessage.AppendResponse;
import dev.tiller.raft.RaftMessage.HistoryConflict;
import dev.tiller.raft.RaftMessage.TimeoutNow;
import dev.tiller.raft.RaftMessage.VoteRequest;
import dev.tiller.raft.RaftMessage.VoteResponse;
import dev.tiller.transport.buffer.SharedBuffer;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * One incarnation of one replica of a Raft group: a state machine without thread, clock or I/O.
 *
 * <p>One thread owns a node. It supplies the inputs (the {@code on...} methods, commands and read
 * callbacks), and the node calls its {@link RaftHost} to send and write. After an input, or a batch
 * of them, the owner drains {@link #pollCommittedEntry} and then compares {@link #getServingTerm}
 * with its previous value. A proposal took effect if and only if the entry committed at its index
 * has the term in which it was proposed.
 *
 * <p>{@code docs/internals/restart-rule.md} explains verification and the enlarged quorum.
 */
public final class RaftNode {
  /** The replica ID that denotes no replica. */
  public static final int NO_REPLICA = 0;

  private final LocalReplica local;
  private final RaftLog log;
  private final ApplyCursor applyCursor;
  private final Follower follower;
  private final Election election;
  private @Nullable Leader leader;

  /**
   * Creates a follower without calling {@code host}.
   *
   * @param random draws the incarnation, so it must not repeat its output after a restart
   * @param checkpoint the state that the host has applied. All replicas of a new group start from
   *     the same value, with index and term of at least 1. The default instance denotes a replica
   *     without state, which knows no membership until it receives a snapshot.
   * @param verification {@code VERIFIED} only if this broker cannot have run a replica of the group
   *     before (bootstrap); {@link #getVerificationAt} for the child of a split; {@code EMPTY} if
   *     state may have existed and was absent at any time since the last verification; otherwise
   *     {@code UNVERIFIED}
   * @param claim the {@link #getClaim} of this process's previous replica of the group, if it had
   *     one, and otherwise a random process ID with the barrier index 0
   */
  public RaftNode(
      int replicaId,
      RaftSettings settings,
      RaftHost host,
      RandomGenerator random,
      SnapshotMetadata checkpoint,
      RecoveredState recovered,
      Verification verification,
      ProcessClaim claim) {
    log = new RaftLog(settings, host, checkpoint, recovered);
    local = new LocalReplica(replicaId, settings, host, random, log, verification, claim);
    applyCursor = new ApplyCursor(log, settings);
    follower = new Follower(local);
    election = new Election(local, random);
    // A log behind its tombstone may predate the entries that added other voters.
    if (local.isSoleVoter() && !log.isBehindTombstone()) {
      local.trustDisk(log.getMetadata().getLastBarrier(replicaId).getIndex());
    }
  }

  /** Releases the entries in memory. The node must get no further input. */
  public void close() {
    log.releaseEntries();
  }

  /** Advances time. Ticking all nodes together lets the host coalesce their heartbeats. */
  public void onTick() {
    log.onTick();
    applyCursor.onTick();
    if (leader != null) {
      leader.onTick();
      boolean isReadStalled = leader.isBlockedByStalledRead();
      if (isReadStalled || leader.shouldStepDown()) {
        becomeFollower();
        election.onSteppedDown(isReadStalled);
      }
    } else if (election.advanceTimer()) {
      follower.forgetLeader();
      startElection();
    }
    evictEntries();
  }

  /** Handles a message from another replica of the group, which need not be a known member. */
  public void onMessage(RaftMessage message) {
    if (message.term() > getTerm() && !message.isPreVoteRequest()) {
      becomeFollower();
      log.advanceTerm(message.term());
    }
    recordPresence(message.senderId());
    boolean isCurrentTerm = message.term() == getTerm();
    RaftMessage.Body body = message.body();
    if (body instanceof AppendRequest request) {
      onAppendRequest(message, request);
    } else if (body instanceof AppendResponse response && isCurrentTerm && leader != null) {
      leader.onAppendResponse(message, response);
    } else if (body instanceof VoteRequest request) {
      onVoteRequest(message, request);
    } else if (body instanceof VoteResponse response) {
      election.onVoteResponse(
          log.isSuperseded(message) ? message.withVerification(Verification.UNVERIFIED) : message,
          response);
    } else if (body instanceof HistoryConflict && isCurrentTerm && leader != null) {
      leader.onHistoryConflict(message.senderId());
    } else if (body instanceof TimeoutNow && isCurrentTerm) {
      election.startVote();
    }
    applyElectionResult();
  }

  /** Reports that all writes up to and including {@code writeSequence} are durable. */
  public void onFlushed(long writeSequence) {
    log.onFlushed(writeSequence);
    if (leader != null) {
      leader.advanceCommitIndex();
    } else {
      follower.onFlushed();
      election.sendVoteIfDurable();
      applyElectionResult();
    }
    evictEntries();
  }

  /**
   * Reports that another replica knows the entry with this index and term as committed. Entries of
   * the current term are ignored: a leader verifies replicas only by commits that it has counted.
   */
  public void onCommitReported(long index, long term) {
    if (term < getTerm() && log.getMetadata().containsEntry(index, term)) {
      log.advanceCommitIndex(index);
    }
  }

  /**
   * Reports that a frame to or from {@code replicaId} is still in transmission, which delays the
   * messages behind it. A follower still grants pre-votes, and waits for a limited time.
   */
  public void onSlowTransfer(int replicaId) {
    if (leader != null) {
      leader.onSlowTransfer(replicaId);
    } else if (replicaId == follower.getLeaderId()) {
      election.postponeTimeout();
    }
  }

  /** Passes on any group's {@link RaftHost#reportLateAcknowledgement}, which delays a step-down. */
  public void onLinkBacklog(int replicaId) {
    if (leader != null) {
      leader.onLinkBacklog(replicaId);
    }
  }

  /** Reports that {@link RaftHost#requestSendPermit} now succeeds for {@code replicaId}. */
  public void onLinkAvailable(int replicaId) {
    if (leader != null) {
      leader.onLinkAvailable(replicaId);
    }
  }

  /** Reports a silent broker. A leader that hears no quorum then steps down sooner. */
  public void onFollowerSuspected(int replicaId) {
    if (leader != null) {
      leader.onFollowerSuspected(replicaId);
    }
  }

  /** Reports a reset connection. If {@code replicaId} is the leader, a pre-vote starts at once. */
  public void onConnectionReset(int replicaId) {
    if (leader != null) {
      leader.onConnectionReset(replicaId);
    } else if (replicaId == follower.getLeaderId()) {
      follower.forgetLeader();
      startElection();
      election.repeatRefusedPreVote();
    }
  }

  /**
   * Starts a pre-vote now if this replica is a voter that knows no leader. Unanswered requests are
   * repeated on every tick, so the other replicas of a new group need not exist yet.
   */
  public void startElection() {
    if (getLeaderId() == NO_REPLICA && local.isVoter()) {
      election.startPreVote();
    }
  }

  /**
   * Retains {@code payload}, appends it in the current term, sends it to the followers and returns
   * its index. The core appends entries too, so indexes are not consecutive. The host bounds the
   * bytes that it has proposed and not yet applied.
   *
   * @throws IllegalStateException if this replica is not the leader
   */
  public long proposeEntry(SharedBuffer payload) {
    if (leader == null) {
      throw new IllegalStateException(
          "replica " + local.getId() + " is not the leader of term " + getTerm());
    }
    return leader.appendEntry(log.createNextEntry().withPayload(payload));
  }

  /** Sends the commit index to the followers now, instead of with the next entry or tick. */
  public void sendHeartbeats() {
    if (leader != null) {
      leader.sendHeartbeats();
    }
  }

  /**
   * Returns the next committed entry, which counts as applied from now on, or null if there is none
   * or it is being read from the WAL. An entry can commit before the local flush. The caller must
   * release its payload.
   */
  public @Nullable Entry pollCommittedEntry() {
    return pollCommittedEntry(entry -> true);
  }

  /** Like {@link #pollCommittedEntry()}, but leaves an entry that {@code canApply} refuses. */
  public @Nullable Entry pollCommittedEntry(Predicate<Entry> canApply) {
    Entry entry = applyCursor.pollEntry(canApply);
    if (entry != null) {
      entry.payload().retain();
      evictEntries();
    }
    return entry;
  }

  /**
   * Proposes to add a learner. Like the other membership changes, it returns false and changes
   * nothing if it does not apply, if this replica is not a leader that has committed in its term,
   * or if another change or a leadership transfer is in progress. A change of a voter that a {@link
   * VoterReplacement} does not name proposes the end of that replacement instead, and returns
   * false. The same applies to any change of a voter during a {@link Demotion}.
   */
  public boolean addLearner(int replicaId) {
    return leader != null && leader.addLearner(replicaId);
  }

  /**
   * Proposes to make a learner a voter; returns false until it has caught up and reports itself
   * verified.
   */
  public boolean promoteLearner(int replicaId) {
    return leader != null && leader.promoteLearner(replicaId);
  }

  /**
   * Proposes to remove the demoted voter and to make a learner the demoted voter, whom {@link
   * #updateDemotion} then promotes. The other two remain the quorum, and so may restart meanwhile.
   * Returns false during a joint step, and until the learner could be promoted.
   */
  public boolean replaceDemotedVoter(int learnerId) {
    return leader != null && leader.replaceDemotedVoter(learnerId);
  }

  /**
   * Proposes to remove a voter or learner. Returns false for the leader itself (transfer leadership
   * first) and if the remaining active voters would not form a quorum.
   */
  public boolean removeMember(int replicaId) {
    return leader != null && leader.removeMember(replicaId);
  }

  /**
   * Proposes the next step of a silent voter's {@link Demotion}, or of its end; returns whether it
   * did. The host calls it on every tick, once all replicas understand demotions.
   *
   * @param isAbsent selects the voters whose silence began long before this leader could count it
   */
  public boolean updateDemotion(IntPredicate isAbsent) {
    return leader != null && leader.updateDemotion(isAbsent);
  }

  /**
   * Returns the highest index that a quorum of active, verified voters other than {@code
   * followerId} has flushed, or 0. Of two voters, the leader suffices.
   */
  public long findIndexHeldWithout(int followerId) {
    return leader == null ? 0 : leader.findIndexHeldWithout(followerId);
  }

  /** Reports evidence that {@code replicaId} runs, which prevents or ends its demotion. */
  public void recordPresence(int replicaId) {
    if (leader != null) {
      leader.recordPresence(replicaId);
    }
  }

  /**
   * Starts to transfer leadership; returns false unless {@code targetId} is an active, verified
   * voter. {@link #NO_REPLICA} selects the one with the longest log. The target campaigns once it
   * holds the whole log and all of it is committed, so the host should propose nothing while {@link
   * #isTransferringLeadership}. The attempt ends after one election timeout without progress of the
   * target, or after two in all.
   */
  public boolean transferLeadership(int targetId) {
    return leader != null && leader.startTransfer(targetId);
  }

  /** Makes this replica a follower that knows no leader. Any voter may win the next election. */
  public void stepDown() {
    becomeFollower();
  }

  /** Steps down, has {@code successorId} campaign at once, and suspends its own campaigns. */
  public void stepDownFor(int successorId) {
    becomeFollower();
    election.suspendCampaigns();
    local.sendMessage(successorId, new TimeoutNow());
  }

  /** Keeps this replica from campaigning for two election timeouts. It still votes. */
  public void suspendCampaigns() {
    election.suspendCampaigns();
  }

  public boolean isTransferringLeadership() {
    return leader != null && leader.isTransferring();
  }

  /** Reports the success or failure of {@link RaftHost#sendSnapshot}. */
  public void onSnapshotTransferEnded(int receiverId) {
    if (leader != null) {
      leader.onSnapshotTransferEnded(receiverId);
    }
  }

  /** Returns whether an offered snapshot, from any replica in any term, is ahead of the log. */
  public boolean needsSnapshot(SnapshotMetadata snapshot) {
    return snapshot.getIndex() > getCommitIndex()
        && !log.getMetadata().containsEntry(snapshot.getIndex(), snapshot.getTerm());
  }

  /** Reports, before the host reads a verification, that {@code snapshot} will replace the log. */
  public void onSnapshotAccepted(SnapshotMetadata snapshot) {
    local.onSnapshotAccepted(snapshot);
  }

  /** Describes the state after the last polled entry; the host stores it with each checkpoint. */
  public SnapshotMetadata getAppliedMetadata() {
    return describeSnapshot(getAppliedIndex());
  }

  /** Describes the state at an applied {@code index} that has not been compacted. */
  public SnapshotMetadata describeSnapshot(long index) {
    return log.getMetadata().describeSnapshot(index);
  }

  /**
   * Reports that the entries up to {@code index} are in a durable checkpoint and can no longer be
   * read. A follower that needs them gets a snapshot, so the host should call this as late as it
   * can.
   */
  public void compactLog(long index) {
    Invariants.checkOrder("compaction index", index, "applied index", getAppliedIndex());
    log.compactTo(index);
  }

  /** Returns the highest index that can be compacted without harm to an active follower. */
  public long getReplicatedIndex() {
    return Math.min(getAppliedIndex(), leader == null ? Long.MAX_VALUE : leader.getMinMatchIndex());
  }

  /**
   * Marks this replica verified because an operator states that its disk lost nothing. A false
   * statement can lose committed entries. Returns false, and changes nothing, if the replica is
   * {@code EMPTY}, or has a leader and needs no vouch. One without a leader may lack the barrier
   * entry that supersedes it. One that waits for a snapshot honours its votes and acknowledgements.
   * A process that a barrier entry has verified is refused too: only its replacement supersedes it.
   */
  public boolean vouchForDisk() {
    if (local.getVerification() == Verification.EMPTY
        || local.getClaim().isVerifiedByBarrier()
        || (!local.needsBarrier() && getLeaderId() != NO_REPLICA)) {
      return false;
    }
    local.vouchForDisk(election.getLatestKnownPosition());
    if (leader != null) {
      leader.advanceCommitIndex();
    }
    startElection();
    return true;
  }

  /**
   * Returns the record that makes it safe to delete this replica. The host discards the node,
   * stores the tombstone before it deletes anything, and replays it into every later replica of the
   * group on this broker.
   */
  public Tombstone createTombstone() {
    return log.createTombstone();
  }

  /**
   * Returns the current term if this replica is a verified leader that has applied all entries of
   * earlier terms and knows of no {@link #hasHistoryConflict conflict}, and 0 otherwise.
   */
  public long getServingTerm() {
    return leader != null
            && !leader.hasHistoryConflict()
            && isVerified()
            && getAppliedIndex() >= leader.getFirstIndex()
        ? getTerm()
        : 0;
  }

  /**
   * Returns whether this leader has a member that committed other entries than it did. That proves
   * a loss, which takes two rolled-back disks or a false {@link #vouchForDisk}.
   */
  public boolean hasHistoryConflict() {
    return leader != null && leader.hasHistoryConflict();
  }

  /** Returns whether the group can commit entries, as far as this replica knows. */
  public boolean isGroupAvailable() {
    return log.getMetadata().containsEntry(getCommitIndex(), getTerm())
        && (leader != null ? leader.hasReplicatingQuorum() : follower.getLeaderId() != NO_REPLICA);
  }

  public boolean isVerified() {
    return local.isVerified();
  }

  /** Returns whether this replica needed no vouch, even if another process has superseded it. */
  public boolean wasVerifiedWithoutVouch() {
    return local.wasVerifiedWithoutVouch();
  }

  public ProcessClaim getClaim() {
    return local.getClaim();
  }

  public Verification getVerification() {
    return local.getVerification();
  }

  /**
   * Returns the verification of a group that the entry at {@code index} creates: {@code VERIFIED}
   * only if no earlier incarnation can have applied that entry and forgotten it.
   */
  public Verification getVerificationAt(long index) {
    return local.getVerificationAt(index);
  }

  /**
   * Returns whether {@link #getVerificationAt} is {@code VERIFIED} although this process needed a
   * barrier entry and has none before {@code index}.
   */
  public boolean isVouchedAt(long index) {
    return getVerificationAt(index) == Verification.VERIFIED
        && (getClaim().isVouched() || index < getClaim().barrierIndex());
  }

  public Role getRole() {
    return leader != null ? Role.LEADER : election.getRole();
  }

  /** Returns the broker ID of the current leader, or {@link #NO_REPLICA} if none is known. */
  public int getLeaderId() {
    return leader != null ? local.getId() : follower.getLeaderId();
  }

  /** Returns the ticks since a leader's last message, or since the start if there was none. */
  public long getLeaderSilenceTicks() {
    return election.getLeaderSilenceTicks();
  }

  public long getTerm() {
    return log.getCurrentTerm();
  }

  /** Returns the index before the first entry that can be read. */
  public long getBaseIndex() {
    return log.getBaseIndex();
  }

  public long getLastIndex() {
    return log.getLastIndex();
  }

  /** Returns the total size of the entries that this node has appended since its creation. */
  public long getAppendedBytes() {
    return log.getAppendedBytes();
  }

  /** Returns the index up to which the local log is flushed. */
  public long getDurableIndex() {
    return log.getDurableIndex();
  }

  public long getCommitIndex() {
    return log.getCommitIndex();
  }

  public long getAppliedIndex() {
    return applyCursor.getAppliedIndex();
  }

  /** Returns the membership in effect: the last one in the log, committed or not. */
  public Membership getMembership() {
    return log.getMembership();
  }

  /** Returns the serialized size of the log suffix that is held in memory. */
  public long getCachedBytes() {
    return log.getCachedBytes();
  }

  /** Returns a description of the group; it allocates, so it is not for the hot path. */
  public RaftStatus getStatus() {
    return new RaftStatus(
        getRole(),
        getTerm(),
        getLeaderId(),
        local.getVerification(),
        getCommitIndex(),
        getLastIndex(),
        getMembership(),
        leader == null ? List.of() : leader.describeFollowers(),
        listAwaitedVoters());
  }

  private List<RaftStatus.AwaitedVoter> listAwaitedVoters() {
    if (leader != null) {
      return leader.listConflictingMembers();
    }
    return follower.getLeaderId() == NO_REPLICA ? election.listAwaitedVoters() : List.of();
  }

  private void onAppendRequest(RaftMessage message, AppendRequest request) {
    if (message.term() < getTerm()) {
      // The response's term makes the stale leader step down.
      follower.rejectRequest(message.senderId(), request);
      return;
    }
    if (leader != null) {
      throw new IllegalStateException(
          "replicas %d and %d both lead term %d"
              .formatted(local.getId(), message.senderId(), getTerm()));
    }
    election.onLeaderContact();
    local.setHasAllCommittedEntries(false);
    follower.onAppendRequest(message.senderId(), request);
  }

  private void onVoteRequest(RaftMessage message, VoteRequest request) {
    // A leader sent its own pre-votes in an earlier term, so this one has stepped down.
    boolean isFromFormerLeader =
        message.senderId() == follower.getLeaderId() && message.term() == getTerm();
    boolean hasLeader =
        leader != null || (getLeaderId() != NO_REPLICA && election.isLeaderContactRecent());
    election.onVoteRequest(message, request, hasLeader && !isFromFormerLeader);
    if (isFromFormerLeader) {
      // It may receive nothing, so this replica campaigns even if it has granted the request.
      election.preventYieldTo(message.senderId());
      onConnectionReset(message.senderId());
    }
  }

  private void becomeFollower() {
    if (leader != null) {
      leader.close();
      leader = null;
    }
    follower.forgetLeader();
    election.endCandidacy();
  }

  private void applyElectionResult() {
    if (election.getRole() != Role.FOLLOWER) {
      follower.forgetLeader();
    }
    if (election.isWon()) {
      election.onLeaderContact();
      leader = new Leader(local);
      leader.appendEntry(
          local.needsBarrier()
              ? log.createBarrierEntry(local.getId(), local.getClaim(), leader.getFirstIndex())
              : log.createNextEntry());
    }
  }

  private void evictEntries() {
    long sentIndex = leader == null ? Long.MAX_VALUE : leader.getMinSentIndex();
    log.evictEntries(Math.min(getAppliedIndex(), sentIndex));
  }
}
