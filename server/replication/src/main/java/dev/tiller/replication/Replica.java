package dev.tiller.replication;

import dev.tiller.protocol.wire.Wait;
import dev.tiller.raft.Entry;
import dev.tiller.raft.Membership;
import dev.tiller.raft.ProcessClaim;
import dev.tiller.raft.RaftHost;
import dev.tiller.raft.RaftMessage;
import dev.tiller.raft.RaftMessage.AppendRequest;
import dev.tiller.raft.RaftMessage.HistoryConflict;
import dev.tiller.raft.RaftNode;
import dev.tiller.raft.RecoveredState;
import dev.tiller.raft.Role;
import dev.tiller.raft.SnapshotMetadata;
import dev.tiller.raft.Verification;
import dev.tiller.replication.format.CommittedEntry;
import dev.tiller.replication.format.DiscardPermit;
import dev.tiller.replication.format.PeerMessage;
import dev.tiller.replication.format.ShardCheckpoint;
import dev.tiller.replication.log.EntryPositions;
import dev.tiller.replication.rows.BufferStack;
import dev.tiller.replication.store.SoleCopyMarker;
import dev.tiller.shard.mutation.Merge;
import dev.tiller.shard.mutation.RangeChange;
import dev.tiller.shard.mutation.Split;
import dev.tiller.storage.CorruptionException;
import dev.tiller.transport.EventLoop;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One incarnation of a shard replica: a Raft node, the rows that it applies and, while it leads,
 * the shard's service. Whoever gives the node an input calls {@link #advance} afterwards. Owned by
 * the shard's loop.
 */
final class Replica implements LoopIo.FlushListener, SendPermits.Sender {
  private static final Logger LOG = LoggerFactory.getLogger(Replica.class);

  /**
   * What a replica starts from.
   *
   * @param checkpoint the stored checkpoint; the default instance for a replica without rows
   * @param applied describes the checkpoint together with {@code buffers}
   */
  record InitialState(
      ShardCheckpoint checkpoint,
      SnapshotMetadata applied,
      BufferStack buffers,
      RecoveredState raftState) {}

  final ShardIo shard;
  final RaftNode node;
  final ReplicaRows rows;
  final SnapshotSenders snapshotSenders;
  final MembershipDriver membershipDriver;
  final SplitDriver splitDriver;
  final ReplicaRepair repair;
  private final DemotionDriver demotionDriver;
  final StarvationHandover starvationHandover;
  final RangeChangeGate rangeChangeGate;
  final LogArchive logArchive;
  private final FollowerRepairs followerRepairs;
  private final DeferredAppends deferredAppends;
  private final CatchUpLimiter catchUpLimiter;
  private final CommitReporter commitReporter;
  private final LeaderTracker leaderTracker;
  private final RoutePublisher routePublisher;
  private final ShardLoop loop;
  private final HostContext host;
  private final EntryPositions positions;
  private final LongConsumer releaseHandler = this::onEntryReleased;
  private @Nullable LeaderRowStore session;

  private long unreportedWriteSequence;
  private long pastOperationCount;
  private long restartTerm;
  private long restartIndex;
  private boolean isClosed;

