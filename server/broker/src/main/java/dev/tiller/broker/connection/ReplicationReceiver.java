package dev.tiller.broker.connection;

import dev.tiller.replication.ReplicaHost;
import dev.tiller.transport.Connection;
import dev.tiller.transport.buffer.SharedBuffer;

/** The receiving end of one of a peer's {@link ReplicationLinks}. */
public final class ReplicationReceiver implements FrameReceiver {
  private final Connection connection;
  private final int peerId;
  private final ReplicaHost host;
  private final PeerFailureDetector.PeerMonitor monitor;
  private final ConfirmationSender confirmationSender;

  public ReplicationReceiver(
      Connection connection, int peerId, ReplicaHost host, PeerFailureDetector detector) {
    monitor = detector.getMonitor(peerId);
    this.connection = connection;
    this.peerId = peerId;
    this.host = host;
    confirmationSender = new ConfirmationSender(connection);
  }

  @Override
  public void onFrame(SharedBuffer frame) {
    monitor.recordReceipt();
    host.onPeerFrame(connection.getLoop(), peerId, frame);
    confirmationSender.confirmFrame();
  }

  @Override
  public void onPartialFrame() {
    monitor.recordReceipt();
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
