package dev.tiller.localcluster;

import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ThreadLocalRandom;

/** Chooses the pair of loopback ports on which a broker listens. */
public final class Ports {
  static final String HOST = "127.0.0.1";
  static final int BROKER_STRIDE = 10;

  // Below the ephemeral range, so that no outgoing connection takes the port of a stopped broker.
  private static final int MIN_PORT = 10_000;
  private static final int MAX_PORT = 32_000;
  private static final int MAX_ATTEMPTS = 1000;

  /** Keeps the sockets reachable, because the garbage collector would close them. */
  private static final List<DatagramSocket> RESERVATIONS = new CopyOnWriteArrayList<>();

  private Ports() {}

  /**
   * Returns an even port that is free, as is its successor. Until this JVM exits, no other call in
   * any process returns that port, so it stays available while its broker is stopped.
   */
  public static int reserveFreePair() {
    for (int attempt = 0; attempt < MAX_ATTEMPTS; attempt++) {
      int port = 2 * ThreadLocalRandom.current().nextInt(MIN_PORT / 2, MAX_PORT / 2);
      if (isFreePair(port) && tryReservePort(port)) {
        return port;
      }
    }
    throw new IllegalStateException("no free ports between " + MIN_PORT + " and " + MAX_PORT);
  }

  public static boolean isFreePair(int port) {
    return isFree(port) && isFree(port + 1);
  }

  static void requireFreePair(int port) {
    if (!isFreePair(port)) {
      throw new IllegalStateException("port " + port + " or " + (port + 1) + " is in use");
    }
  }

  /** Binds the UDP port with the same number, which serves as a lock between processes. */
  private static boolean tryReservePort(int port) {
    try {
      RESERVATIONS.add(new DatagramSocket(port, InetAddress.getLoopbackAddress()));
      return true;
    } catch (IOException e) {
      return false;
    }
  }

  private static boolean isFree(int port) {
    // A child process that another thread is starting briefly inherits this socket. If it listened,
    // it would keep the port in use after this method returns.
    try (Socket socket = new Socket()) {
      socket.setReuseAddress(true);
      socket.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), port));
      return true;
    } catch (IOException e) {
      return false;
    }
  }
}
