package dev.tiller.replication;

import dev.tiller.replication.format.PeerFrame;
import dev.tiller.replication.format.PeerMessage;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;

/** Combines one loop's messages into one frame per peer and iteration. Owned by that loop. */
final class PeerOutbox {
  private static final class OpenFrame {
    final PeerFrame.Builder builder = PeerFrame.newBuilder();
    long sizeBytes;
  }

  private final HostContext host;
  private final int loopIndex;
  private final PeerLink link;
  private final Int2ObjectLinkedOpenHashMap<OpenFrame> frames = new Int2ObjectLinkedOpenHashMap<>();

  PeerOutbox(HostContext host, int loopIndex) {
    this.host = host;
    this.loopIndex = loopIndex;
    this.link = host.environment.peerLink();
  }

  void addMessage(int brokerId, PeerMessage message) {
    OpenFrame frame = frames.get(brokerId);
    if (frame == null) {
      frame = new OpenFrame();
      frames.put(brokerId, frame);
    }
    frame.builder.addMessages(message);
    frame.sizeBytes += message.getSerializedSize();
    if (frame.sizeBytes >= host.settings.maxBatchBytes()) {
      sendFrame(brokerId);
    }
  }

  void sendFrames() {
    while (!frames.isEmpty()) {
      sendFrame(frames.firstIntKey());
    }
  }

  private void sendFrame(int brokerId) {
    PeerFrame.Builder frame = frames.remove(brokerId).builder;
    if (link.isWritable(loopIndex, brokerId)) {
      link.send(loopIndex, brokerId, frame.setDiskFull(host.disk.isFull()).build());
      host.metrics.sentFrames.increment();
    } else {
      host.metrics.droppedMessages.increment(frame.getMessagesCount());
    }
  }
}
