package dev.tiller.replication;

import dev.tiller.replication.format.PeerFrame;
import dev.tiller.replication.format.PeerMessage;
import dev.tiller.shard.DiskReserve;
import dev.tiller.transport.EventLoop;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import java.util.ArrayDeque;

/**
 * Combines one loop's messages into one frame per peer and iteration. Messages wait for a congested
 * link up to a limit of bytes and time, because Raft recovers from a loss by sending its whole
 * window again. Owned by that loop.
 */
final class PeerOutbox {
  private static final int RETRY_INTERVAL_MS = 1;

  /** Entries for a congested link are dropped once this many Raft windows wait for it. */
  private static final int MAX_QUEUED_WINDOWS = 3;

  /** Ticks without a writable link after which its messages are dropped. */
  private static final int CONGESTION_TIMEOUT_TICKS = 3;

  private static final class PeerQueue {
    final ArrayDeque<PeerMessage> messages = new ArrayDeque<>();
    long sizeBytes;
    int congestedMs;
  }

  private final HostContext host;
  private final int loopIndex;
  private final EventLoop eventLoop;
  private final PeerLink link;
  private final Int2ObjectLinkedOpenHashMap<PeerQueue> queues = new Int2ObjectLinkedOpenHashMap<>();
  private boolean isRetryScheduled;

  PeerOutbox(HostContext host, int loopIndex) {
    this.host = host;
    this.loopIndex = loopIndex;
    this.eventLoop = host.environment.loops().get(loopIndex);
    this.link = host.environment.peerLink();
  }

  void addMessage(int brokerId, PeerMessage message) {
    PeerQueue queue = queues.get(brokerId);
    if (queue == null) {
      queue = new PeerQueue();
      queues.put(brokerId, queue);
    }
    // Heartbeats and acknowledgements are small, and losing them would stall other shards.
    if (queue.sizeBytes >= MAX_QUEUED_WINDOWS * host.settings.raft().maxInflightBytes()
        && message.getRaft().getAppendRequest().getEntriesCount() > 0
        && !link.isWritable(loopIndex, brokerId)) {
      host.metrics.droppedMessages.increment();
      return;
    }
    queue.messages.add(message);
    queue.sizeBytes += message.getSerializedSize();
  }

  void sendFrames() {
    for (int count = queues.size(); count > 0; count--) {
      int brokerId = queues.firstIntKey();
      PeerQueue queue = queues.removeFirst();
      while (!queue.messages.isEmpty() && link.isWritable(loopIndex, brokerId)) {
        sendFrame(brokerId, queue);
      }
      if (queue.congestedMs >= CONGESTION_TIMEOUT_TICKS * host.settings.tickMs()) {
        host.metrics.droppedMessages.increment(queue.messages.size());
      } else if (!queue.messages.isEmpty()) {
        queues.put(brokerId, queue);
      }
    }
    if (!queues.isEmpty() && !isRetryScheduled) {
      isRetryScheduled = true;
      eventLoop.schedule(RETRY_INTERVAL_MS, this::retryCongestedLinks);
    }
  }

  private void retryCongestedLinks() {
    isRetryScheduled = false;
    queues.values().forEach(queue -> queue.congestedMs += RETRY_INTERVAL_MS);
    sendFrames();
  }

  private void sendFrame(int brokerId, PeerQueue queue) {
    PeerFrame.Builder frame =
        PeerFrame.newBuilder()
            .setDrainBytesPerMs(host.getShardDrainBytesPerMs())
            .setDiskReserveLow(host.disk.isReserveLow())
            .setDiskReserveExhausted(host.disk.getReserve() == DiskReserve.EXHAUSTED);
    long frameBytes = 0;
    while (!queue.messages.isEmpty() && frameBytes < host.settings.maxBatchBytes()) {
      PeerMessage message = queue.messages.removeFirst();
      frame.addMessages(message);
      frameBytes += message.getSerializedSize();
    }
    queue.sizeBytes -= frameBytes;
    queue.congestedMs = 0;
    link.send(loopIndex, brokerId, frame.build());
    host.metrics.sentFrames.increment();
  }
}
