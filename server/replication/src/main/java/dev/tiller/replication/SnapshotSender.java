package dev.tiller.replication;

import dev.tiller.raft.RaftNode;
import dev.tiller.replication.format.PeerMessage;
import dev.tiller.replication.format.SnapshotChunk;
import dev.tiller.replication.format.SnapshotOffer;
import dev.tiller.replication.format.SnapshotReply;
import dev.tiller.replication.log.EntryPositions;
import dev.tiller.shard.KeyRange;
import dev.tiller.storage.CorruptionException;
import dev.tiller.transport.EventLoop;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Streams one snapshot. The offer costs nothing; the checkpoint is taken only once it is accepted.
 * The rows are committed, so the transfer then outlasts elections.
 *
 * <p>A small window slows a transfer as the event loops get busy, so it yields to clients. While
 * the shard is unavailable, clients wait for the transfer, and its window is twice as large. Owned
 * by the shard's loop.
 */
final class SnapshotSender {
  /**
   * Election timeouts without a message after which either side ends a transfer. A side that waits
   * for its rate limit or its disk sends one at each tick, unless that disk hangs.
   */
  static final int TIMEOUT_COUNT = 5;

  /** Ends a transfer whose read hangs while the broker's other reads complete. */
  private static final int MAX_READ_MS = 300_000;

  private final ShardIo shard;
  private final RaftNode node;
  private final ReplicaRows rows;
  private final Consumer<CorruptionException> onDamage;
  private final HostContext host;
  private final EventLoop eventLoop;
  private final int receiverId;
  private final Runnable onClosed;
  private final long transferId;
  private final long term;
  private final KeyRange range;
  private final ArrayDeque<SnapshotChunk> throttledChunks = new ArrayDeque<>();
  private final ArrayDeque<PeerMessage.Builder> unacknowledgedMessages = new ArrayDeque<>();
  private @Nullable SnapshotSource source;

  /** The offer has sequence 0. */
  private long acknowledgedSequence = -1;

  private long readSequence;
  private long lastSequence = Long.MAX_VALUE;

  /** The sequence of the newest chunk that is not an update. */
  private long rowsSequence;

  /** The chunks whose delay has not elapsed, including those that were sent early. */
  private int delayedChunkCount;

  private boolean isReading;

  /** The read in progress waits for the store to take a newer state than the transfer's first. */
  private boolean isReplacingState;

  private long readMs;
  private int waitTicks;
  private boolean isClosed;

  SnapshotSender(
      ShardIo shard,
      RaftNode node,
      ReplicaRows rows,
      Consumer<CorruptionException> onDamage,
      int receiverId,
      Runnable onClosed) {
    this.shard = shard;
    this.node = node;
    this.rows = rows;
    this.onDamage = onDamage;
    this.receiverId = receiverId;
    this.onClosed = onClosed;
    host = shard.loop.host;
    eventLoop = shard.loop.eventLoop;
    transferId = shard.loop.random.nextLong();
    term = node.getTerm();
    range = rows.getRange();
  }

  void sendOffer() {
    SnapshotOffer.Builder offer =
        SnapshotOffer.newBuilder()
            .setTransferId(transferId)
            .setTerm(term)
            .setUrgent(!node.isGroupAvailable())
            .setBaseIndex(node.getBaseIndex())
            .setCheckpoint(rows.describeState());
    sendMessage(PeerMessage.newBuilder().setSnapshotOffer(offer));
  }

  void onReply(SnapshotReply reply) {
    if (reply.getTransferId() != transferId
        || reply.getSequence() < acknowledgedSequence
        || reply.getSequence() > acknowledgedSequence + unacknowledgedMessages.size()) {
      return;
    }
    waitTicks = 0;
    if (reply.getSequence() == acknowledgedSequence) {
      return;
    }
    for (; acknowledgedSequence < reply.getSequence(); acknowledgedSequence++) {
      unacknowledgedMessages.removeFirst();
    }
    if (!reply.getAccepted() || acknowledgedSequence == lastSequence) {
      close();
    } else if (source != null) {
      fillWindow();
    } else if (rows.getRange().equals(range)) {
      source = createSource();
      advanceState(source);
    } else {
      close();
    }
  }

  /** Returns whether the receiver has answered the last chunk. */
  boolean isComplete() {
    return acknowledgedSequence == lastSequence;
  }

