package dev.tiller.transport;

import java.util.List;
import java.util.function.Function;

/** Opens connections to addresses of the form {@code host:port}. */
public interface Network {
  /** A bound address. */
  interface Listener extends AutoCloseable {
    /** Stops accepting. Accepted connections stay open. */
    @Override
    void close();
  }

  /** Starts to connect and returns at once. Call it on {@code loop}. */
  Connection connect(EventLoop loop, String address, ConnectionHandler handler);

  /** Starts to look up a host, so that a first connection to it can succeed without DNS. */
  default void prefetchAddress(String address) {}

  /** Returns this network without any mapping of the process's own address to its listener. */
  default Network getUnmappedNetwork() {
    return this;
  }

  /**
   * Binds {@code address} and spreads accepted connections over {@code loops}.
   *
   * @param acceptor creates the handler, on the connection's loop
   * @throws java.io.UncheckedIOException if the address cannot be bound
   */
  Listener listen(
      String address, List<EventLoop> loops, Function<Connection, ConnectionHandler> acceptor);
}
