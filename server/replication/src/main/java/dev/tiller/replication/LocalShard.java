package dev.tiller.replication;

import static java.util.Objects.requireNonNullElse;

import com.google.protobuf.ByteString;
import dev.tiller.protocol.wire.ShardRoute;
import dev.tiller.raft.Membership;
import dev.tiller.raft.Memberships;
import dev.tiller.raft.ProcessClaim;
import dev.tiller.raft.RaftMessage;
import dev.tiller.raft.RaftMessage.VoteRequest;
import dev.tiller.raft.RaftNode;
import dev.tiller.raft.RecoveredState;
import dev.tiller.raft.SnapshotMetadata;
import dev.tiller.raft.Verification;
import dev.tiller.replication.format.PeerMessage;
import dev.tiller.replication.format.ShardCheckpoint;
import dev.tiller.replication.log.ShardLog;
import dev.tiller.replication.recovery.RecoveredShard;
import dev.tiller.replication.rows.BufferStack;
import dev.tiller.replication.store.MetadataKind;
import dev.tiller.replication.store.Records;
import dev.tiller.shard.KeyRange;
import dev.tiller.shard.replica.ReplicaManager;
import dev.tiller.storage.checkpoint.CheckpointBatch;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One shard on one broker, for the life of the process. It runs a succession of {@link Replica}s: a
 * new one starts whenever the shard's rows arrive or are discarded. Owned by the shard's loop.
 */
final class LocalShard implements SnapshotReceiver.Target {
  private static final Logger LOG = LoggerFactory.getLogger(LocalShard.class);

  final ShardLoop loop;
  final int shardId;
  final ShardLog log;
  private final ShardIo io;
  private final HostContext host;
  private final SnapshotReceiver snapshotReceiver;
  private @Nullable Replica replica;

  /** Keeps the other replicas of a retired shard from creating this one again. */
  private boolean isRetired;

  /** That of the last replica that was stopped, which its successor continues. */
  private ProcessClaim claim;

  /** Without rows: includes the range that the shard had when they were skipped or discarded. */
  private KeyRange skippedRange = new KeyRange(0, 0);

  /** The range that this shard last added to {@link HeldRanges}. */
  private @Nullable KeyRange recordedRange;

  /** The last message that arrived while the shard's first checkpoint was being written. */
  private @Nullable RaftMessage deferredMessage;

  LocalShard(ShardLoop loop, int shardId, ShardLog log) {
    this.loop = loop;
    this.shardId = shardId;
    this.log = log;
    io = new ShardIo(shardId, loop, log);
    host = loop.host;
    claim = new ProcessClaim(loop.random.nextLong(), 0);
    snapshotReceiver = new SnapshotReceiver(io, this);
    if (log.getHardState().getGeneration() > 0) {
      host.directory.markLogDiscarded(shardId);
    }
  }

  @Override
  public @Nullable Replica getReplica() {
    return replica;
  }

  /** Returns whether this broker holds, is obtaining or has held rows of the shard. */
  boolean hasHistory() {
    return hasRows() || log.getHardState().getGeneration() > 0;
  }

  private boolean hasRows() {
    return (replica != null && replica.rows.isPresent()) || host.directory.isBeingCreated(shardId);
  }

  /**
   * Starts the replica that was found on disk. An empty one starts when a peer calls on it. Any
   * other without rows starts at once, so that the controller removes it if it is no member: no
   * leader would verify it, and its disk may have been rolled back.
   */
  void restoreReplica(RecoveredShard recovered) {
    log.setMarkedEmpty(recovered.isMarkedEmpty());
    skippedRange = requireNonNullElse(recovered.getSkippedRange(), skippedRange);
    boolean isAbsenceExplained =
        recovered.getSkippedRange() != null || log.getHardState().getTombstone().getLastIndex() > 0;
    ShardCheckpoint checkpoint = recovered.getCheckpoint();
    if (checkpoint != null) {
      Replica restored =
          createReplica(
              new Replica.InitialState(
                  checkpoint,
                  recovered.getApplied(),
                  recovered.getBuffers(),
                  recovered.getRaftState()),
              Verification.UNVERIFIED);
      restored.start(checkpoint.getLeaderId() == loop.getBrokerId());
    } else if (isAbsenceExplained && !log.getHardState().getRemoved() && !log.hasLoss()) {
      startReplica(ShardCheckpoint.getDefaultInstance(), Verification.UNVERIFIED);
    }
  }

