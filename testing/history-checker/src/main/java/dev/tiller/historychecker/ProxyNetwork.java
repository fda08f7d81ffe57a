package dev.tiller.historychecker;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * One TCP proxy per (source node, destination broker). Each JVM's hosts file resolves the
 * advertised host name to its own loopback address, which identifies the source without terminating
 * TLS. Node 0 is the harness, and nodes from 1 are the brokers.
 */
final class ProxyNetwork {
  record Link(int source, int destination) {}

  private record Connection(Link link, Socket inbound, Socket outbound) {}

  private final Set<Connection> connections = ConcurrentHashMap.newKeySet();
  private volatile Set<Link> blockedLinks = Set.of();
  private volatile boolean resetting;
  private volatile boolean matchingInitiator;

  static String getProxyHost(int sourceNode) {
    return "127.0.0." + (100 + sourceNode);
  }

  void startProxy(Link link, int advertisedPort, int listenPort) throws IOException {
    ServerSocket server = new ServerSocket();
    server.setReuseAddress(true);
    server.bind(new InetSocketAddress(getProxyHost(link.source()), advertisedPort), 512);
    startDaemon(
        () -> {
          try (server) {
            while (true) {
              Connection connection = new Connection(link, server.accept(), new Socket());
              startDaemon(() -> serveConnection(connection, listenPort));
            }
          } catch (IOException exception) {
            throw new IllegalStateException("accept failed for " + link, exception);
          }
        });
  }

  /**
   * Closes the connections of {@code links} if {@code reset}; otherwise delays their bytes until
   * unblocked.
   */
  synchronized void setBlockedLinks(Set<Link> links, boolean reset) {
    setBlockedLinks(links, reset, false);
  }

  /**
   * With {@code byInitiator}, a link selects both directions of the connections that its source
   * opens, like a stateful firewall.
   */
  synchronized void setBlockedLinks(Set<Link> links, boolean reset, boolean byInitiator) {
    matchingInitiator = byInitiator;
    resetting = reset;
    blockedLinks = Set.copyOf(links);
    if (reset) {
      connections.stream()
          .filter(connection -> links.contains(connection.link()))
          .forEach(this::closeConnection);
    }
    notifyAll();
  }

  private void serveConnection(Connection connection, int listenPort) {
    connections.add(connection);
    Link link = connection.link();
    if (resetting && blockedLinks.contains(link)) {
      closeConnection(connection);
      return;
    }
    try {
      connection
          .outbound()
          .connect(new InetSocketAddress(InetAddress.getLoopbackAddress(), listenPort), 5000);
      connection.inbound().setTcpNoDelay(true);
      connection.outbound().setTcpNoDelay(true);
    } catch (IOException brokerDown) {
      closeConnection(connection);
      return;
    }
    Link reverseLink = new Link(/* source= */ link.destination(), /* destination= */ link.source());
    startDaemon(
        () -> copyBytes(connection, reverseLink, connection.outbound(), connection.inbound()));
    copyBytes(connection, link, connection.inbound(), connection.outbound());
  }

  private void copyBytes(Connection connection, Link direction, Socket source, Socket destination) {
    byte[] buffer = new byte[32768];
    try {
      while (true) {
        int byteCount = source.getInputStream().read(buffer);
        if (isBlocked(connection, direction)) {
          waitUntilUnblocked(connection, direction);
        }
        if (byteCount < 0) {
          return;
        }
        destination.getOutputStream().write(buffer, 0, byteCount);
      }
    } catch (IOException | InterruptedException closed) {
      // Either peer may close its socket at any time.
    } finally {
      closeConnection(connection);
    }
  }

  private boolean isBlocked(Connection connection, Link direction) {
    return blockedLinks.contains(matchingInitiator ? connection.link() : direction);
  }

  private synchronized void waitUntilUnblocked(Connection connection, Link direction)
      throws InterruptedException {
    while (isBlocked(connection, direction)) {
      wait();
    }
  }

  private void closeConnection(Connection connection) {
    connections.remove(connection);
    for (Socket socket : new Socket[] {connection.inbound(), connection.outbound()}) {
      try {
        socket.close();
      } catch (IOException alreadyClosed) {
        // The descriptor is released in either case.
      }
    }
  }

  private static void startDaemon(Runnable task) {
    Thread thread = new Thread(null, task, "proxy", 256 * 1024);
    thread.setDaemon(true);
    thread.start();
  }
}