  void onTick() {
    if (isReplacingState) {
      // A state that waits for a throttled store is outdated again when it opens.
      host.backPressure.backgroundRate.recordUrgentWrite();
    }
    fillWindow();
    readMs = isReading ? readMs + host.settings.tickMs() : 0;
    if (readMs > MAX_READ_MS || host.storageHangs.hasTimedOut()) {
      close();
      return;
    }
    if (isReading || delayedChunkCount > 0) {
      SnapshotChunk.Builder keepAlive = SnapshotChunk.newBuilder().setTransferId(transferId);
      shard.sendMessage(receiverId, PeerMessage.newBuilder().setSnapshotChunk(keepAlive));
    }
    int electionTicks = host.settings.raft().electionTicks();
    waitTicks = unacknowledgedMessages.isEmpty() ? 0 : waitTicks + 1;
    boolean isOfferStale = acknowledgedSequence < 0 && node.getTerm() != term;
    if (isOfferStale || waitTicks >= TIMEOUT_COUNT * electionTicks) {
      close();
    } else if (waitTicks % electionTicks == 0) {
      // The receiver drops the chunks that follow a lost one.
      unacknowledgedMessages.forEach(message -> shard.sendMessage(receiverId, message));
    }
  }

  /** Returns whether the receiver has accepted the offer. */
  boolean isStreaming() {
    return source != null;
  }

  long getNeededPosition() {
    return source == null ? EntryPositions.NO_POSITION : source.getNeededPosition();
  }

  void close() {
    if (isClosed) {
      return;
    }
    isClosed = true;
    if (source != null) {
      source.close();
    }
    onClosed.run();
  }

  private void advanceState(SnapshotSource advancedSource) {
    isReading = true;
    advancedSource.advanceState(() -> onChunksRead(List.of()));
  }

  private void fillWindow() {
    if (source == null || isReading || isClosed) {
      return;
    }
    if (source.isStateOutdated()) {
      // The changes must follow these chunks. The next rows still wait for their delay.
      sendThrottledChunks(readSequence);
    }
    if (readSequence >= lastSequence) {
      return;
    }
    ReplicationSettings.Snapshots settings = host.settings.snapshots();
    long inflightChunks = readSequence - acknowledgedSequence;
    int windowChunks =
        Math.max(1, settings.urgentWindowChunks() / (node.isGroupAvailable() ? 2 : 1));
    if (source.hasPendingChanges()) {
      // Changes must gain on the log.
      long windowBytes =
          host.settings.raft().getCatchUpWindowBytes() - inflightChunks * settings.chunkBytes();
      if (windowBytes > 0 && source.canReadChanges()) {
        isReading = true;
        source.readChanges(windowBytes, this::onChunksRead, this::close);
      }
    } else if (source.isStateOutdated() && (source.hasReadRows() || areRowsPending())) {
      // A state yields some rows unless earlier ones are pending, so the transfer ends.
      isReplacingState = true;
      advanceState(source);
    } else if (Math.max(inflightChunks, delayedChunkCount) < windowChunks) {
      isReading = true;
      source.readRows(windowChunks - inflightChunks, this::onChunksRead, this::close, onDamage);
    }
  }

  private boolean areRowsPending() {
    return delayedChunkCount > 0 || acknowledgedSequence < rowsSequence;
  }

  private void onChunksRead(List<SnapshotChunk.Builder> chunks) {
    isReading = false;
    isReplacingState = false;
    readMs = 0;
    if (!isClosed) {
      chunks.forEach(this::scheduleChunk);
      fillWindow();
    }
  }

  private void scheduleChunk(SnapshotChunk.Builder builder) {
    SnapshotChunk chunk = builder.setTransferId(transferId).setSequence(++readSequence).build();
    if (chunk.hasCheckpoint()) {
      lastSequence = readSequence;
    }
    host.metrics.snapshotBytes.increment(chunk.getSerializedSize());
    throttledChunks.add(chunk);
    long sequence = readSequence;
    if (chunk.getUpdate()) {
      sendThrottledChunks(sequence);
      return;
    }
    rowsSequence = sequence;
    delayedChunkCount++;
    eventLoop.scheduleNanos(
        host.snapshotThrottle.reserveBytes(
            chunk.getSerializedSize(), eventLoop.getMonotonicNanos(), !node.isGroupAvailable()),
        () -> {
          delayedChunkCount--;
          sendThrottledChunks(sequence);
          fillWindow();
        });
  }

  private void sendThrottledChunks(long maxSequence) {
    while (!throttledChunks.isEmpty() && throttledChunks.getFirst().getSequence() <= maxSequence) {
      sendMessage(PeerMessage.newBuilder().setSnapshotChunk(throttledChunks.removeFirst()));
    }
  }

  private void sendMessage(PeerMessage.Builder message) {
    if (!isClosed) {
      unacknowledgedMessages.add(message);
      shard.sendMessage(receiverId, message);
    }
  }

  private SnapshotSource createSource() {
    ShardLoop loop = shard.loop;
    SnapshotSource.Limits limits =
        new SnapshotSource.Limits(
            host.settings.snapshots().chunkBytes(),
            host.settings.maxBatchBytes(),
            host.checkpoints::getMaxRetainedBytes);
    return new SnapshotSource(
        rows, node, shard.log, host.storage, loop.eventLoop, limits, loop.random.nextLong());
  }
}