  Replica(ShardIo shard, InitialState state, Verification verification, ProcessClaim claim) {
    this.shard = shard;
    loop = shard.loop;
    host = loop.host;
    node =
        new RaftNode(
            loop.getBrokerId(),
            host.settings.raft(),
            new NodeHost(),
            loop.random,
            state.applied(),
            state.raftState(),
            verification,
            claim);
    positions = shard.log.getPositions();
    positions.truncateAfter(node.getLastIndex());
    int electionTicks = host.settings.raft().electionTicks();
    logArchive = new LogArchive(node, positions, host.storage.getWal(), electionTicks);
    rows = new ReplicaRows(shard, node, state.checkpoint(), state.buffers());
    snapshotSenders =
        new SnapshotSenders(shard, node, rows, this::isBeingRepaired, this::onUnreadableRows);
    rangeChangeGate =
        new RangeChangeGate(shard.shardId, rows, loop, this::advanceIfOpen, this::onOvertaken);
    deferredAppends = new DeferredAppends(shard, node, rows, this::getSession);
    leaderTracker =
        new LeaderTracker(
            node, shard.shardId, loop.eventLoop, host.environment.leaderChangeListener());
    commitReporter = new CommitReporter(shard, node, rows);
    routePublisher = new RoutePublisher(shard.shardId, node, rows, host.directory);
    catchUpLimiter = new CatchUpLimiter(node, host.disk, host.settings);
    followerRepairs =
        new FollowerRepairs(
            node,
            electionTicks,
            onIntact -> rows.verifyStoredRows(onIntact, this::onUnreadableRows));
    demotionDriver =
        new DemotionDriver(
            shard.shardId,
            node,
            () -> host.featureLevel,
            host.absentPeers,
            host.metrics.demotions,
            shard::sendMessage);
    membershipDriver =
        new MembershipDriver(
            node, loop.getBrokerId(), followerRepairs::isDamaged, demotionDriver::reportSilences);
    splitDriver =
        new SplitDriver(shard, node, rows, membershipDriver, snapshotSenders, this::getSession);
    starvationHandover =
        new StarvationHandover(
            node, membershipDriver, host::getCpuSupply, shard::sendMessage, electionTicks);
    RowExchange rowExchange =
        new RowExchange(
            node, rows, host.storage, loop.eventLoop, host.settings.snapshots().chunkBytes());
    repair =
        new ReplicaRepair(
            node,
            membershipDriver,
            rowExchange,
            electionTicks,
            shard::sendMessage,
            this::publishDamage);
  }

  /** Campaigns at once if this broker is expected to lead. A pre-vote disturbs no actual leader. */
  void start(boolean isExpectedLeader) {
    if (isExpectedLeader || node.getMembership().getVotersCount() == 1) {
      node.startElection();
    }
    advance();
  }

  /** Stops the service and all transfers, and drops the rows that are not being checkpointed. */
  void close() {
    isClosed = true;
    deferredAppends.close();
    stopSession();
    snapshotSenders.close();
    rows.close();
    node.close();
    repair.setDamaged(false);
  }

  boolean isFailoverRecent() {
    return leaderTracker.isFailoverRecent();
  }

  boolean canMigrate() {
    return rows.isPresent() && !repair.isDamaged() && (session == null || !session.isSplitting());
  }

  /**
   * Stops the service, if it runs. {@link #advance} starts another in the same term once every
   * entry of the stopped one is applied.
   */
  void restartService() {
    if (session != null) {
      restartTerm = session.getTerm();
      stopSession();
      restartIndex = node.getLastIndex();
      leaderTracker.onServiceRestart();
    }
  }

  @Nullable LeaderRowStore getSession() {
    return session;
  }

  long getOperationCount() {
    return pastOperationCount + (session == null ? 0 : session.getOperationCount());
  }

  /**
   * Returns the newest membership, or the applied one if there is no leader. An uncommitted entry
   * that added this broker may have been overwritten, and must not prevent the replica's removal.
   */
  Membership getReliableMembership() {
    return node.getLeaderId() == RaftNode.NO_REPLICA
        ? node.getAppliedMetadata().getMembership()
        : node.getMembership();
  }

  /** Returns whether the replica is verified, and would not count as empty after a restart. */
  boolean isVerified() {
    return node.isVerified() && !shard.log.hasStoredLoss();
  }

  /** Returns whether rows are known to be unreadable, even if their repair has not started. */
  boolean hasDamagedRows() {
    return repair.isDamaged()
        || (rows.isPresent() && host.storage.getStore().hasUnreadableRows(rows.getRange()));
  }

  private boolean isBeingRepaired() {
    return repair.isDamaged();
  }

  boolean isOnlyVoter() {
    return node.getMembership().getVotersList().equals(List.of(loop.getBrokerId()));
  }

  boolean isCaughtUp() {
    boolean hasLeader = node.getLeaderId() != RaftNode.NO_REPLICA;
    // Without rows or a leader, only a stray vote request may have started this replica.
    return rows.isPresent()
        ? hasLeader
            && isVerified()
            && !repair.isDamaged()
            && node.getAppliedIndex() == node.getCommitIndex()
        : !hasLeader;
  }

