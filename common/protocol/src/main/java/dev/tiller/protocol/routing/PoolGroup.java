package dev.tiller.protocol.routing;

import dev.tiller.transport.EventLoop;
import dev.tiller.transport.Network;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * One {@link ConnectionPool} per loop, which together have one connection per address, so that the
 * requests of all loops share frames. The first few addresses are exempt. Thread-safe.
 */
public final class PoolGroup {
  /** With so few peers each loop fills its own frames, and passing through another adds latency. */
  private static final int UNSHARED_ADDRESS_COUNT = 3;

  private final List<ConnectionPool> pools;
  private final Map<String, Integer> indexesByAddress = new HashMap<>();
  private int unsharedAddressCount = UNSHARED_ADDRESS_COUNT;

  /** Creates pools whose connections start with the frame from {@code handshake}. */
  public PoolGroup(
      List<EventLoop> loops, Network network, Handshake handshake, RouterSettings settings) {
    pools =
        loops.stream()
            .map(loop -> new ConnectionPool(loop, network, handshake, settings, this))
            .toList();
  }

  /** Returns the pool that belongs to the loop at {@code loopIndex}. */
  public ConnectionPool getPool(int loopIndex) {
    return pools.get(loopIndex);
  }

  /** Exempts no further address, because the cluster is known to be large. */
  synchronized void shareAllAddresses() {
    unsharedAddressCount = 0;
  }

  /** Returns the pool that connects {@code user} to {@code address}. The pools take turns. */
  synchronized ConnectionPool assignOwner(ConnectionPool user, String address) {
    int index = indexesByAddress.computeIfAbsent(address, unused -> indexesByAddress.size());
    return index < unsharedAddressCount ? user : pools.get(index % pools.size());
  }
}
