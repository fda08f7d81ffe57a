package dev.tiller.replication;

import dev.tiller.raft.Membership;
import dev.tiller.raft.Memberships;
import dev.tiller.raft.RaftMessage;
import dev.tiller.raft.RaftMessage.VoteRequest;
import dev.tiller.raft.RaftNode;
import dev.tiller.raft.RecoveredState;
import dev.tiller.raft.SnapshotMetadata;
import dev.tiller.raft.Verification;
import dev.tiller.replication.format.PeerMessage;
import dev.tiller.replication.format.ShardCheckpoint;
import dev.tiller.replication.log.ShardLog;
import dev.tiller.replication.peer.ShardMessage;
import dev.tiller.replication.recovery.RecoveredShard;
import dev.tiller.replication.rows.BufferStack;
import dev.tiller.replication.store.MetadataKind;
import dev.tiller.replication.store.Records;
import dev.tiller.shard.KeyRange;
import dev.tiller.storage.checkpoint.CheckpointBatch;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One shard on one broker, for the life of the process. It runs a succession of {@link Replica}s: a
 * new one starts whenever the shard's rows arrive or are discarded. Owned by the shard's loop.
 */
final class LocalShard {
  private static final Logger LOG = LoggerFactory.getLogger(LocalShard.class);

  final ReplicaLoop loop;
  final int shardId;
  final ShardLog log;
  private final HostContext host;
  private final SnapshotReceiver snapshotReceiver;
  private @Nullable Replica replica;

  /** What a replica without rows may claim. EMPTY unless their absence is explained. */
  private Verification statelessVerification = Verification.EMPTY;

  /** The last message that arrived while the shard's first checkpoint was being written. */
  private @Nullable RaftMessage deferredMessage;

  LocalShard(ReplicaLoop loop, int shardId, ShardLog log) {
    this.loop = loop;
    this.shardId = shardId;
    this.log = log;
    host = loop.host;
    snapshotReceiver = new SnapshotReceiver(this);
  }

  @Nullable Replica getReplica() {
    return replica;
  }

  /** Returns whether this broker holds, is obtaining or has held rows of the shard. */
  boolean hasHistory() {
    return hasRows() || log.getHardState().getGeneration() > 0;
  }

  private boolean hasRows() {
    return (replica != null && replica.rows.isPresent()) || host.directory.isBeingCreated(shardId);
  }

  /** Starts the replica that was found on disk. One without rows starts when a peer calls on it. */
  void restoreReplica(RecoveredShard recovered) {
    if (recovered.hasSkippedSplit() || log.getHardState().getTombstone().getLastIndex() > 0) {
      statelessVerification = Verification.UNVERIFIED;
    }
    ShardCheckpoint checkpoint = recovered.getCheckpoint();
    if (checkpoint != null) {
      startReplica(
          new Replica.InitialState(
              checkpoint, recovered.getApplied(), recovered.getBuffers(), recovered.getRaftState()),
          Verification.UNVERIFIED);
    }
  }

  /** Starts the shard's first replica with rows, whose checkpoint has become durable. */
  void onCreated(ShardCheckpoint checkpoint, Verification verification) {
    if (replica != null && replica.rows.isPresent()) {
      throw new IllegalStateException("shard ID " + shardId + " was used for two shards");
    }
    host.directory.setBeingCreated(shardId, false);
    Replica created = startReplica(checkpoint, verification);
    if (deferredMessage != null) {
      created.onRaftMessage(deferredMessage);
      deferredMessage.releasePayloads();
      deferredMessage = null;
    }
  }

  /** Records that a snapshot of the parent replaces the split that would have created the shard. */
  void onSplitSkipped(Verification verification) {
    if (hasRows() || (hasHistory() && statelessVerification != Verification.EMPTY)) {
      return;
    }
    // The shard's own snapshot offer can overtake this call, and that transfer can fail. The
    // replica then gets what a restart would give it, so that it does not count as a lost disk.
    statelessVerification = hasHistory() ? Verification.UNVERIFIED : verification;
    if (replica != null && !replica.node.isVerified()) {
      startReplica(ShardCheckpoint.getDefaultInstance(), statelessVerification);
    }
  }

  /** Replaces the replica by one without a log, whose rows a durable checkpoint describes. */
  Replica startReplica(ShardCheckpoint checkpoint, Verification verification) {
    return startReplica(
        new Replica.InitialState(
            checkpoint,
            checkpoint.getApplied(),
            new BufferStack(host.memory),
            new RecoveredState()),
        verification);
  }

