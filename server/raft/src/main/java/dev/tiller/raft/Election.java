package dev.tiller.raft;

import dev.tiller.raft.RaftMessage.VoteRequest;
import dev.tiller.raft.RaftMessage.VoteResponse;
import dev.tiller.raft.RaftStatus.AwaitedVoter;
import dev.tiller.raft.RaftStatus.WaitReason;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Runs the election timer, campaigns and casts votes.
 *
 * <p>When the leader's process dies, all followers start a pre-vote at the same moment. They are
 * ordered without a delay: a replica that grants a pre-vote cancels its own, and one with a better
 * log, or an equal log and a lower ID, refuses and asks for the requester's pre-vote instead.
 */
final class Election {
  /**
   * The ID decides only this early in a pre-vote: the lowest ID may be unable to reach a quorum.
   */
  private static final int TIE_BREAK_TICKS = 2;

  /** Election timeouts that exceed the longest interval between two pre-votes. */
  private static final int ROUND_TIMEOUT_COUNT = 2;

  /**
   * Limit on successive rounds that other candidates' requests start. Without it, two replicas can
   * depose each other for ever, because no random timeout separates them.
   */
  private static final int MAX_REACTIVE_ROUNDS = 3;

  /** The ID also decides for this many election timeouts after a split vote. */
  private static final int SPLIT_VOTE_TIMEOUT_COUNT = 10;

  /** The ticks for which a slow frame may at first delay a leader's messages. */
  private static final int SLOW_TRANSFER_TIMEOUT_TICKS = 100;

  /** That limit returns to its first value once it has not been reached for this many. */
  private static final int SLOW_TRANSFER_RESET_TIMEOUT_TICKS = 36_000;

  /** A voter's latest pre-vote response. */
  private record Contact(long incarnation, Verification verification, long tick) {}

  private final LocalReplica local;
  private final RaftLog log;
  private final RandomGenerator random;
  private final int electionTicks;
  private final Map<Integer, Contact> contacts = new TreeMap<>();

  /** The grants of the current pre-vote. */
  private final Map<Integer, Verification> grants = new TreeMap<>();

  /** The term in which each replica last cancelled a campaign, since the last leader contact. */
  private final Map<Integer, Long> yieldTerms = new TreeMap<>();

  /** The other candidates of {@link #candidacy}'s term, with the ticks of their vote requests. */
  private final Map<Integer, Long> rivalRequestTicks = new TreeMap<>();

  private Role role = Role.FOLLOWER;
  private long currentTick;
  private long timerStartTick;
  private long leaderContactTick;
  private int timeoutTicks;
  private int reactiveRoundCount;
  private long reactiveRoundTick;
  private long votedTerm;
  private long abstentionEndTick;
  private LogPosition latestCandidatePosition = new LogPosition(0, 0);
  private long slowTransferTimeoutTicks = SLOW_TRANSFER_TIMEOUT_TICKS;
  private long slowTransferExpiryTick;
  private @Nullable Candidacy candidacy;
  private @Nullable RaftMessage unansweredVoteRequest;
  private @Nullable RaftMessage refusedPreVote;
  private long refusedPreVoteTick;

  Election(LocalReplica local, RandomGenerator random) {
    this.local = local;
    this.log = local.getLog();
    this.random = random;
    electionTicks = local.getSettings().electionTicks();
    // An earlier incarnation may have voted in the recovered term.
    votedTerm = log.getCurrentTerm();
    restartTimer();
  }

  Role getRole() {
    return role;
  }

  /**
   * Counts a tick and returns whether an election is due. A candidate that could not flush its term
   * skips one, since each vote for it restarts the voter's timer.
   */
  boolean advanceTimer() {
    currentTick++;
    if (currentTick - timerStartTick >= timeoutTicks) {
      boolean isAwaitingFlush = role == Role.CANDIDATE && !log.isTermDurable();
      if (isAwaitingFlush) {
        suspendCampaigns();
      }
      cancelCampaign();
      restartTimer();
      return !isAwaitingFlush;
    }
    if (role == Role.PRE_CANDIDATE) {
      requestMissingVotes();
    }
    return false;
  }

  /** Allows one tick of difference between this replica's timer and a candidate's. */
  boolean isLeaderContactRecent() {
    return getLeaderSilenceTicks() < electionTicks - 1;
  }

  long getLeaderSilenceTicks() {
    return currentTick - leaderContactTick;
  }

  void onLeaderContact() {
    endCandidacy();
    timerStartTick = currentTick;
    leaderContactTick = currentTick;
    yieldTerms.clear();
  }

