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
  private boolean hasReceivedFrame;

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
    hasReceivedFrame = true;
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
    // A discarded attempt of a hedged connect carries only its Hello, and must depose no leader.
    if (hasReceivedFrame) {
      host.onPeerReset(peerId);
    }
  }
}