  /**
   * Stops {@code current} and writes its tombstone atomically with the deletion of its rows and
   * with {@code batch}. Until that is durable, a crash brings the replica back with its log,
   * because only a later flush lets the WAL be released.
   */
  void discardReplica(Replica current, SnapshotMetadata minSnapshot, CheckpointBatch batch) {
    current.close();
    replica = null;
    log.discardEntries(current.node.createTombstone(), Records.toCommittedEntry(minSnapshot));
    log.addHardState(batch);
    KeyRange range = current.rows.getRange();
    if (current.rows.isPresent()) {
      statelessVerification = Verification.UNVERIFIED;
      host.shardStore.deleteShard(batch, shardId, range);
      batch.delete(MetadataKind.SKIPPED_SPLIT.createKey(shardId));
    }
    host.storage.getWriter().writeBatch(batch);
    if (current.rows.isPresent()) {
      long deletedBytes = current.rows.getStoredBytes();
      host.storage.getWriter().submitTask(() -> host.disk.reclaimRange(range, deletedBytes));
    }
  }

  /** Deletes the replica unless it knows better than a membership that excludes this broker. */
  boolean removeReplica(long membershipIndex) {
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
    if (current.rows.isPresent()) {
      log.setRemoved(true);
      discardReplica(current, current.node.getAppliedMetadata(), new CheckpointBatch());
      host.directory.releaseRange(current.rows.getRange());
    } else {
      current.close();
      replica = null;
    }
    host.directory.publishRemoval(shardId);
    host.metrics.removals.increment();
    LOG.info("Removed the replica of shard {}", shardId);
    return true;
  }

  void onRaftMessage(RaftMessage message) {
    if (isAwaitingCreation()) {
      if (deferredMessage != null) {
        deferredMessage.releasePayloads();
      }
      message.retainPayloads();
      deferredMessage = message;
    } else if (replica != null) {
      replica.onRaftMessage(message);
    } else if (RaftNode.requiresReplica(message, log.getHardState().getTombstone())
        || (message.body() instanceof VoteRequest && !log.getHardState().getRemoved())) {
      log.setRemoved(false);
      startReplica(ShardCheckpoint.getDefaultInstance(), statelessVerification)
          .onRaftMessage(message);
    }
  }

  void onControlMessage(int senderId, PeerMessage message) {
    Replica receiver = replica;
    if (receiver == null || isAwaitingCreation()) {
      return;
    }
    switch (message.getBodyCase()) {
      case SNAPSHOT_OFFER ->
          snapshotReceiver.onOffer(senderId, message.getSnapshotOffer(), receiver);
      case SNAPSHOT_CHUNK -> snapshotReceiver.onChunk(senderId, message.getSnapshotChunk());
      case SNAPSHOT_REPLY -> receiver.snapshotSenders.onReply(senderId, message.getSnapshotReply());
      case COMMITTED_ENTRY -> receiver.onCommitReported(message.getCommittedEntry());
      case CHECKPOINT_REQUEST -> receiver.rows.flushCheckpoint(() -> {});
      case DAMAGE_REPORT -> receiver.onDamageReported(senderId);
      case ROW_REQUEST -> receiver.repair.onRowRequest(senderId, message.getRowRequest());
      case ROW_REPLY -> receiver.repair.onRowReply(message.getRowReply());
      case DISCARD_PERMIT -> {
        if (receiver.repair.acceptPermit(message.getDiscardPermit())) {
          discardDamagedReplica(receiver);
        }
      }
      case BODY_NOT_SET -> host.metrics.droppedMessages.increment();
    }
  }

  void sendMessage(int receiverId, PeerMessage.Builder message) {
    loop.sendMessage(receiverId, new ShardMessage.Control(message.setShardId(shardId).build()));
  }

  void sendMessage(int receiverId, RaftMessage message) {
    loop.sendMessage(receiverId, new ShardMessage.Raft(shardId, message));
  }

  void onTick() {
    snapshotReceiver.onTick();
    if (replica != null) {
      replica.onTick();
    }
  }

  /** Leaves a tombstone that still votes, and that the leader answers with a snapshot. */
  private void discardDamagedReplica(Replica damaged) {
    SnapshotMetadata applied = damaged.node.getAppliedMetadata();
    discardReplica(damaged, applied, new CheckpointBatch());
    host.directory.releaseRange(damaged.rows.getRange());
    startReplica(
        ShardCheckpoint.getDefaultInstance(),
        damaged.node.getVerificationAt(applied.getIndex() + 1));
    host.metrics.discardedReplicas.increment();
    LOG.warn("Discarded the damaged replica of shard {}; a healthy quorum has its data", shardId);
  }

  private boolean isAwaitingCreation() {
    return (replica == null || !replica.rows.isPresent()) && host.directory.isBeingCreated(shardId);
  }

  private Replica startReplica(Replica.InitialState state, Verification verification) {
    if (replica != null) {
      replica.close();
    }
    state.raftState().replayTerm(log.getHardState().getTerm());
    state.raftState().replayTombstone(log.getHardState().getTombstone());
    boolean hasLostData =
        log.getHardState().getLostRecords() && verification != Verification.VERIFIED;
    Replica started = new Replica(this, state, hasLostData ? Verification.EMPTY : verification);
    replica = started;
    started.start(state.checkpoint().getLeaderId() == loop.getBrokerId());
    return started;
  }
}
