package dev.tiller.replication;

import dev.tiller.raft.RaftMessage;
import dev.tiller.raft.RaftMessage.AppendRequest;
import dev.tiller.raft.RaftMessage.AppendResponse;
import dev.tiller.raft.RaftMessage.VoteRequest;
import dev.tiller.raft.RaftMessage.VoteResponse;
import dev.tiller.replication.peer.PeerFrameWriter;
import dev.tiller.replication.peer.ShardMessage;
import dev.tiller.transport.EventLoop;
import dev.tiller.transport.buffer.BufferPool;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * Combines one loop's messages into one frame per peer and iteration. Messages wait for a congested
 * link up to a limit of bytes and time, because Raft recovers from a loss by sending its whole
 * window again. Owned by that loop.
 */
final class PeerSendQueue {
  private static final int RETRY_INTERVAL_MS = 1;

  /** Bounds the entries that leaders may read or send for a link at one time, in Raft windows. */
  private static final int MAX_PERMITTED_WINDOWS = 2;

  /**
   * Leaders send no entries to a congested link for which this many full requests wait, because
   * heartbeats and the entries of other shards wait behind them.
   */
  private static final int MAX_QUEUED_REQUESTS = 2;

  /**
   * Entries for a congested link are dropped once this many Raft windows wait for it. Only deferred
   * ones, which got their {@link SendPermits permit} earlier, reach this limit.
   */
  private static final int MAX_QUEUED_WINDOWS = 3;

  /**
   * Ticks without a writable link after which its messages are dropped. A socket accepts more bytes
   * only after it has sent a large part of its buffer, which can take seconds on a slow link.
   */
  private static final int CONGESTION_TIMEOUT_TICKS = 40;

  private static final class PeerQueue {
    final ArrayDeque<PeerFrameWriter> frames = new ArrayDeque<>(1);
    long sizeBytes;
    int congestedMs;

    /** Whether {@link #frames} has had to wait for the link. */
    boolean isBacklogged;

    /** The votes and acknowledgements that overtake {@link #frames}. */
    @Nullable PeerFrameWriter priorityFrame;
  }

  private final HostContext host;
  private final int loopIndex;
  private final EventLoop eventLoop;
  private final PeerLink link;
  private final int maxFrameBytes;
  private final Int2ObjectLinkedOpenHashMap<PeerQueue> queues = new Int2ObjectLinkedOpenHashMap<>();
  private boolean isRetryScheduled;

  PeerSendQueue(HostContext host, int loopIndex) {
    this.host = host;
    this.loopIndex = loopIndex;
    this.eventLoop = host.environment.loops().get(loopIndex);
    this.link = host.environment.peerLink();
    // The receiver of a frame that exceeds a slab must allocate it on the heap.
    maxFrameBytes = Math.min(host.settings.maxBatchBytes(), BufferPool.SLAB_BYTES);
  }

  /** Returns how many more bytes of entries should wait for the link to {@code brokerId}. */
  long getFreeBytes(int brokerId) {
    long maxBytes =
        isCongested(brokerId, 0)
            ? getMaxQueuedBytes()
            : MAX_PERMITTED_WINDOWS * host.settings.raft().maxInflightBytes();
    return maxBytes - getQueuedBytes(brokerId);
  }

  boolean isFull(int brokerId) {
    return isCongested(brokerId, getMaxQueuedBytes());
  }

  /** Leaves room beyond {@link #isFull} for entries that have been read with a permit. */
  boolean canRenewPermit(int brokerId) {
    return !isCongested(brokerId, 2 * getMaxQueuedBytes()) && !shouldDropEntries(brokerId);
  }

