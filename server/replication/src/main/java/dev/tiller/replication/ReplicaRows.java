package dev.tiller.replication;

import com.google.protobuf.ByteString;
import dev.tiller.protocol.FeatureLevel;
import dev.tiller.raft.Entry;
import dev.tiller.raft.RaftNode;
import dev.tiller.raft.Verification;
import dev.tiller.replication.format.AncestorSplit;
import dev.tiller.replication.format.ShardCheckpoint;
import dev.tiller.replication.format.SplitRecord;
import dev.tiller.replication.rows.BufferStack;
import dev.tiller.replication.rows.CommittedEntryBuffer;
import dev.tiller.replication.rows.WriteBuffer;
import dev.tiller.replication.store.CheckpointWriter;
import dev.tiller.replication.store.MetadataKind;
import dev.tiller.replication.store.RangeVerifier;
import dev.tiller.replication.store.Records;
import dev.tiller.replication.store.StoredRanges;
import dev.tiller.shard.KeyRange;
import dev.tiller.shard.RowStore;
import dev.tiller.shard.mutation.Merge;
import dev.tiller.shard.mutation.Split;
import dev.tiller.storage.CorruptionException;
import dev.tiller.storage.checkpoint.CheckpointBatch;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A replica's applied state: its range, held entries, write buffers and checkpoints. The range is
 * empty if the replica has no rows. Owned by the shard's loop.
 */
final class ReplicaRows {
  private static final Logger LOG = LoggerFactory.getLogger(ReplicaRows.class);

  private static final int SIZE_ESTIMATE_INTERVAL_TICKS = 50;

  /**
   * How long an entry waits for the deletion of its rows, and so a deferred voter for the entry.
   */
  private static final int MAX_HOLD_TICKS = 5;

  /** A replica that has missed more generations of splits is unlikely to continue from a log. */
  private static final int MAX_ANCESTOR_COUNT = 32;

  final BufferStack buffers;
  final CommittedEntryBuffer committedEntries;
  private final ShardIo shard;
  private final HostContext host;
  private final RaftNode node;
  private final List<SplitRecord> splits;
  private final List<AncestorSplit> ancestors;
  private KeyRange range;
  private long rangeVersion;
  private long checkpointIndex;
  private long storedBytes;
  private long tickCount;

  /** The first term whose leader this replica has known while it applied an entry, or 0. */
  private long firstLiveTerm;

  private boolean hasLiveBatch;

  ReplicaRows(ShardIo shard, RaftNode node, ShardCheckpoint checkpoint, BufferStack buffers) {
    this.shard = shard;
    this.node = node;
    this.buffers = buffers;
    host = shard.loop.host;
    committedEntries = new CommittedEntryBuffer(buffers, host.memory);
    splits = new ArrayList<>(checkpoint.getSplitsList());
    ancestors = checkpoint.getAncestorsList();
    range = Records.toKeyRange(checkpoint.getRange());
    rangeVersion = checkpoint.getRangeVersion();
    checkpointIndex = checkpoint.getApplied().getIndex();
  }

  boolean isPresent() {
    return checkpointIndex > 0;
  }

  KeyRange getRange() {
    return range;
  }

  long getRangeVersion() {
    return rangeVersion;
  }

  /** Call it for each applied entry. */
  void recordEntry(Entry entry) {
    if (firstLiveTerm == 0 && node.getLeaderId() != RaftNode.NO_REPLICA) {
      firstLiveTerm = node.getTerm();
    }
    hasLiveBatch |= entry.hasPayload() && firstLiveTerm != 0 && entry.term() >= firstLiveTerm;
  }

  /** The first rows of a split's child are as recent as its parent's. */
  void inheritLiveBatch(boolean parentHasLiveBatch) {
    hasLiveBatch |= parentHasLiveBatch;
  }

  /** See {@link RowStore#hasLiveHistory}. */
  boolean hasLiveBatch() {
    return hasLiveBatch;
  }

  /** Returns whether a split of this shard has used {@code firstChildShardId}. */
  boolean hasSplitInto(int firstChildShardId) {
    return splits.stream().anyMatch(split -> split.getChildShardId() == firstChildShardId);
  }

  /** Returns the last estimate of the checkpointed rows' size. */
  long getStoredBytes() {
    return storedBytes;
  }

  void onTick() {
    committedEntries.trimCapacity();
    if (isPresent() && tickCount++ % SIZE_ESTIMATE_INTERVAL_TICKS == 0) {
      KeyRange estimatedRange = range;
      host.storage.submitRead(
          () -> StoredRanges.estimateBytes(host.storage.getStore(), estimatedRange),
          shard.loop.eventLoop,
          sizeBytes -> storedBytes = sizeBytes);
    }
  }

  void close() {
    committedEntries.discardEntries();
    buffers.releaseBuffer(buffers.freezeBuffer());
  }

  /** Applies and releases the entries that need not be held any longer. */
  void releaseEntries(long nowMs, LongConsumer beforeRelease) {
    long expiryMs = nowMs - (long) MAX_HOLD_TICKS * host.settings.tickMs();
    committedEntries.releaseEntries(expiryMs, host.checkpoints.getHeldBytesLimit(), beforeRelease);
    host.checkpoints.checkBufferSize();
  }

  /** Reads every checkpointed row, one page at a time, and then calls one of the two arguments. */
  void verifyStoredRows(Runnable onIntact, Consumer<CorruptionException> onDamage) {
    new RangeVerifier(host.storage, shard.loop.eventLoop, range, onIntact, onDamage).start();
  }

  /** Describes the applied state. */
  ShardCheckpoint describeState() {
    return describeState(node.getAppliedIndex());
  }

