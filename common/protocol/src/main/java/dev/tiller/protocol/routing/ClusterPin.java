package dev.tiller.protocol.routing;

import dev.tiller.protocol.wire.Hello;

/**
 * Binds a client to the first cluster that accepts one of its connections. Queue, shard and session
 * IDs are valid in other clusters too, where they mean something else. Owned by the pool's loop.
 */
public final class ClusterPin implements Handshake {
  private Hello hello;

  /** {@code hello} starts the connections, with the cluster's ID once that is known. */
  public ClusterPin(Hello hello) {
    this.hello = hello;
  }

  @Override
  public Hello createHello() {
    return hello;
  }

  @Override
  public void onAccepted(String clusterId) {
    if (hello.getClusterId().isEmpty()) {
      hello = hello.toBuilder().setClusterId(clusterId).build();
    }
  }
}
