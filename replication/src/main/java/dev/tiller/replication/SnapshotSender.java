package dev.tiller.replication;

import dev.tiller.replication.format.PeerMessage;
import dev.tiller.replication.format.ShardCheckpoint;
import dev.tiller.replication.format.SnapshotChunk;
import dev.tiller.replication.format.SnapshotOffer;
import dev.tiller.replication.format.SnapshotReply;
import dev.tiller.replication.store.SnapshotReader;
import dev.tiller.shard.KeyRange;
import dev.tiller.transport.EventLoop;
import org.jspecify.annotations.Nullable;

/**
 * Streams one snapshot with one chunk in flight, which bounds the memory of both sides. The offer
 * costs nothing; the checkpoint is taken only once it is accepted. Owned by the shard's loop.
 */
final class SnapshotSender {
  /** Election timeouts without progress after which either side ends a transfer. */
  static final int TIMEOUT_COUNT = 5;

  private final Replica replica;
  private final HostContext host;
  private final EventLoop eventLoop;
  private final int receiverId;
  private final Runnable onClosed;
  private final long transferId;
  private final long term;
  private final KeyRange range;
  private @Nullable SnapshotReader reader;
  private PeerMessage.@Nullable Builder unacknowledgedMessage;
  private long sequence;
  private int waitTicks;
  private boolean isClosed;

  SnapshotSender(Replica replica, int receiverId, Runnable onClosed) {
    this.replica = replica;
    this.receiverId = receiverId;
    this.onClosed = onClosed;
    host = replica.shard.loop.host;
    eventLoop = replica.shard.loop.eventLoop;
    transferId = replica.shard.loop.random.nextLong();
    term = replica.node.getTerm();
    range = replica.rows.getRange();
  }

  void sendOffer() {
    SnapshotOffer.Builder offer =
        SnapshotOffer.newBuilder()
            .setTransferId(transferId)
            .setTerm(term)
            .setBaseIndex(replica.node.getBaseIndex())
            .setCheckpoint(replica.rows.describeState());
    sendMessage(PeerMessage.newBuilder().setSnapshotOffer(offer));
  }

  void onReply(SnapshotReply reply) {
    PeerMessage.Builder acknowledged = unacknowledgedMessage;
    if (reply.getTransferId() != transferId
        || reply.getSequence() != sequence
        || acknowledged == null) {
      return;
    }
    unacknowledgedMessage = null;
    if (!reply.getAccepted() || acknowledged.getSnapshotChunk().hasCheckpoint()) {
      close();
    } else if (reader != null) {
      readChunk(reader);
    } else if (replica.rows.getRange().equals(range)) {
      openReader();
    } else {
      close();
    }
  }

  void onTick() {
    int electionTicks = host.settings.raft().electionTicks();
    waitTicks = unacknowledgedMessage == null ? 0 : waitTicks + 1;
    if (replica.node.getTerm() != term || waitTicks >= TIMEOUT_COUNT * electionTicks) {
      close();
    } else if (unacknowledgedMessage != null && waitTicks % electionTicks == 0) {
      replica.shard.sendMessage(receiverId, unacknowledgedMessage);
    }
  }

  void close() {
    isClosed = true;
    if (reader != null) {
      host.storage.submitTask(reader::close);
    }
    onClosed.run();
  }

  private void openReader() {
    ShardCheckpoint checkpoint = replica.rows.describeState();
    replica.rows.writeCheckpoint();
    Runnable open =
        () -> {
          SnapshotReader opened =
              new SnapshotReader(host.storage.getStore().openSnapshot(), checkpoint);
          eventLoop.execute(() -> onReaderOpened(opened));
        };
    host.storage.getWriter().submitTask(open);
  }

  private void onReaderOpened(SnapshotReader opened) {
    if (isClosed) {
      host.storage.submitTask(opened::close);
    } else {
      reader = opened;
      readChunk(opened);
    }
  }

  private void readChunk(SnapshotReader source) {
    int chunkBytes = host.settings.snapshots().chunkBytes();
    host.storage.submitRead(() -> source.readChunk(chunkBytes), eventLoop, this::onChunkRead);
  }

  private void onChunkRead(SnapshotChunk.Builder rows) {
    SnapshotChunk chunk = rows.setTransferId(transferId).setSequence(++sequence).build();
    host.metrics.snapshotBytes.increment(chunk.getSerializedSize());
    eventLoop.scheduleNanos(
        host.snapshotThrottle.reserveBytes(
            chunk.getSerializedSize(), eventLoop.getMonotonicNanos()),
        () -> sendMessage(PeerMessage.newBuilder().setSnapshotChunk(chunk)));
  }

  private void sendMessage(PeerMessage.Builder message) {
    if (!isClosed) {
      unacknowledgedMessage = message;
      waitTicks = 0;
      replica.shard.sendMessage(receiverId, message);
    }
  }
}
