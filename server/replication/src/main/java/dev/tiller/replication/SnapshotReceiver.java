package dev.tiller.replication;

import com.google.protobuf.ByteString;
import dev.tiller.raft.RaftNode;
import dev.tiller.raft.SnapshotMetadata;
import dev.tiller.raft.Verification;
import dev.tiller.replication.format.PeerMessage;
import dev.tiller.replication.format.ShardCheckpoint;
import dev.tiller.replication.format.SnapshotChunk;
import dev.tiller.replication.format.SnapshotOffer;
import dev.tiller.replication.format.SnapshotReply;
import dev.tiller.replication.format.SnapshotRow;
import dev.tiller.replication.format.SplitRecord;
import dev.tiller.replication.store.CheckpointWriter;
import dev.tiller.replication.store.MetadataKind;
import dev.tiller.replication.store.Records;
import dev.tiller.shard.KeyRange;
import dev.tiller.shard.mutation.RowKeys;
import dev.tiller.storage.checkpoint.CheckpointBatch;
import dev.tiller.transport.EventLoop;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Installs the snapshots of one shard.
 *
 * <p>Accepting an offer replaces the replica by a tombstone, which still honours its votes and
 * acknowledgements. Chunks then go straight to their final keys, and the last one writes the
 * checkpoint that makes them a replica. A crash in between leaves the tombstone, and a record that
 * makes recovery delete the partial rows. Owned by the shard's loop.
 */
final class SnapshotReceiver {
  private static final Logger LOG = LoggerFactory.getLogger(SnapshotReceiver.class);

  /** The shard whose replica a snapshot replaces. Its implementation documents the methods. */
  interface Target {
    @Nullable Replica getReplica();

    boolean isMissedPart(Replica current, long startKey, long rangeVersion);

    void recordSkippedSplit(
        int childId, int leaderId, InitialVerification inherited, CheckpointBatch batch);

    void onSplitSkipped(InitialVerification inherited, KeyRange parentRange);

    void replaceByTombstone(
        Replica current, SnapshotMetadata minSnapshot, KeyRange range, CheckpointBatch batch);

    Replica startReplica(ShardCheckpoint checkpoint, Verification verification);
  }

  private static final class Transfer {
    final int senderId;
    final SnapshotOffer offer;
    final KeyRange range;
    final long startMs;
    long stateIndex;
    long receivedBytes;
    long receivedSequence;
    long acknowledgedSequence;
    int idleTicks;
    boolean hasLastChunk;

    Transfer(int senderId, SnapshotOffer offer, long startMs) {
      this.senderId = senderId;
      this.offer = offer;
      this.startMs = startMs;
      stateIndex = offer.getCheckpoint().getApplied().getIndex();
      range = Records.toKeyRange(offer.getCheckpoint().getRange());
    }
  }

  private final ShardIo shard;
  private final Target target;
  private final HostContext host;
  private final EventLoop eventLoop;
  private final CheckpointWriter writer;
  private @Nullable Transfer transfer;

  SnapshotReceiver(ShardIo shard, Target target) {
    this.shard = shard;
    this.target = target;
    host = shard.loop.host;
    eventLoop = shard.loop.eventLoop;
    writer = host.storage.getWriter();
  }

  void onOffer(int senderId, SnapshotOffer offer, Replica replica) {
    boolean isAccepted =
        (transfer != null && transfer.offer.getTransferId() == offer.getTransferId())
            || (isNeeded(offer, replica)
                && !host.directory.hasLaggingAncestor(offer.getCheckpoint().getAncestorsList())
                && !shouldContinueTransfer(senderId, offer)
                && startTransfer(
                    new Transfer(senderId, offer, eventLoop.getMonotonicMs()), replica));
    sendReply(senderId, offer.getTransferId(), 0, isAccepted);
  }

  void onChunk(int senderId, SnapshotChunk chunk) {
    Transfer current = transfer;
    if (current == null || current.offer.getTransferId() != chunk.getTransferId()) {
      sendReply(senderId, chunk.getTransferId(), chunk.getSequence(), false);
    } else if (chunk.getSequence() == 0) {
      current.idleTicks = 0;
    } else if (chunk.getSequence() <= current.acknowledgedSequence) {
      sendReply(senderId, chunk.getTransferId(), chunk.getSequence(), true);
    } else if (chunk.getSequence() == current.receivedSequence + 1) {
      if (isValid(chunk, current) && host.disk.canStoreSnapshot(current.offer.getUrgent())) {
        writeChunk(chunk, current);
      } else {
        abortTransfer();
        sendReply(senderId, chunk.getTransferId(), chunk.getSequence(), false);
      }
    }
  }

