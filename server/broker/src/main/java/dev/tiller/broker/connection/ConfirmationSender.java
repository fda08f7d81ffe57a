package dev.tiller.broker.connection;

import dev.tiller.protocol.wire.ConnectionStatus;
import dev.tiller.transport.Connection;

/**
 * Confirms to one of a peer's {@link ReplicationLinks} that its frames arrive, at most once per
 * interval. A confirmation follows every frame: if the last one before an idle period stayed
 * unconfirmed, the peer would close the link at its next frame, which is usually a vote request.
 * Owned by the connection's loop.
 */
final class ConfirmationSender {
  private final Connection connection;
  private long nextConfirmationMs = Long.MIN_VALUE;
  private boolean isConfirmationScheduled;

  ConfirmationSender(Connection connection) {
    this.connection = connection;
  }

  void confirmFrame() {
    if (isConfirmationScheduled) {
      return;
    }
    long nowMs = connection.getLoop().getMonotonicMs();
    if (nowMs >= nextConfirmationMs) {
      sendConfirmation();
    } else {
      isConfirmationScheduled = true;
      connection.getLoop().schedule(nextConfirmationMs - nowMs, this::sendDelayedConfirmation);
    }
  }

  /** The connection may have moved to another loop since the timer was scheduled. */
  private void sendDelayedConfirmation() {
    connection.getLoop().execute(this::sendConfirmation);
  }

  private void sendConfirmation() {
    isConfirmationScheduled = false;
    nextConfirmationMs =
        connection.getLoop().getMonotonicMs() + ReplicationLinks.CONFIRMATION_INTERVAL_MS;
    connection.send(ConnectionStatus.getDefaultInstance());
  }
}
