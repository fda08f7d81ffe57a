package dev.tiller.protocol.routing;

import dev.tiller.protocol.wire.Hello;

/** The connecting side's part of each handshake. */
public interface Handshake {
  /** Returns the first frame of a connection. Once its cluster ID is set, that never changes. */
  Hello createHello();

  /** Reports the cluster of a broker that has accepted a Hello. */
  default void onAccepted(String clusterId) {}
}