  /** Writes the checkpoint of one of a cluster's first shards with {@code batch}, and starts it. */
  void createFirstReplica(ShardCheckpoint checkpoint, CheckpointBatch batch, Runnable onStarted) {
    host.directory.setBeingCreated(shardId, true);
    host.shardStore.putCheckpoint(batch, shardId, checkpoint);
    host.storage.getWriter().writeBatch(batch);
    Runnable startReplica =
        () -> {
          onCreated(checkpoint, InitialVerification.UNVERIFIED, /* hasLiveBatch= */ false);
          onStarted.run();
        };
    host.storage.getWriter().flushStore(() -> loop.eventLoop.execute(startReplica));
  }

  /** Starts the shard's first replica with rows, whose checkpoint has become durable. */
  void onCreated(ShardCheckpoint checkpoint, InitialVerification initial, boolean hasLiveBatch) {
    if (replica != null && replica.rows.isPresent()) {
      throw new IllegalStateException("shard ID " + shardId + " was used for two shards");
    }
    host.directory.setBeingCreated(shardId, false);
    log.setRemoved(false);
    if (initial.verification() == Verification.EMPTY) {
      log.setMarkedEmpty(true);
    }
    Replica created = startFirstReplica(checkpoint, initial);
    created.rows.inheritLiveBatch(hasLiveBatch);
    if (deferredMessage != null) {
      created.onRaftMessage(deferredMessage);
      deferredMessage.releasePayloads();
      deferredMessage = null;
    }
  }

  /**
   * Returns the range that holds every part that was split off after this broker's state of the
   * shard.
   */
  KeyRange getKnownRange() {
    return replica != null && replica.rows.isPresent() ? replica.rows.getRange() : skippedRange;
  }

  /**
   * Records that this broker will never apply the split that created {@code childId}. As an EMPTY
   * replica the child would count as a lost disk, of which a quorum allows one.
   *
   * @param inherited what the child would have inherited; not EMPTY
   */
  @Override
  public void recordSkippedSplit(
      int childId, int leaderId, InitialVerification inherited, CheckpointBatch batch) {
    KeyRange range = getKnownRange();
    batch.put(
        MetadataKind.SKIPPED_SPLIT.createKey(childId), Records.toRouteRange(range).toByteString());
    host.metrics.skippedSplits.increment();
    host.loops.skipSplit(childId, leaderId, inherited, range);
  }

  @Override
  public void onSplitSkipped(InitialVerification inherited, KeyRange parentRange) {
    if (hasRows()
        || log.getHardState().getRemoved()
        || (replica != null && replica.node.getVerification() != Verification.EMPTY)) {
      return;
    }
    skippedRange = parentRange;
    log.setMarkedEmpty(false);
    // The shard's own snapshot offer can overtake this call, and that transfer can fail. The
    // replica then gets what a restart would give it, so that it does not count as a lost disk.
    startFirstReplica(
        ShardCheckpoint.getDefaultInstance(),
        hasHistory() ? InitialVerification.UNVERIFIED : inherited);
  }

  private Replica startFirstReplica(ShardCheckpoint checkpoint, InitialVerification initial) {
    if (replica != null) {
      stopReplica(replica);
    }
    if (initial.isVouched()) {
      claim = claim.withInheritedVouch();
    }
    return startReplica(checkpoint, initial.verification());
  }

  /** Replaces the replica by one without a log, whose rows a durable checkpoint describes. */
  @Override
  public Replica startReplica(ShardCheckpoint checkpoint, Verification verification) {
    Replica started =
        createReplica(
            new Replica.InitialState(
                checkpoint,
                checkpoint.getApplied(),
                new BufferStack(host.memory),
                new RecoveredState()),
            verification);
    started.start(checkpoint.getLeaderId() == loop.getBrokerId());
    return started;
  }

  /**
   * Replaces {@code current} by a replica without rows, which waits for a snapshot that is not
   * older than {@code minSnapshot}. If it is EMPTY, it stays so until it is verified: the snapshot
   * can come from a stale leader.
   *
   * @param range the shard's range at {@code minSnapshot}
   */
  @Override
  public void replaceByTombstone(
      Replica current, SnapshotMetadata minSnapshot, KeyRange range, CheckpointBatch batch) {
    Verification verification = current.node.getVerificationAt(minSnapshot.getIndex() + 1);
    ByteString skippedKey = MetadataKind.SKIPPED_SPLIT.createKey(shardId);
    ByteString emptyKey = MetadataKind.EMPTY_REPLICA.createKey(shardId);
    if (verification != Verification.EMPTY) {
      batch.put(skippedKey, Records.toRouteRange(range).toByteString());
      batch.delete(emptyKey);
    } else {
      batch.put(emptyKey, ByteString.EMPTY);
      if (current.rows.isPresent() || log.getHardState().getRemoved()) {
        batch.delete(skippedKey);
      }
    }
    skippedRange = range;
    log.setMarkedEmpty(verification == Verification.EMPTY);
    log.setRemoved(false);
    discardReplica(current, minSnapshot, batch);
    startReplica(ShardCheckpoint.getDefaultInstance(), verification);
  }