  /**
   * Returns whether the shard has no leader, or this leader has a follower that is behind or
   * silent.
   */
  boolean hasAbsentPeer() {
    return node.getLeaderId() == RaftNode.NO_REPLICA
        || (node.getRole() == Role.LEADER && !membershipDriver.listLaggingFollowers().isEmpty());
  }

  void onRaftMessage(RaftMessage message) {
    if (message.hasEntries()
        && (host.backPressure.shouldDropEntries() || repair.shouldDropEntries())) {
      host.metrics.droppedMessages.increment();
      return;
    }
    if (message.body() instanceof AppendRequest request && !catchUpLimiter.admitRequest(request)) {
      return;
    }
    if (message.body() instanceof HistoryConflict && !node.hasHistoryConflict()) {
      LOG.error(
          "Broker {} has committed other entries of shard {} than this broker; the shard waits",
          message.senderId(),
          shard.shardId);
    }
    node.onMessage(message);
    demotionDriver.onRaftMessage(message);
    advance();
    if (message.body() instanceof RaftMessage.TimeoutNow) {
      leaderTracker.onLeadershipOffered();
    }
    if (message.body() instanceof AppendRequest request && !message.hasEntries()) {
      commitReporter.reportNewerCommit(message.senderId(), request.commitIndex());
    }
  }

  void onCommitReported(CommittedEntry entry) {
    node.onCommitReported(entry.getIndex(), entry.getTerm());
    advance();
  }

  /** Stops everything that reads this replica's rows. Halts the broker if no other voter exists. */
  void onUnreadableRows(CorruptionException cause) {
    if (isClosed || repair.isDamaged() || !rows.isPresent()) {
      return;
    }
    repair.setDamaged(true);
    followerRepairs.onOwnDamage();
    snapshotSenders.abortTransfers();
    if (isOnlyVoter()) {
      stopSession();
      host.environment.fatalErrorHandler().accept(SoleCopyMarker.createFailure(cause));
      return;
    }
    LOG.error(
        "Shard {} has unreadable rows; its replica will be rebuilt once a quorum of others is healthy",
        shard.shardId,
        cause);
    transferLeadershipToAnyVoter();
  }

  /** Has a leader replace this replica by a snapshot, like one with unreadable rows. */
  private void onOvertaken() {
    if (!isClosed && !repair.isDamaged()) {
      LOG.info(
          "Shard {} needs a snapshot, because a later part of it arrived first", shard.shardId);
      repair.setDamaged(true);
    }
  }

  private void advanceIfOpen() {
    if (!isClosed) {
      advance();
    }
  }

  void onDamageReported(int followerId) {
    DiscardPermit permit = followerRepairs.onDamageReported(followerId, session != null);
    if (permit != null) {
      shard.sendMessage(followerId, PeerMessage.newBuilder().setDiscardPermit(permit));
    }
  }

  void onSlowTransfer(int brokerId) {
    node.onSlowTransfer(brokerId);
  }

  void onPeerSuspected(int brokerId) {
    node.onFollowerSuspected(brokerId);
    if (node.getLeaderId() == brokerId) {
      // The election may be too short for ElectionProbe's samples.
      long silenceMs = node.getLeaderSilenceTicks() * host.settings.tickMs();
      loop.getOwner()
          .waits
          .recordWait(
              Wait.Stage.ELECTION, shard.shardId, 0, loop.eventLoop.getMonotonicMs() - silenceMs);
      onPeerReset(brokerId);
    }
  }

  boolean isElectionInProgress() {
    // A leader that has transferred its leadership already names its successor.
    return session == null
        && leaderTracker.isElectionRecent()
        && membershipDriver.getProbableLeaderId() == node.getLeaderId();
  }

  void onPeerReset(int brokerId) {
    deferredAppends.onPeerReset(brokerId);
    node.onConnectionReset(brokerId);
    advance();
  }

