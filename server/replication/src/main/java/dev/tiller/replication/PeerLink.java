package dev.tiller.replication;

import dev.tiller.transport.buffer.SharedBuffer;
import java.util.List;

/**
 * Carries frames to the {@link ReplicaHost#onPeerFrame} of other brokers. Frames may be lost. Each
 * method is called on the loop that {@code loopIndex} names.
 */
public interface PeerLink {
  /** Sends a borrowed frame, or drops it if the broker is unknown or unreachable. */
  void send(int loopIndex, int brokerId, List<SharedBuffer> frameParts);

  /** Returns false while so much is buffered for the broker that no frame should be sent. */
  boolean isWritable(int loopIndex, int brokerId);
}