  void onTick() {
    if (transfer == null) {
      return;
    }
    int timeoutTicks = SnapshotSender.TIMEOUT_COUNT * host.settings.raft().electionTicks();
    if (transfer.receivedSequence == transfer.acknowledgedSequence) {
      if (++transfer.idleTicks >= timeoutTicks) {
        abortTransfer();
      }
    } else if (!host.storageHangs.hasTimedOut() && !host.disk.isSpaceScarce()) {
      // A chunk waits for the rate limit or for the store.
      sendReply(
          transfer.senderId, transfer.offer.getTransferId(), transfer.acknowledgedSequence, true);
    }
  }

  /** Returns the offered state of the transfer in progress, whose range is reserved, or null. */
  @Nullable ShardCheckpoint findIncomingCheckpoint() {
    return transfer == null ? null : transfer.offer.getCheckpoint();
  }

  /** Ends the transfer in progress, if any, and deletes what it has written. */
  void abortTransfer() {
    if (transfer == null) {
      return;
    }
    CheckpointBatch batch = new CheckpointBatch();
    host.shardStore.deleteShard(batch, shard.shardId, transfer.range);
    batch.delete(getPartialSnapshotKey());
    writer.writeBatch(batch);
    host.directory.releaseRange(transfer.range);
    host.snapshotThrottle.receiverPermits.release();
    host.metrics.abortedSnapshots.increment();
    transfer = null;
  }

  /**
   * A former leader's transfer continues while it makes progress, if the log of the leader that
   * sent {@code offer} has the entries that follow it.
   */
  private boolean shouldContinueTransfer(int senderId, SnapshotOffer offer) {
    return transfer != null
        && transfer.senderId != senderId
        && transfer.stateIndex >= offer.getBaseIndex()
        && transfer.idleTicks < host.settings.raft().electionTicks();
  }

  private boolean isNeeded(SnapshotOffer offer, Replica replica) {
    SnapshotMetadata snapshot = offer.getCheckpoint().getApplied();
    return Records.isWellFormed(offer.getCheckpoint())
        && offer.getTerm() >= replica.node.getTerm()
        && offer.getBaseIndex() > replica.node.getCommitIndex()
        && snapshot.getIndex() >= shard.log.getHardState().getMinSnapshot().getIndex()
        && replica.node.needsSnapshot(snapshot)
        && (replica.rows.isPresent() || host.disk.canStoreSnapshot(offer.getUrgent()));
  }