  /**
   * Stops {@code current} and writes its tombstone atomically with the deletion of its rows and
   * with {@code batch}. Until that is durable, a crash brings the replica back with its log,
   * because only a later flush lets the WAL be released.
   */
  private void discardReplica(
      Replica current, SnapshotMetadata minSnapshot, CheckpointBatch batch) {
    stopReplica(current);
    host.directory.markLogDiscarded(shardId);
    log.discardEntries(current.node.createTombstone(), Records.toCommittedEntry(minSnapshot));
    log.addHardState(batch);
    KeyRange range = current.rows.getRange();
    if (current.rows.isPresent()) {
      host.shardStore.deleteShard(batch, shardId, range);
    }
    host.storage.getWriter().writeBatch(batch);
    if (current.rows.isPresent()) {
      long deletedBytes = current.rows.getStoredBytes();
      host.storage.getWriter().submitTask(() -> host.disk.reclaimRange(range, deletedBytes));
    }
  }

  /**
   * Deletes the replica unless it knows better than a membership that excludes this broker. It then
   * counts as EMPTY: its disk may have been rolled back, and no leader verifies a former member.
   *
   * @param memberStartKeys see {@link ReplicaManager#removeReplica}
   */
  boolean removeReplica(long membershipIndex, Map<Integer, Long> memberStartKeys) {
    Replica current = replica;
    if (host.directory.isBeingCreated(shardId)) {
      return false;
    }
    if (current == null) {
      return true;
    }
    Membership membership = current.getReliableMembership();
    if (membership.getIndex() > membershipIndex
        || (membership.getIndex() == membershipIndex
            && Memberships.isMember(membership, loop.getBrokerId()))) {
      return false;
    }
    snapshotReceiver.abortTransfer();
    CheckpointBatch batch = new CheckpointBatch();
    if (current.node.getVerification() != Verification.EMPTY) {
      memberStartKeys.forEach(
          (childId, startKey) -> {
            if (childId != shardId && getKnownRange().contains(startKey)) {
              recordSkippedSplit(
                  childId, RaftNode.NO_REPLICA, InitialVerification.UNVERIFIED, batch);
            }
          });
    }
    batch.delete(MetadataKind.SKIPPED_SPLIT.createKey(shardId));
    log.setRemoved(true);
    if (current.rows.isPresent()) {
      discardReplica(current, current.node.getAppliedMetadata(), batch);
      host.directory.releaseRange(current.rows.getRange());
    } else {
      stopReplica(current);
      log.addHardState(batch);
      host.storage.getWriter().writeBatch(batch);
    }
    isRetired = membershipIndex == ReplicaManager.RETIRED_INDEX;
    host.directory.publishRemoval(shardId);
    host.metrics.removals.increment();
    LOG.info("Removed the replica of shard {}", shardId);
    return true;
  }

  /** See {@link ReplicaManager#setExclusionIndexes}. */
  private boolean isBeforeExclusion(RaftMessage.Body body) {
    long exclusionIndex = host.exclusionIndexes.getOrDefault(shardId, 0L);
    return (body instanceof VoteRequest vote && vote.commitIndex() < exclusionIndex)
        || (body instanceof RaftMessage.AppendRequest append
            && append.commitIndex() < exclusionIndex);
  }

  void onRaftMessage(RaftMessage message) {
    if (isRetiredWithoutRows() || (!hasRows() && isBeforeExclusion(message.body()))) {
      return;
    }
    if (isAwaitingCreation()) {
      if (deferredMessage != null) {
        deferredMessage.releasePayloads();
      }
      message.retainPayloads();
      deferredMessage = message;
    } else if (replica != null) {
      replica.onRaftMessage(message);
    } else if (message.requiresReplica(log.getHardState().getTombstone())
        || (message.body() instanceof VoteRequest && !log.getHardState().getRemoved())) {
      startReplica(ShardCheckpoint.getDefaultInstance(), Verification.EMPTY).onRaftMessage(message);
    }
  }