  /** Does nothing unless this replica leads and another voter is caught up. */
  void transferLeadershipToAnyVoter() {
    if (host.storageHangs.getHangMs() > 0) {
      membershipDriver.stepDownIfCommitStalled();
    }
    membershipDriver.transferLeadership(node.getMembership().getVotersList());
    advance();
  }

  void onTick() {
    if (shard.log.completeRelocation()) {
      host.metrics.relocations.increment();
    }
    logArchive.compactLog(rows.getStoredBytes(), host.getMaxArchivedEntryCount());
    node.onTick();
    rows.releaseEntries(loop.eventLoop.getMonotonicMs(), releaseHandler);
    deferredAppends.onTick(starvationHandover::hasShortage);
    rows.onTick();
    rangeChangeGate.onTick();
    snapshotSenders.onTick();
    membershipDriver.onTick(session != null && !session.isSplitting());
    demotionDriver.recordExpectedPeers();
    // A leader that does not serve, as during a stalled read, must still promote a returned voter.
    if (session == null || !session.isSplitting()) {
      demotionDriver.updateDemotion();
    }
    starvationHandover.onTick(this::advance);
    advanceRepairs();
    catchUpLimiter.onTick();
    if (session != null) {
      session.onTick();
    }
    advance();
  }

  void updateDiskLimits() {
    if (session != null) {
      session.updateDiskLimits();
    }
  }

  private void advanceRepairs() {
    followerRepairs.onTick();
    repair.onTick();
    publishDamage();
  }

  private void publishDamage() {
    host.directory.setDamaged(shard.shardId, !isClosed && hasDamagedRows());
  }

  @Override
  public int getShardId() {
    return shard.shardId;
  }

  @Override
  public boolean recordFlush(long writeSequence) {
    boolean isFirst = unreportedWriteSequence == 0;
    unreportedWriteSequence = writeSequence;
    return isFirst;
  }

  @Override
  public void reportFlush() {
    if (!isClosed) {
      node.onFlushed(unreportedWriteSequence);
      unreportedWriteSequence = 0;
      advance();
    }
  }

  @Override
  public void onPermitAvailable(EventLoop permitLoop, int receiverId) {
    // After a migration, the next tick asks the new loop.
    if (loop.runsOn(permitLoop) && !isClosed) {
      node.onLinkAvailable(receiverId);
    }
  }

  /** Applies the committed entries, and starts, feeds or stops the service as the role requires. */
  void advance() {
    for (Entry entry = node.pollCommittedEntry(rangeChangeGate);
        entry != null;
        entry = node.pollCommittedEntry(rangeChangeGate)) {
      applyEntry(entry);
      entry.payload().release();
    }
    if (shard.log.hasLoss() && node.isVerified()) {
      shard.log.clearLoss();
    }
    if (node.isTransferringLeadership() || (session != null && session.isSplitting())) {
      deferredAppends.stopDeferring();
    }
    leaderTracker.updateLeader();
    boolean isRestarting = node.getTerm() == restartTerm && node.getAppliedIndex() < restartIndex;
    long servingTerm = isRestarting ? 0 : repair.getServingTerm();
    if (session != null && (session.getTerm() != servingTerm || session.hasEnded())) {
      stopSession();
    }
    routePublisher.publishRoute(membershipDriver.getProbableLeaderId());
    if (session != null) {
      session.proposeBatches();
    } else if (servingTerm != 0) {
      LOG.debug("Serving shard {} in term {}", shard.shardId, servingTerm);
      host.metrics.serviceStarts.increment();
      // A session finds only its own entries by key.
      rows.committedEntries.applyEntries();
      rows.committedEntries.discardEntries();
      session =
          new LeaderRowStore(
              shard,
              node,
              rows,
              membershipDriver,
              rangeChangeGate,
              this::onUnreadableRows,
              deferredAppends::getWriteDelayMs,
              servingTerm);
    }
  }

  /** Includes the batches that wait to be proposed. */
  long countUnappliedBytes() {
    return positions.getBytesAfter(node.getAppliedIndex())
        + (session == null ? 0 : session.getUnproposedBytes());
  }

  UnappliedEntries describeUnappliedEntries() {
    long appliedIndex = node.getAppliedIndex();
    return new UnappliedEntries(
        positions.getPositionAfter(appliedIndex), positions.getBytesAfter(appliedIndex));
  }

