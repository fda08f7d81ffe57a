package dev.tiller.replication;

import dev.tiller.raft.Entry;
import dev.tiller.raft.LogReadSizer;
import dev.tiller.raft.RaftNode;
import dev.tiller.replication.format.ShardCheckpoint;
import dev.tiller.replication.format.SnapshotChunk;
import dev.tiller.replication.log.ShardLog;
import dev.tiller.replication.store.OpenStorage;
import dev.tiller.replication.store.SnapshotReader;
import dev.tiller.shard.KeyRange;
import dev.tiller.storage.CorruptionException;
import dev.tiller.transport.EventLoop;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * Produces the chunks of one snapshot transfer. A long transfer advances to newer states of the
 * shard, and sends the log's changes to the rows that it has already sent. Neither the transfer nor
 * the installed replica then needs old WAL records, however large the shard is. One operation may
 * run at a time. See {@code journal/snapshots.md}. Owned by the shard's loop.
 */
final class SnapshotSource {
  /** The state advances once the WAL after it is one part in this many of what can be retained. */
  private static final int RETAINED_WAL_DIVISOR = 8;

  /** The limits of a broker's transfers. {@code maxRetainedBytes} is that of its WAL. */
  record Limits(int chunkBytes, int maxBatchBytes, LongSupplier maxRetainedBytes) {}

  private final ReplicaRows rows;
  private final RaftNode node;
  private final ShardLog log;
  private final OpenStorage storage;
  private final EventLoop eventLoop;
  private final Limits limits;
  private final KeyRange range;
  private final SnapshotReader reader;
  private final LogReadSizer changeReadSizer;

  /** The log index of the state from which rows are read. */
  private long stateIndex;

  /** The log index that the chunks produced so far reflect. */
  private long forwardedIndex;

  private boolean hasReadRows;

  /**
   * The bytes of forwarded entries that no update has carried. They may have added rows that are
   * still to be read, faster than the rate limit allows, so as many bytes are sent as updates.
   */
  private long skippedBytes;

  /** The caller invokes {@link #advanceState} next, in the same task. */
  SnapshotSource(
      ReplicaRows rows,
      RaftNode node,
      ShardLog log,
      OpenStorage storage,
      EventLoop eventLoop,
      Limits limits,
      long hashSeed) {
    this.rows = rows;
    this.node = node;
    this.log = log;
    this.storage = storage;
    this.eventLoop = eventLoop;
    this.limits = limits;
    range = rows.getRange();
    reader = new SnapshotReader(range, limits.chunkBytes(), hashSeed);
    changeReadSizer = new LogReadSizer(node::getAppendedBytes, limits.maxBatchBytes());
    forwardedIndex = node.getAppliedIndex();
  }

  /** Returns the lowest WAL position that the transfer or its receiver needs. */
  long getNeededPosition() {
    return log.getPositions().getPositionAfter(forwardedIndex);
  }

  /** Returns whether {@link #readRows} was called for the current state. */
  boolean hasReadRows() {
    return hasReadRows;
  }

  /** Returns whether {@link #advanceState} is due. A split leaves the rest to the log. */
  boolean isStateOutdated() {
    long neededBytes = storage.getWal().getAppendPosition() - getNeededPosition();
    return neededBytes >= limits.maxRetainedBytes().getAsLong() / RETAINED_WAL_DIVISOR
        && node.getAppliedIndex() > stateIndex
        && rows.getRange().equals(range);
  }

  /** Switches to the applied state, and then runs {@code onAdvanced}. */
  void advanceState(Runnable onAdvanced) {
    ShardCheckpoint checkpoint = rows.describeState();
    stateIndex = checkpoint.getApplied().getIndex();
    hasReadRows = false;
    rows.writeCheckpoint();
    Runnable open =
        () -> {
          reader.replaceSnapshot(storage.getStore().openSnapshot(), checkpoint);
          eventLoop.execute(onAdvanced);
        };
    storage.getWriter().submitTask(open);
  }

  /** Returns whether {@link #readChanges} must precede any other operation. */
  boolean hasPendingChanges() {
    return forwardedIndex < stateIndex;
  }

  /** An entry can be applied before it is durable, and only then can it be read. */
  boolean canReadChanges() {
    return forwardedIndex < node.getDurableIndex();
  }

  /** Reads the next rows, or runs {@code onExpired} if the store no longer shows their state. */
  void readRows(
      long maxChunkCount,
      Consumer<List<SnapshotChunk.Builder>> callback,
      Runnable onExpired,
      Consumer<CorruptionException> onDamage) {
    hasReadRows = true;
    storage.submitRead(
        () -> reader.readChunks(maxChunkCount),
        eventLoop,
        chunks -> {
          if (chunks.isEmpty()) {
            onExpired.run();
          } else {
            chunks.forEach(this::consumeSkippedBytes);
            callback.accept(chunks);
          }
        },
        onDamage);
  }

  /**
   * Reads part of the pending changes, or runs {@code onReleased} if the WAL lacks them. {@code
   * windowBytes} is the unused part of the sender's window.
   */
  void readChanges(
      long windowBytes, Consumer<List<SnapshotChunk.Builder>> callback, Runnable onReleased) {
    log.readEntries(
        forwardedIndex + 1,
        Math.min(stateIndex, node.getDurableIndex()),
        changeReadSizer.startRead(limits.maxBatchBytes() + windowBytes),
        entries -> {
          if (entries.isEmpty()) {
            onReleased.run();
          } else {
            forwardEntries(entries, callback);
          }
        });
  }

  void close() {
    storage.submitTask(reader::close);
  }

  private void forwardEntries(List<Entry> entries, Consumer<List<SnapshotChunk.Builder>> callback) {
    forwardedIndex += entries.size();
    skippedBytes += entries.stream().mapToLong(Entry::getSizeBytes).sum();
    long maxBufferedBytes = hasPendingChanges() ? limits.maxBatchBytes() : 0;
    storage.submitRead(
        () -> reader.convertChanges(entries, maxBufferedBytes),
        eventLoop,
        chunks -> {
          chunks.forEach(this::consumeSkippedBytes);
          callback.accept(chunks);
        });
  }

  private void consumeSkippedBytes(SnapshotChunk.Builder chunk) {
    if (skippedBytes > 0) {
      skippedBytes -= chunk.setUpdate(true).build().getSerializedSize();
    }
  }
}