  void onControlMessage(int senderId, PeerMessage message) {
    Replica receiver = replica;
    if (receiver == null || isAwaitingCreation() || isRetiredWithoutRows()) {
      return;
    }
    switch (message.getBodyCase()) {
      case SNAPSHOT_OFFER ->
          snapshotReceiver.onOffer(senderId, message.getSnapshotOffer(), receiver);
      case SNAPSHOT_CHUNK -> snapshotReceiver.onChunk(senderId, message.getSnapshotChunk());
      case SNAPSHOT_REPLY -> {
        boolean isInstalled =
            receiver.snapshotSenders.onReply(senderId, message.getSnapshotReply());
        LeaderRowStore session = receiver.getSession();
        if (isInstalled && session != null) {
          session.onReplicaStarted();
        }
      }
      case COMMITTED_ENTRY -> receiver.onCommitReported(message.getCommittedEntry());
      case CHECKPOINT_REQUEST -> receiver.rows.flushCheckpoint(() -> {});
      case PRESENCE_REPORT ->
          receiver.node.recordPresence(message.getPresenceReport().getVoterId());
      case SILENCE_REPORT ->
          host.absentPeers.continueSilence(
              message.getSilenceReport().getVoterId(), message.getSilenceReport().getRemainingMs());
      case CPU_SHORTAGE -> {
        if (receiver.starvationHandover.recordReport(senderId, message.getCpuShortage())) {
          receiver.onPeerSuspected(senderId);
        }
      }
      case DAMAGE_REPORT -> receiver.onDamageReported(senderId);
      case ROW_REQUEST -> receiver.repair.onRowRequest(senderId, message.getRowRequest());
      case ROW_REPLY -> receiver.repair.onRowReply(senderId, message.getRowReply());
      case DISCARD_PERMIT -> {
        if (receiver.repair.acceptPermit(message.getDiscardPermit())) {
          discardDamagedReplica(receiver);
        }
      }
      case BODY_NOT_SET -> host.metrics.droppedMessages.increment();
    }
  }

  void onTick() {
    snapshotReceiver.onTick();
    if (replica != null) {
      recordHeldRange(replica);
      ShardRoute route = host.voterRoutes.get(shardId);
      if (route != null && isMissedPart(replica, route.getStartKey(), route.getRangeVersion())) {
        onSplitSkipped(InitialVerification.UNVERIFIED, skippedRange);
      }
    }
    if (replica != null && !isRetiredWithoutRows()) {
      replica.onTick();
    }
  }

  /** Returns whether {@code current} is EMPTY, although no disk of this broker held the shard. */
  @Override
  public boolean isMissedPart(Replica current, long startKey, long rangeVersion) {
    return current.node.getVerification() == Verification.EMPTY
        && !hasHistory()
        && !log.hasLoss()
        && (shardId > host.lastEarlierShardId
            || host.heldRanges.isLaterPart(startKey, rangeVersion));
  }

  /** Records the range of {@code current}, unless its next split would create EMPTY parts. */
  private void recordHeldRange(Replica current) {
    KeyRange range = current.rows.getRange();
    if (current.rows.isPresent()
        && !range.equals(recordedRange)
        && current.node.getVerificationAt(current.node.getAppliedIndex() + 1)
            != Verification.EMPTY) {
      recordedRange = range;
      host.heldRanges.addRange(range, current.rows.getRangeVersion());
    }
  }

  /** Leaves a tombstone that still votes, and that the leader answers with a snapshot. */
  private void discardDamagedReplica(Replica damaged) {
    KeyRange range = damaged.rows.getRange();
    replaceByTombstone(damaged, damaged.node.getAppliedMetadata(), range, new CheckpointBatch());
    host.directory.releaseRange(range);
    host.metrics.discardedReplicas.increment();
    LOG.warn("Discarded the damaged replica of shard {}; a healthy quorum has its data", shardId);
  }

  @Nullable ShardCheckpoint findIncomingCheckpoint() {
    return snapshotReceiver.findIncomingCheckpoint();
  }

  boolean isRetiredWithoutRows() {
    return !hasRows() && (isRetired || host.isRetiredShard.test(shardId));
  }

  private boolean isAwaitingCreation() {
    return (replica == null || !replica.rows.isPresent()) && host.directory.isBeingCreated(shardId);
  }

  private void stopReplica(Replica current) {
    recordHeldRange(current);
    current.close();
    claim = current.node.getClaim();
    replica = null;
  }

  private Replica createReplica(Replica.InitialState state, Verification verification) {
    if (replica != null) {
      stopReplica(replica);
    }
    state.raftState().replayTerm(log.getHardState().getTerm());
    state.raftState().replayTombstone(log.getHardState().getTombstone());
    boolean hasLostData = log.hasLoss() && verification != Verification.VERIFIED;
    replica = new Replica(io, state, hasLostData ? Verification.EMPTY : verification, claim);
    recordHeldRange(replica);
    return replica;
  }
}
