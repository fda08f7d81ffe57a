package dev.tiller.controller;

import dev.tiller.transport.Connection;
import dev.tiller.transport.ConnectionHandler;
import dev.tiller.transport.EventLoop;
import dev.tiller.transport.Network;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/** A network as seen by a process with its own hosts file. */
record ResolvingNetwork(Network network, Map<String, String> resolvedAddresses) implements Network {
  @Override
  public Connection connect(EventLoop loop, String address, ConnectionHandler handler) {
    return network.connect(loop, resolvedAddresses.getOrDefault(address, address), handler);
  }

  @Override
  public Listener listen(
      String address, List<EventLoop> loops, Function<Connection, ConnectionHandler> acceptor) {
    return network.listen(address, loops, acceptor);
  }
}