  private ShardCheckpoint describeState(long index) {
    return ShardCheckpoint.newBuilder()
        .setRange(Records.toRouteRange(range))
        .setApplied(node.describeSnapshot(index))
        .setRangeVersion(rangeVersion)
        .addAllSplits(splits)
        .addAllAncestors(ancestors)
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
      writeCheckpoint(new CheckpointBatch(), node.getAppliedIndex());
    }
  }

  /**
   * Checkpoints the state before the entry at {@code entryIndex}, which has not been added yet.
   *
   * <p>Applying the held entries is not enough. If they stayed held: (1) a row is inserted before
   * the cut; (2) an entry after the cut deletes it; (3) the leader omits the insertion from what it
   * sends a deferred voter, whose cut then lacks the row.
   */
  void writeCutCheckpoint(long entryIndex, LongConsumer beforeRelease) {
    committedEntries.releaseEntries(Long.MAX_VALUE, 0, beforeRelease);
    if (entryIndex - 1 > checkpointIndex) {
      writeCheckpoint(new CheckpointBatch(), entryIndex - 1);
    }
  }

  private void writeCheckpoint(CheckpointBatch batch, long index) {
    checkpointIndex = index;
    host.shardStore.putCheckpoint(batch, shard.shardId, describeState(index));
    committedEntries.applyEntries();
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
   * Gives the upper parts of the range to children by writing all checkpoints in one batch. No row
   * moves. This replica continues at once. The children start when the batch is durable, because
   * recovery could not use their WAL records without their checkpoints.
   */
  void applySplit(Split split, Runnable onChildrenStarted) {
    if (!split.dividesRange(range)) {
      throw new IllegalStateException(split + " does not divide " + range);
    }
    List<KeyRange> parts = split.listParts(range);
    host.directory.replaceRange(range, parts);
    range = parts.get(0);
    recordSplit(split);

    AtomicInteger unstartedCount = new AtomicInteger(split.splitKeys().size());
    Runnable onChildStarted =
        () -> {
          if (unstartedCount.decrementAndGet() == 0) {
            onChildrenStarted.run();
          }
        };
    CheckpointBatch batch = new CheckpointBatch();
    List<Runnable> startActions = new ArrayList<>();
    int childId = split.firstChildShardId();
    for (KeyRange childRange : parts.subList(1, parts.size())) {
      startActions.add(prepareChild(childId++, childRange, batch, onChildStarted));
    }
    writeCheckpoint(batch, node.getAppliedIndex());
    host.storage.getWriter().flushStore(() -> startActions.forEach(Runnable::run));
  }

  /** Takes over a range that {@link RangeChangeGate} has reserved. */
  void applyMerge(Merge merge) {
    range = new KeyRange(range.start(), merge.endKey());
    rangeVersion = merge.rangeVersion();
    writeCheckpoint();
    LOG.info("Shard {} has absorbed the route keys up to {}", shard.shardId, merge.endKey());
  }

  /** Adds a child's first checkpoint to {@code batch}, and returns the action that starts it. */
  private Runnable prepareChild(
      int childId, KeyRange childRange, CheckpointBatch batch, Runnable onStarted) {
    int leaderId = node.getLeaderId();
    InitialVerification inherited = InitialVerification.ofSplit(node, node.getAppliedIndex());
    ShardCheckpoint child =
        Records.createFirstCheckpoint(
                childRange, node.getAppliedMetadata().getMembership(), leaderId)
            .toBuilder()
            .setRangeVersion(rangeVersion)
            .addAllAncestors(listAncestorsOfChild())
            .build();
    host.directory.assignLoop(childId, leaderId);
    host.directory.setBeingCreated(childId, true);
    host.shardStore.putCheckpoint(batch, childId, child);
    if (inherited.verification() == Verification.EMPTY) {
      batch.put(MetadataKind.EMPTY_REPLICA.createKey(childId), ByteString.EMPTY);
    }
    boolean isLive = hasLiveBatch;
    return () -> host.loops.startChild(childId, child, inherited, isLive, onStarted);
  }

  /** Call it after the split has shortened {@link #range}. */
  private List<AncestorSplit> listAncestorsOfChild() {
    if (host.featureLevel < FeatureLevel.V5) {
      return List.of();
    }
    List<AncestorSplit> result = new ArrayList<>(ancestors);
    result.add(
        AncestorSplit.newBuilder()
            .setShardId(shard.shardId)
            .setRangeVersion(rangeVersion)
            .setEndKey(range.end())
            .build());
    return result.subList(Math.max(0, result.size() - MAX_ANCESTOR_COUNT), result.size());
  }

  private void releaseBuffer(WriteBuffer frozen) {
    boolean wasPaused = host.backPressure.shouldPauseReplication();
    buffers.releaseBuffer(frozen);
    if (wasPaused && !host.backPressure.shouldPauseReplication()) {
      host.loops.resumeReplication();
    }
  }

  private void recordSplit(Split split) {
    splits.add(
        SplitRecord.newBuilder()
            .setIndex(node.getAppliedIndex())
            .setChildShardId(split.firstChildShardId())
            .setExtraChildCount(split.splitKeys().size() - 1)
            .build());
    // The old estimate would cause another split; the next tick replaces it.
    storedBytes = 0;
    tickCount = 0;
    host.metrics.splits.increment();
    host.metrics.splitChildren.increment(split.splitKeys().size());
    LOG.info(
        "Split shard {} at the keys {}; the first new shard is {}",
        shard.shardId,
        split.splitKeys(),
        split.firstChildShardId());
  }
}
