package dev.tiller.replication;

import dev.tiller.raft.RaftMessage.AppendRequest;
import dev.tiller.replication.peer.PeerFrameWriter;
import dev.tiller.replication.peer.ShardMessage;
import dev.tiller.transport.EventLoop;
import dev.tiller.transport.buffer.BufferPool;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import java.util.ArrayDeque;

/**
 * Combines one loop's messages into one frame per peer and iteration. Messages wait for a congested
 * link up to a limit of bytes and time, because Raft recovers from a loss by sending its whole
 * window again. Owned by that loop.
 */
final class PeerSendQueue {
  private static final int RETRY_INTERVAL_MS = 1;

  /** Leaders send no entries to a congested link for which this many Raft windows wait. */
  private static final int MAX_PERMITTED_WINDOWS = 2;

  /**
   * Entries for a congested link are dropped once this many Raft windows wait for it. Only deferred
   * ones, which got their {@link SendPermits permit} earlier, reach this limit.
   */
  private static final int MAX_QUEUED_WINDOWS = 3;

  /** Ticks without a writable link after which its messages are dropped. */
  private static final int CONGESTION_TIMEOUT_TICKS = 3;

  private static final class PeerQueue {
    final ArrayDeque<PeerFrameWriter> frames = new ArrayDeque<>(1);
    long sizeBytes;
    int congestedMs;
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
    return MAX_PERMITTED_WINDOWS * host.settings.raft().maxInflightBytes()
        - getQueuedBytes(brokerId);
  }

  boolean isFull(int brokerId) {
    return getFreeBytes(brokerId) <= 0 && !link.isWritable(loopIndex, brokerId);
  }

  boolean shouldDropEntries(int brokerId) {
    return getQueuedBytes(brokerId) >= MAX_QUEUED_WINDOWS * host.settings.raft().maxInflightBytes()
        && !link.isWritable(loopIndex, brokerId);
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
      while (!queue.frames.isEmpty() && link.isWritable(loopIndex, brokerId)) {
        sendFrame(brokerId, queue);
      }
      if (queue.congestedMs >= CONGESTION_TIMEOUT_TICKS * host.settings.tickMs()) {
        for (PeerFrameWriter frame : queue.frames) {
          host.metrics.droppedMessages.increment(frame.getMessageCount());
          frame.discard();
        }
      } else if (!queue.frames.isEmpty()) {
        queues.put(brokerId, queue);
      }
    }
    if (!queues.isEmpty() && !isRetryScheduled) {
      isRetryScheduled = true;
      eventLoop.schedule(RETRY_INTERVAL_MS, this::retryCongestedLinks);
    }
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