  /**
   * Postpones the timeout up to a limit, since only the leader's link may be slow. Reaching the
   * limit doubles it for the next leader, so that the frame arrives in the end if all links are.
   */
  void postponeTimeout() {
    if (slowTransferExpiryTick > leaderContactTick) {
      return;
    }
    if (leaderContactTick - slowTransferExpiryTick > SLOW_TRANSFER_RESET_TIMEOUT_TICKS) {
      slowTransferTimeoutTicks = SLOW_TRANSFER_TIMEOUT_TICKS;
    }
    if (getLeaderSilenceTicks() <= slowTransferTimeoutTicks) {
      timerStartTick = currentTick;
    } else {
      slowTransferExpiryTick = currentTick;
      slowTransferTimeoutTicks *= 2;
    }
  }

  /**
   * Returns the latest position of this replica's log and of those that candidates have reported.
   */
  LogPosition getLatestKnownPosition() {
    LogPosition position = log.getAcknowledgedPosition();
    return position.isBefore(latestCandidatePosition) ? latestCandidatePosition : position;
  }

  /** Schedules the next campaign of a leader that could not commit. */
  void onSteppedDown(boolean isReadStalled) {
    if (isReadStalled) {
      // Its log is the longest, so it would win again.
      suspendCampaigns();
    } else {
      // The pre-vote tells the followers that still hear this replica that it no longer leads.
      // It waits for a tick, since a heartbeat that arrived after it would undo that.
      timerStartTick = currentTick - timeoutTicks;
    }
  }

  /** Starts no campaign until every other voter has had time for one. */
  void suspendCampaigns() {
    abstentionEndTick = currentTick + (long) ROUND_TIMEOUT_COUNT * electionTicks;
  }

  /** Lets no pre-vote request of {@code requesterId} cancel a campaign in this term. */
  void preventYieldTo(int requesterId) {
    yieldTerms.put(requesterId, log.getCurrentTerm());
  }

  /** Cancels the campaign and discards its votes. Call it before the term or the log changes. */
  void endCandidacy() {
    candidacy = null;
    cancelCampaign();
  }

  void startPreVote() {
    if (canCampaign() && !isVoteUnflushed()) {
      contacts.keySet().retainAll(log.getMembership().getVotersList());
      startRound(Role.PRE_CANDIDATE);
      startVoteIfPreVoteWon();
    }
  }

  /** Requests votes while the new term is being flushed; {@link #isWon} waits for that flush. */
  void startVote() {
    if (canCampaign()) {
      log.advanceTerm(log.getCurrentTerm() + 1);
      votedTerm = log.getCurrentTerm();
      Map<Integer, Long> incarnations = new TreeMap<>();
      contacts.forEach((voterId, contact) -> incarnations.put(voterId, contact.incarnation()));
      candidacy = new Candidacy(incarnations);
      rivalRequestTicks.clear();
      startRound(Role.CANDIDATE);
    }
  }

  boolean isWon() {
    return candidacy != null && log.isTermDurable() && isQuorum(candidacy.getVotes());
  }

  void onVoteRequest(RaftMessage message, VoteRequest request, boolean hasActiveLeader) {
    LogPosition position = LogPosition.of(request);
    if (latestCandidatePosition.isBefore(position)) {
      latestCandidatePosition = position;
    }
    boolean isEligible =
        message.term() >= log.getCurrentTerm() && !position.isBefore(log.getAcknowledgedPosition());
    if (candidacy != null && !request.preVote() && message.term() == log.getCurrentTerm()) {
      rivalRequestTicks.putIfAbsent(message.senderId(), currentTick);
    }
    if (hasActiveLeader && request.preVote()) {
      refusedPreVote = message;
      refusedPreVoteTick = currentTick;
    }
    if (!hasActiveLeader && hasPriorityOver(message, position)) {
      sendResponse(message, false);
      campaignAgainst(message);
    } else if (!request.preVote()) {
      castVote(message, isEligible);
    } else {
      sendResponse(message, isEligible && !hasActiveLeader && !isVoteUnflushed());
      // If two requests cross after TIE_BREAK_TICKS, both are granted and one campaign must remain.
      if (isEligible && role == Role.PRE_CANDIDATE && !winsTieBreak(message, position)) {
        yieldTo(message.senderId());
      }
    }
  }

  /**
   * Handles again a pre-vote that arrived just before this replica lost its leader. Its sender
   * would otherwise wait for a tick, because a replica with an incomplete log starts no campaign.
   */
  void repeatRefusedPreVote() {
    RaftMessage message = refusedPreVote;
    refusedPreVote = null;
    if (message != null
        && currentTick - refusedPreVoteTick <= 1
        && message.body() instanceof VoteRequest request) {
      onVoteRequest(message, request, /* hasActiveLeader= */ false);
    }
  }