  private boolean startTransfer(Transfer started, Replica replica) {
    abortTransfer();
    if (!host.snapshotThrottle.receiverPermits.tryAcquire(started.offer.getUrgent())) {
      return false;
    }
    KeyRange range = started.range;
    KeyRange oldRange = replica.rows.getRange();
    boolean isReserved =
        replica.rows.isPresent()
            ? range.start() == oldRange.start()
                && (range.end() <= oldRange.end()
                    || host.directory.extendRange(oldRange, range.end()))
            : host.directory.reserveRange(range);
    if (!isReserved) {
      removeRetiredReplicas(started);
      host.snapshotThrottle.receiverPermits.release();
      return false;
    }
    ShardCheckpoint offered = started.offer.getCheckpoint();
    if (target.isMissedPart(replica, range.start(), offered.getRangeVersion())) {
      target.onSplitSkipped(InitialVerification.UNVERIFIED, range);
      replica = Objects.requireNonNull(target.getReplica());
    }
    transfer = started;
    CheckpointBatch batch = new CheckpointBatch();
    batch.put(getPartialSnapshotKey(), offered.getRange().toByteString());
    replica.node.onSnapshotAccepted(offered.getApplied());
    recordSkippedSplits(offered, replica.node, batch);
    target.replaceByTombstone(replica, offered.getApplied(), range, batch);
    if (replica.rows.isPresent() && range.end() < oldRange.end()) {
      host.directory.replaceRange(oldRange, List.of(range));
    }
    return true;
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The leader repeats its offer.
  private void removeRetiredReplicas(Transfer refused) {
    long rangeVersion = refused.offer.getCheckpoint().getRangeVersion();
    if (rangeVersion > 0) {
      host.loops.removeRetiredReplicas(shard.shardId, refused.range, rangeVersion);
    }
  }

  private void recordSkippedSplits(ShardCheckpoint offered, RaftNode node, CheckpointBatch batch) {
    long knownIndex =
        Math.max(node.getAppliedIndex(), shard.log.getHardState().getMinSnapshot().getIndex());
    for (SplitRecord split : offered.getSplitsList()) {
      if (split.getIndex() <= knownIndex) {
        continue;
      }
      InitialVerification inherited = InitialVerification.ofSplit(node, split.getIndex());
      for (int offset = 0; offset <= split.getExtraChildCount(); offset++) {
        int childId = split.getChildShardId() + offset;
        if (inherited.verification() != Verification.EMPTY) {
          target.recordSkippedSplit(childId, offered.getLeaderId(), inherited, batch);
        } else if (wasRemovedWithRows() && !host.exclusionIndexes.containsKey(childId)) {
          // A removal in stored format 2 did not record the splits that the replica had missed.
          target.recordSkippedSplit(
              childId, offered.getLeaderId(), InitialVerification.UNVERIFIED, batch);
        }
      }
    }
  }

  private boolean wasRemovedWithRows() {
    return shard.log.getHardState().getRemoved()
        && shard.log.getHardState().getTombstone().getLastIndex() > 0
        && !shard.log.hasLoss();
  }

  private static boolean isValid(SnapshotChunk chunk, Transfer current) {
    ShardCheckpoint offered = current.offer.getCheckpoint();
    ShardCheckpoint last = chunk.hasCheckpoint() ? chunk.getCheckpoint() : offered;
    return !current.hasLastChunk
        && Records.isWellFormed(last)
        && last.getRange().equals(offered.getRange())
        && last.getApplied().getIndex() >= offered.getApplied().getIndex()
        && chunk.getRowsList().stream()
            .allMatch(row -> RowKeys.isInRange(row.getKey(), current.range));
  }

  private void writeChunk(SnapshotChunk chunk, Transfer current) {
    long sequence = chunk.getSequence();
    current.receivedSequence = sequence;
    current.stateIndex = chunk.getStateIndex();
    current.hasLastChunk = chunk.hasCheckpoint();
    current.idleTicks = 0;
    CheckpointBatch batch = new CheckpointBatch();
    for (SnapshotRow row : chunk.getRowsList()) {
      if (row.getDeleted()) {
        batch.delete(row.getKey());
      } else {
        batch.put(row.getKey(), row.getValue());
      }
    }
    current.receivedBytes += batch.getSizeBytes();
    // Updates stand for the shard's log, and must gain on it.
    if (current.offer.getUrgent() || chunk.getUpdate()) {
      host.backPressure.backgroundRate.recordUrgentWrite();
    }
    if (chunk.hasCheckpoint()) {
      ShardCheckpoint checkpoint = chunk.getCheckpoint();
      host.shardStore.putCheckpoint(batch, shard.shardId, checkpoint);
      batch.delete(getPartialSnapshotKey());
      writer.writeBatch(batch);
      Runnable onDurable = () -> eventLoop.execute(() -> onInstalled(current, checkpoint));
      if (current.offer.getUrgent()) {
        writer.flushStore(onDurable);
      } else {
        writer.flushStoreInBackground(onDurable);
      }
    } else {
      long nowNanos = eventLoop.getMonotonicNanos();
      long delayNanos =
          chunk.getUpdate()
              ? 0
              : host.snapshotThrottle.reserveBytes(
                  batch.getSizeBytes(), nowNanos, current.offer.getUrgent());
      writer.writeBatch(batch);
      writer.submitTask(
          () -> eventLoop.scheduleNanos(delayNanos, () -> acknowledgeChunk(current, sequence)));
    }
  }

  private void onInstalled(Transfer installed, ShardCheckpoint checkpoint) {
    if (transfer != installed) {
      return;
    }
    acknowledgeChunk(installed, installed.receivedSequence);
    transfer = null;
    host.snapshotThrottle.receiverPermits.release();
    host.metrics.installedSnapshots.increment();
    long index = checkpoint.getApplied().getIndex();
    RaftNode statelessNode = Objects.requireNonNull(target.getReplica()).node;
    target.startReplica(checkpoint, statelessNode.getVerificationAt(index + 1));
    LOG.info(
        "Installed a snapshot of shard {} from broker {}: {} bytes in {} ms",
        shard.shardId,
        installed.senderId,
        installed.receivedBytes,
        eventLoop.getMonotonicMs() - installed.startMs);
  }

  private void acknowledgeChunk(Transfer written, long sequence) {
    written.acknowledgedSequence = Math.max(written.acknowledgedSequence, sequence);
    sendReply(written.senderId, written.offer.getTransferId(), sequence, transfer == written);
  }

  private void sendReply(int senderId, long transferId, long sequence, boolean isAccepted) {
    SnapshotReply.Builder reply =
        SnapshotReply.newBuilder()
            .setTransferId(transferId)
            .setSequence(sequence)
            .setAccepted(isAccepted);
    shard.sendMessage(senderId, PeerMessage.newBuilder().setSnapshotReply(reply));
  }

  private ByteString getPartialSnapshotKey() {
    return MetadataKind.PARTIAL_SNAPSHOT.createKey(shard.shardId);
  }
}
