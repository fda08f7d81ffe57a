package dev.tiller.broker.request;

import dev.tiller.transport.EventLoop;
import java.util.LinkedHashSet;
import java.util.Set;

/**
 * Closes the connections of revoked tokens, which ends their subscriptions and waiting calls. Owned
 * by the connections' loop.
 */
final class RevocationMonitor {
  private static final int POLL_INTERVAL_MS = 1000;

  private final EventLoop loop;
  private final Set<RequestConnection> connections = new LinkedHashSet<>();

  /**
   * These stay open for one more interval, so that their pending requests get a definite answer.
   */
  private final Set<RequestConnection> revokedConnections = new LinkedHashSet<>();

  private boolean pollScheduled;

  RevocationMonitor(EventLoop loop) {
    this.loop = loop;
  }

  void addConnection(RequestConnection connection) {
    connections.add(connection);
    schedulePoll();
  }

  void removeConnection(RequestConnection connection) {
    connections.remove(connection);
  }

  private void schedulePoll() {
    if (!pollScheduled && !connections.isEmpty()) {
      pollScheduled = true;
      loop.schedule(POLL_INTERVAL_MS, this::pollConnections);
    }
  }

  private void pollConnections() {
    pollScheduled = false;
    revokedConnections.forEach(RequestConnection::closeAsRevoked);
    revokedConnections.clear();
    connections.stream()
        .filter(connection -> connection.getPrincipal().isRevoked())
        .forEach(revokedConnections::add);
    schedulePoll();
  }
}