  void onVoteResponse(RaftMessage message, VoteResponse response) {
    int voterId = message.senderId();
    if (response.candidateIncarnation() != local.getIncarnation()
        || response.candidateTerm() != log.getCurrentTerm()
        || !Memberships.isVoter(log.getMembership(), voterId)) {
      return;
    }
    if (!response.preVote()) {
      if (candidacy != null && response.granted()) {
        candidacy.addVote(message);
      }
    } else if (role != Role.CANDIDATE) {
      contacts.put(
          voterId, new Contact(message.incarnation(), message.verification(), currentTick));
      if (role == Role.PRE_CANDIDATE && response.granted()) {
        grants.put(voterId, message.verification());
        startVoteIfPreVoteWon();
      }
    }
  }

  void sendVoteIfDurable() {
    RaftMessage request = unansweredVoteRequest;
    if (request != null && log.isTermDurable()) {
      unansweredVoteRequest = null;
      sendResponse(request, request.term() == log.getCurrentTerm());
    }
  }

  /** Returns the voters that do not count, unless the reachable ones form a quorum. */
  List<AwaitedVoter> listAwaitedVoters() {
    if (log.getMetadata().isIncomplete()) {
      return List.of(new AwaitedVoter(local.getId(), WaitReason.INCOMPLETE));
    }
    Quorum quorum = new Quorum(log.getMembership(), local.hasAllCommittedEntries());
    List<AwaitedVoter> awaitedVoters = new ArrayList<>();
    for (int voterId : log.getMembership().getVotersList()) {
      Verification verification = findRecentVerification(voterId);
      if (verification == null) {
        awaitedVoters.add(new AwaitedVoter(voterId, WaitReason.UNREACHABLE));
        continue;
      }
      quorum.addVoter(voterId, verification);
      if (verification != Verification.VERIFIED) {
        boolean isEmpty = verification == Verification.EMPTY;
        awaitedVoters.add(
            new AwaitedVoter(voterId, isEmpty ? WaitReason.EMPTY : WaitReason.UNVERIFIED));
      }
    }
    Demotion demotion = log.getMembership().getDemotion();
    boolean isPairVoterUnreachable =
        awaitedVoters.stream()
            .filter(voter -> voter.replicaId() != demotion.getVoterId())
            .anyMatch(voter -> voter.reason() == WaitReason.UNREACHABLE);
    if (demotion.getVoterId() != RaftNode.NO_REPLICA
        && (!demotion.getJoint() || isPairVoterUnreachable)
        && awaitedVoters.stream().noneMatch(voter -> voter.reason() == WaitReason.EMPTY)) {
      // Neither the demoted voter nor a vouch would complete a quorum.
      awaitedVoters.removeIf(
          voter ->
              voter.replicaId() == demotion.getVoterId()
                  || voter.reason() == WaitReason.UNVERIFIED);
      awaitedVoters.add(new AwaitedVoter(demotion.getVoterId(), WaitReason.DEMOTED));
    }
    // Only voters send the pre-votes from which this is known.
    return quorum.isReached() || !local.isVoter() ? List.of() : List.copyOf(awaitedVoters);
  }

  private void cancelCampaign() {
    role = Role.FOLLOWER;
  }

  private @Nullable Verification findRecentVerification(int voterId) {
    if (voterId == local.getId()) {
      return local.getVerification();
    }
    Contact contact = contacts.get(voterId);
    return contact == null || isOlderThanRound(contact.tick()) ? null : contact.verification();
  }

  /**
   * Cancels the campaign once per term and requester. One that receives nothing repeats its request
   * at every tick, which would end each campaign whose round trip takes that long.
   */
  private void yieldTo(int requesterId) {
    if (!Objects.equals(yieldTerms.put(requesterId, log.getCurrentTerm()), log.getCurrentTerm())) {
      cancelCampaign();
    }
  }

  /**
   * Grants at most one request per term, even to the same candidate: after a rollback, a former
   * leader can campaign again in the term that it led.
   */
  private void castVote(RaftMessage message, boolean isEligible) {
    if (isEligible && votedTerm < log.getCurrentTerm()) {
      votedTerm = log.getCurrentTerm();
      unansweredVoteRequest = message;
      cancelCampaign();
      restartTimer();
      sendVoteIfDurable();
    } else {
      sendResponse(message, false);
    }
  }

  /**
   * Returns whether this term's vote, for any replica, waits for its flush. This replica then
   * neither starts nor grants a pre-vote, or a slow disk would complete each vote after its term.
   */
  private boolean isVoteUnflushed() {
    return votedTerm == log.getCurrentTerm() && !log.isTermDurable();
  }

