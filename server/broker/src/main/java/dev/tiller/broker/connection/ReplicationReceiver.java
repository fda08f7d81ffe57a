package dev.tiller.broker.connection;

import dev.tiller.protocol.wire.ConnectionStatus;
import dev.tiller.replication.ReplicaHost;
import dev.tiller.transport.Connection;
import dev.tiller.transport.buffer.SharedBuffer;

/** The receiving end of one of a peer's {@link ReplicationLinks}. */
public final class ReplicationReceiver implements FrameReceiver {
  private final Connection connection;
  private final int peerId;
  private final ReplicaHost host;
  private long nextConfirmationMs = Long.MIN_VALUE;

  public ReplicationReceiver(Connection connection, int peerId, ReplicaHost host) {
    this.connection = connection;
    this.peerId = peerId;
    this.host = host;
  }

  @Override
  public void onFrame(SharedBuffer frame) {
    host.onPeerFrame(connection.getLoop(), peerId, frame);
    long nowMs = connection.getLoop().getMonotonicMs();
    if (nowMs >= nextConfirmationMs) {
      nextConfirmationMs = nowMs + ReplicationLinks.CONFIRMATION_INTERVAL_MS;
      connection.send(ConnectionStatus.getDefaultInstance());
    }
  }

  @Override
  public void onSlowFrame() {
    host.onSlowTransfer(peerId);
  }

  @Override
  public void onClosed() {
    host.onPeerReset(peerId);
  }
}
