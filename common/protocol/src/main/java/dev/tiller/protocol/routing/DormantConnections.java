package dev.tiller.protocol.routing;

import dev.tiller.transport.EventLoop;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * The connections of a pool that have stopped their own pings, because a {@link LeaderChangeFeed}
 * would report the failure of their broker. They share one slow ping, which finds a failed link.
 * Owned by the pool's loop.
 */
final class DormantConnections {
  /** A ping takes three packets, so this keeps an idle client under two packets a second. */
  private static final int PING_INTERVAL_MS = 2500;

  private final EventLoop loop;
  private final Set<BrokerConnection> connections = new LinkedHashSet<>();
  private boolean pingScheduled;

  DormantConnections(EventLoop loop) {
    this.loop = loop;
  }

  void addConnection(BrokerConnection connection) {
    connections.add(connection);
    schedulePing();
  }

  /** Pings all others if the connection {@code timedOut}, since the cause may be on this side. */
  void onConnectionClosed(BrokerConnection connection, boolean timedOut) {
    connections.remove(connection);
    if (timedOut) {
      List.copyOf(connections).forEach(BrokerConnection::sendPing);
    }
  }

  private void schedulePing() {
    if (!pingScheduled) {
      pingScheduled = true;
      loop.schedule(PING_INTERVAL_MS, this::pingNextConnection);
    }
  }

  private void pingNextConnection() {
    pingScheduled = false;
    if (!connections.isEmpty()) {
      BrokerConnection connection = connections.iterator().next();
      connections.remove(connection);
      connection.sendPing();
      schedulePing();
    }
  }
}