  private boolean hasPriorityOver(RaftMessage request, LogPosition candidatePosition) {
    return candidatePosition.isBefore(log.getLastPosition())
        || ((isCompetingRequest(request) || isPreVoteAfterSplitVote(request))
            && winsTieBreak(request, candidatePosition));
  }

  /**
   * Returns whether the sender has recently split this term's vote with this replica. If a round
   * trip takes longer than the timeouts differ, both would win each pre-vote and split each vote.
   */
  private boolean isPreVoteAfterSplitVote(RaftMessage request) {
    Long requestTick = rivalRequestTicks.get(request.senderId());
    return candidacy != null
        && requestTick != null
        && currentTick - requestTick < (long) SPLIT_VOTE_TIMEOUT_COUNT * electionTicks
        && request.isPreVoteRequest()
        && request.term() == log.getCurrentTerm()
        && canCampaign();
  }

  private boolean winsTieBreak(RaftMessage request, LogPosition candidatePosition) {
    return candidatePosition.equals(log.getLastPosition()) && local.getId() < request.senderId();
  }

  /** Returns whether this replica has just started the same phase of the same election. */
  private boolean isCompetingRequest(RaftMessage request) {
    return role == (request.isPreVoteRequest() ? Role.PRE_CANDIDATE : Role.CANDIDATE)
        && request.term() == log.getCurrentTerm()
        && currentTick - timerStartTick < TIE_BREAK_TICKS;
  }

  /**
   * Of two candidates in one term, the one with priority starts over at once, since their votes may
   * be split.
   *
   * <p>A non-voter campaigns only after the voters have failed to elect a leader. That happens when
   * it has the best log and a candidate whose membership lists it as a voter needs its vote.
   */
  private void campaignAgainst(RaftMessage request) {
    if (role == Role.PRE_CANDIDATE) {
      if (Memberships.isVoter(log.getMembership(), request.senderId())) {
        requestVote(request.senderId());
      }
    } else if (isCompetingRequest(request)
        || (role == Role.FOLLOWER && (local.isVoter() || isOlderThanRound(leaderContactTick)))) {
      startReactiveRound();
    }
  }

  private void startReactiveRound() {
    if (isOlderThanRound(reactiveRoundTick)) {
      reactiveRoundCount = 0;
    }
    if (reactiveRoundCount < MAX_REACTIVE_ROUNDS) {
      reactiveRoundCount++;
      reactiveRoundTick = currentTick;
      if (role == Role.CANDIDATE) {
        // It has just won a pre-vote, so another would only add a round trip.
        startVote();
      } else {
        startPreVote();
      }
    }
  }

  private boolean isOlderThanRound(long tick) {
    return currentTick - tick > (long) ROUND_TIMEOUT_COUNT * electionTicks;
  }

  private boolean canCampaign() {
    return log.getMembership().getVotersCount() > 0
        && currentTick >= abstentionEndTick
        && !log.isBehindTombstone()
        && !log.getMetadata().isIncomplete()
        && !log.isDiskStalled();
  }

  private void startRound(Role newRole) {
    log.commitPreviousMembership();
    role = newRole;
    restartTimer();
    grants.clear();
    requestMissingVotes();
  }

  private void startVoteIfPreVoteWon() {
    if (isQuorum(grants)) {
      startVote();
    }
  }

  private boolean isQuorum(Map<Integer, Verification> otherVoters) {
    Quorum quorum = new Quorum(log.getMembership(), local.hasAllCommittedEntries());
    otherVoters.forEach(quorum::addVoter);
    if (local.isVoter()) {
      quorum.addVoter(local.getId(), local.getVerification());
    }
    return quorum.isReached();
  }

  private void restartTimer() {
    timerStartTick = currentTick;
    timeoutTicks = electionTicks + random.nextInt(electionTicks / 2 + 1);
  }

  /** Also asks unverified voters again, since their next grant may be a verified one. */
  private void requestMissingVotes() {
    for (int voterId : log.getMembership().getVotersList()) {
      if (voterId != local.getId() && grants.get(voterId) != Verification.VERIFIED) {
        requestVote(voterId);
      }
    }
  }

  private void requestVote(int voterId) {
    LogPosition position = log.getLastPosition();
    local.sendMessage(
        voterId,
        new VoteRequest(
            role == Role.PRE_CANDIDATE, position.index(), position.term(), log.getCommitIndex()));
  }

  private void sendResponse(RaftMessage request, boolean granted) {
    local.sendMessage(
        request.senderId(),
        new VoteResponse(
            request.isPreVoteRequest(), granted, request.term(), request.incarnation()));
  }
}
