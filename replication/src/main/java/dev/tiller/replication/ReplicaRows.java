package dev.tiller.replication;

import com.google.protobuf.ByteString;
import dev.tiller.raft.Entry;
import dev.tiller.raft.RaftNode;
import dev.tiller.raft.Verification;
import dev.tiller.replication.format.ShardCheckpoint;
import dev.tiller.replication.format.SplitRecord;
import dev.tiller.replication.rows.BufferStack;
import dev.tiller.replication.rows.Split;
import dev.tiller.replication.rows.WriteBuffer;
import dev.tiller.replication.store.CheckpointWriter;
import dev.tiller.replication.store.RangeVerifier;
import dev.tiller.replication.store.Records;
import dev.tiller.replication.store.StoredRanges;
import dev.tiller.shard.KeyRange;
import dev.tiller.storage.CorruptionException;
import dev.tiller.storage.checkpoint.CheckpointBatch;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A replica's applied state: its range, its write buffers and their checkpoints. The range is empty
 * if the replica has no rows. Owned by the shard's loop.
 */
final class ReplicaRows {
  private static final Logger LOG = LoggerFactory.getLogger(ReplicaRows.class);

  /** A replica that skips more splits than this treats the oldest children as lost. */
  private static final int MAX_RECORDED_SPLITS = 64;

  private static final int SIZE_ESTIMATE_INTERVAL_TICKS = 50;

  final BufferStack buffers;
  private final LocalShard shard;
  private final HostContext host;
  private final RaftNode node;
  private final List<SplitRecord> splits;
  private KeyRange range;
  private long checkpointIndex;
  private long storedBytes;
  private long tickCount;

  ReplicaRows(LocalShard shard, RaftNode node, ShardCheckpoint checkpoint, BufferStack buffers) {
    this.shard = shard;
    this.node = node;
    this.buffers = buffers;
    host = shard.loop.host;
    splits = new ArrayList<>(checkpoint.getSplitsList());
    range = Records.toKeyRange(checkpoint.getRange());
    checkpointIndex = checkpoint.getApplied().getIndex();
  }

  boolean isPresent() {
    return checkpointIndex > 0;
  }

  KeyRange getRange() {
    return range;
  }

  /** Returns the last estimate of the checkpointed rows' size. */
  long getStoredBytes() {
    return storedBytes;
  }

  void onTick() {
    if (isPresent() && tickCount++ % SIZE_ESTIMATE_INTERVAL_TICKS == 0) {
      KeyRange estimatedRange = range;
      host.storage.submitRead(
          () -> StoredRanges.estimateBytes(host.storage.getStore(), estimatedRange),
          shard.loop.eventLoop,
          sizeBytes -> storedBytes = sizeBytes);
    }
  }

  void close() {
    buffers.releaseBuffer(buffers.freezeBuffer());
  }

  /** Returns an entry's payload without the values of rows that are known to be deleted. */
  ByteString compactPayload(Entry entry) {
    boolean isInActiveBuffer =
        entry.getIndex() > checkpointIndex && entry.getIndex() <= node.getAppliedIndex();
    return isInActiveBuffer ? buffers.compactPayload(entry.getPayload()) : entry.getPayload();
  }

  /** Reads every checkpointed row, one page at a time, and then calls one of the two arguments. */
  void verifyStoredRows(Runnable onIntact, Consumer<CorruptionException> onDamage) {
    new RangeVerifier(host.storage, shard.loop.eventLoop, range, onIntact, onDamage).start();
  }

  /** Describes the applied state. */
  ShardCheckpoint describeState() {
    return ShardCheckpoint.newBuilder()
        .setRange(Records.toRouteRange(range))
        .setApplied(node.getAppliedMetadata())
        .addAllSplits(splits)
        .setLeaderId(node.getLeaderId())
        .build();
  }

  /** Runs {@code onDurable} on the shard's loop once the current applied state is durable. */
  void flushCheckpoint(Runnable onDurable) {
    writeCheckpoint();
    host.storage.getWriter().flushStore(() -> shard.loop.eventLoop.execute(onDurable));
  }

  /** Submits the applied state to the checkpoint writer unless that has been done. */
  void writeCheckpoint() {
    if (node.getAppliedIndex() > checkpointIndex) {
      writeCheckpoint(new CheckpointBatch());
    }
  }

  private void writeCheckpoint(CheckpointBatch batch) {
    checkpointIndex = node.getAppliedIndex();
    host.shardStore.putCheckpoint(batch, shard.shardId, describeState());
    WriteBuffer frozen = buffers.freezeBuffer();
    CheckpointWriter writer = host.storage.getWriter();
    writer.writeBatch(
        () -> {
          frozen.addToBatch(batch);
          host.metrics.checkpointBytes.increment((double) batch.getSizeBytes());
          return batch;
        });
    writer.submitTask(() -> shard.loop.eventLoop.execute(() -> releaseBuffer(frozen)));
  }

  /**
   * Gives the upper part of the range to a child by writing both checkpoints in one batch. No row
   * moves. This replica continues at once. The child starts when the batch is durable, because
   * recovery could not use its WAL records without its checkpoint.
   */
  void applySplit(Split split, Runnable onChildStarted) {
    if (split.splitKey() <= range.start() || split.splitKey() >= range.end()) {
      throw new IllegalStateException(split + " does not divide " + range);
    }
    int childId = split.childShardId();
    int leaderId = node.getLeaderId();
    Verification verification = node.getVerificationAt(node.getAppliedIndex());
    ShardCheckpoint child =
        Records.createFirstCheckpoint(
            new KeyRange(split.splitKey(), range.end()),
            node.getAppliedMetadata().getMembership(),
            leaderId);
    host.directory.assignLoop(childId, leaderId);
    host.directory.setBeingCreated(childId, true);
    host.directory.splitRange(range, split.splitKey());
    range = new KeyRange(range.start(), split.splitKey());
    recordSplit(childId);

    CheckpointBatch batch = new CheckpointBatch();
    host.shardStore.putCheckpoint(batch, childId, child);
    writeCheckpoint(batch);
    Runnable startChild =
        () ->
            host.executeOnShardLoop(
                childId,
                leaderId,
                loop -> {
                  loop.shards.getOrAddShard(childId).onCreated(child, verification);
                  onChildStarted.run();
                });
    host.storage.getWriter().flushStore(startChild);
  }

  private void releaseBuffer(WriteBuffer frozen) {
    boolean wasPaused = host.backPressure.shouldPauseReplication();
    buffers.releaseBuffer(frozen);
    if (wasPaused && !host.backPressure.shouldPauseReplication()) {
      host.loops.forEach(loop -> loop.eventLoop.execute(loop::resumeReplication));
    }
  }

  private void recordSplit(int childId) {
    splits.add(
        SplitRecord.newBuilder().setIndex(node.getAppliedIndex()).setChildShardId(childId).build());
    if (splits.size() > MAX_RECORDED_SPLITS) {
      splits.remove(0);
    }
    // The old estimate would cause another split; the next tick replaces it.
    storedBytes = 0;
    tickCount = 0;
    host.metrics.splits.increment();
    LOG.info("Split shard {} from shard {} at key {}", childId, shard.shardId, range.end());
  }
}
