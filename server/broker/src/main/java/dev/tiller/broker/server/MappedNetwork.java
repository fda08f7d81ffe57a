package dev.tiller.broker.server;

import dev.tiller.transport.AddressResolver;
import dev.tiller.transport.Connection;
import dev.tiller.transport.ConnectionHandler;
import dev.tiller.transport.EventLoop;
import dev.tiller.transport.Network;
import dev.tiller.transport.netty.NettyTransport;
import java.util.List;
import java.util.function.Function;

/** A view of {@code transport} whose outgoing connections use {@code resolver}. */
record MappedNetwork(NettyTransport transport, AddressResolver resolver) implements Network {
  @Override
  public Connection connect(EventLoop loop, String address, ConnectionHandler handler) {
    return transport.connect(loop, address, handler, resolver);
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
    return transport.listen(address, loops, acceptor);
  }
}