  void addMessage(int brokerId, ShardMessage message) {
    int entryBytes =
        message instanceof ShardMessage.Raft raft
                && raft.message().body() instanceof AppendRequest request
            ? request.getSizeBytes()
            : 0;
    PeerQueue queue = queues.get(brokerId);
    if (queue == null) {
      queue = new PeerQueue();
      queues.put(brokerId, queue);
    }
    if (queue.isBacklogged && canOvertake(message)) {
      if (queue.priorityFrame == null) {
        queue.priorityFrame = new PeerFrameWriter();
      }
      queue.priorityFrame.addMessage(message);
      return;
    }
    // Heartbeats and acknowledgements are small, and losing them would stall other shards.
    if (entryBytes > 0 && shouldDropEntries(brokerId)) {
      host.metrics.droppedMessages.increment();
      return;
    }
    PeerFrameWriter frame = queue.frames.peekLast();
    if (frame == null || frame.getSizeBytes() + entryBytes >= maxFrameBytes) {
      frame = new PeerFrameWriter();
      queue.frames.add(frame);
    } else {
      queue.sizeBytes -= frame.getSizeBytes();
    }
    frame.addMessage(message);
    queue.sizeBytes += frame.getSizeBytes();
  }

  void sendFrames() {
    for (int count = queues.size(); count > 0; count--) {
      int brokerId = queues.firstIntKey();
      PeerQueue queue = queues.removeFirst();
      if (queue.priorityFrame != null
          && (isExpired(queue) || link.isWritable(loopIndex, brokerId))) {
        queue.frames.addFirst(queue.priorityFrame);
        queue.sizeBytes += queue.priorityFrame.getSizeBytes();
        queue.priorityFrame = null;
      }
      while (!queue.frames.isEmpty() && link.isWritable(loopIndex, brokerId)) {
        sendFrame(brokerId, queue);
      }
      if (isExpired(queue)) {
        for (PeerFrameWriter frame : queue.frames) {
          host.metrics.droppedMessages.increment(frame.getMessageCount());
          frame.discard();
        }
      } else if (!queue.frames.isEmpty() || queue.priorityFrame != null) {
        queue.isBacklogged = true;
        queues.put(brokerId, queue);
      }
    }
    if (!queues.isEmpty() && !isRetryScheduled) {
      isRetryScheduled = true;
      eventLoop.schedule(RETRY_INTERVAL_MS, this::retryCongestedLinks);
    }
  }

  /** Excludes heartbeats, since a follower rejects one that precedes its shard's entries. */
  private static boolean canOvertake(ShardMessage message) {
    if (!(message instanceof ShardMessage.Raft raft)) {
      return false;
    }
    RaftMessage.Body body = raft.message().body();
    return body instanceof AppendResponse
        || body instanceof VoteRequest
        || body instanceof VoteResponse;
  }

  private boolean isExpired(PeerQueue queue) {
    return queue.congestedMs >= CONGESTION_TIMEOUT_TICKS * host.settings.tickMs();
  }

  private boolean shouldDropEntries(int brokerId) {
    return isCongested(brokerId, MAX_QUEUED_WINDOWS * host.settings.raft().maxInflightBytes());
  }

  /** A link that has just become writable is still congested until the queue has drained. */
  private boolean isCongested(int brokerId, long minQueuedBytes) {
    if (getQueuedBytes(brokerId) < minQueuedBytes) {
      return false;
    }
    PeerQueue queue = queues.get(brokerId);
    return (queue != null && queue.isBacklogged) || !link.isWritable(loopIndex, brokerId);
  }

  private long getMaxQueuedBytes() {
    return Math.min(
        (long) MAX_QUEUED_REQUESTS * host.settings.raft().maxAppendBytes(),
        MAX_PERMITTED_WINDOWS * host.settings.raft().maxInflightBytes());
  }

  private long getQueuedBytes(int brokerId) {
    PeerQueue queue = queues.get(brokerId);
    return queue == null ? 0 : queue.sizeBytes;
  }

  private void retryCongestedLinks() {
    isRetryScheduled = false;
    queues.values().forEach(queue -> queue.congestedMs += RETRY_INTERVAL_MS);
    sendFrames();
  }

  private void sendFrame(int brokerId, PeerQueue queue) {
    PeerFrameWriter frame = queue.frames.removeFirst();
    queue.sizeBytes -= frame.getSizeBytes();
    queue.congestedMs = 0;
    link.send(
        loopIndex,
        brokerId,
        frame.completeFrame(
            host.getShardDrainBytesPerMs(), host.disk.getReserve(), host.getReportedLogDelayMs()));
    frame.discard();
    host.metrics.sentFrames.increment();
  }
}