  void relocateUnappliedEntries() {
    if (node.getDurableIndex() == node.getLastIndex()) {
      shard.log.relocateTail(node.getAppliedIndex(), host.settings.raft().maxAppendBytes());
    }
  }

  private void applyEntry(Entry entry) {
    rows.recordEntry(entry);
    if (entry.hasMembership()) {
      // The sole-copy marker follows the checkpointed membership.
      rows.writeCheckpoint();
    } else if (entry.hasBarrier() && session != null) {
      session.onReplicaStarted();
    }
    if (!entry.hasPayload()) {
      return;
    }
    long cutNumber = rows.committedEntries.readCutNumber(entry.payload());
    if (cutNumber != 0) {
      rows.writeCutCheckpoint(entry.index(), releaseHandler);
      if (!hasDamagedRows()) {
        host.cutSnapshots.openSnapshot(cutNumber, shard.shardId, rows.getRange());
      }
    }
    long nowMs = loop.eventLoop.getMonotonicMs();
    RangeChange change =
        rows.committedEntries.addEntry(
            entry.index(), entry.payload(), positions.getLocation(entry.index()), nowMs);
    deferredAppends.restartCommitWait(nowMs);
    if (session != null && session.getTerm() == entry.term()) {
      session.onEntryApplied(entry.index());
    }
    rows.releaseEntries(nowMs, releaseHandler);
    if (change instanceof Merge merge) {
      stopSession();
      snapshotSenders.abortTransfers();
      rows.applyMerge(merge);
      routePublisher.onRangeChanged();
    } else if (change instanceof Split split) {
      Runnable onChildrenStarted = session == null ? () -> {} : session.takeSplitCallback(split);
      stopSession();
      rows.applySplit(split, onChildrenStarted);
      // Followers create the child only when they learn the commit index.
      node.sendHeartbeats();
      routePublisher.onRangeChanged();
    }
  }

  private void onEntryReleased(long index) {
    deferredAppends.compactRequests(index);
    if (session != null) {
      session.onEntryReleased();
    }
  }

  private void stopSession() {
    LeaderRowStore stopped = session;
    if (stopped != null) {
      session = null;
      deferredAppends.stopDeferring();
      pastOperationCount += stopped.getOperationCount();
      // The failures that stopping causes carry the leader hint.
      routePublisher.publishRoute(membershipDriver.getProbableLeaderId());
      stopped.stop();
    }
  }

  private final class NodeHost implements RaftHost {
    @Override
    public void sendMessage(int receiverId, RaftMessage message) {
      deferredAppends.sendMessage(receiverId, message);
    }

    @Override
    public boolean requestSendPermit(int receiverId, boolean isRenewal) {
      return loop.getOwner().sendPermits.requestPermit(receiverId, Replica.this, isRenewal);
    }

    @Override
    public void reportLateAcknowledgement(int followerId) {
      host.lateAcknowledgementMsByPeer.put(followerId, loop.eventLoop.getMonotonicMs());
    }

    @Override
    public void persistTerm(long term, long writeSequence) {
      loop.getOwner().trackWrite(shard.log.appendTerm(term), Replica.this, writeSequence);
    }

    @Override
    public void persistEntry(Entry entry, long writeSequence) {
      long position = shard.log.appendEntry(entry, node.getAppliedIndex());
      loop.getOwner().trackWrite(position, Replica.this, writeSequence);
      if (session == null) {
        host.disk.recordAdmission(entry.getSizeBytes());
      }
    }

    @Override
    public void readEntries(
        long firstIndex, long lastIndex, int maxBytes, Consumer<List<Entry>> callback) {
      host.metrics.logReads.increment();
      shard.log.readEntries(
          firstIndex,
          lastIndex,
          maxBytes,
          entries -> {
            if (!isClosed) {
              callback.accept(entries);
              advance();
            }
          });
    }

    @Override
    public void sendSnapshot(int receiverId) {
      loop.eventLoop.execute(() -> snapshotSenders.startTransfer(receiverId));
    }
  }
}
