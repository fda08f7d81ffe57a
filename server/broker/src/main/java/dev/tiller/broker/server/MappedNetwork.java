package dev.tiller.broker.server;

import dev.tiller.transport.AddressResolver;
import dev.tiller.transport.Connection;
import dev.tiller.transport.ConnectionHandler;
import dev.tiller.transport.EventLoop;
import dev.tiller.transport.LocalConnection;
import dev.tiller.transport.Network;
import dev.tiller.transport.netty.NettyTransport;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A view of a transport that maps the broker's own address to its listener. The transport's loops
 * reach that without a socket. Thread-safe.
 */
final class MappedNetwork implements Network {
  private final NettyTransport transport;
  private final String ownAddress;
  private final AddressResolver resolver;
  private volatile @Nullable Function<Connection, ConnectionHandler> localAcceptor;

  /** {@code resolver} serves all outgoing sockets. */
  MappedNetwork(NettyTransport transport, String ownAddress, AddressResolver resolver) {
    this.transport = transport;
    this.ownAddress = ownAddress;
    this.resolver = resolver;
  }

  @Override
  public Connection connect(EventLoop loop, String address, ConnectionHandler handler) {
    Function<Connection, ConnectionHandler> acceptor = localAcceptor;
    return acceptor != null && address.equals(ownAddress) && transport.getLoops().contains(loop)
        ? LocalConnection.connect(loop, handler, acceptor)
        : transport.connect(loop, address, handler, resolver);
  }

  @Override
  public void prefetchAddress(String address) {
    transport.prefetchAddress(address);
  }

  @Override
  public Network getUnmappedNetwork() {
    return transport;
  }

  @Override
  public Listener listen(
      String address, List<EventLoop> loops, Function<Connection, ConnectionHandler> acceptor) {
    Listener listener = transport.listen(address, loops, acceptor);
    localAcceptor = acceptor;
    return () -> {
      localAcceptor = null;
      listener.close();
    };
  }
}
