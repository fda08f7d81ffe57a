package dev.tiller.protocol.routing;

import dev.tiller.protocol.wire.Hello;
import dev.tiller.transport.EventLoop;
import dev.tiller.transport.Network;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/**
 * One {@link ConnectionPool} per loop, which together have one connection per address, so that the
 * requests of all loops share frames. Thread-safe.
 */
public final class PoolGroup {
  private final List<ConnectionPool> pools;
  private final Map<String, ConnectionPool> ownersByAddress = new HashMap<>();

  /** Creates pools whose connections start with the frame from {@code helloSupplier}. */
  public PoolGroup(
      List<EventLoop> loops,
      Network network,
      Supplier<Hello> helloSupplier,
      RouterSettings settings) {
    pools =
        loops.stream()
            .map(loop -> new ConnectionPool(loop, network, helloSupplier, settings, this))
            .toList();
  }

  /** Returns the pool that belongs to the loop at {@code loopIndex}. */
  public ConnectionPool getPool(int loopIndex) {
    return pools.get(loopIndex);
  }

  /** Returns the pool that connects to {@code address}. New addresses go to the pools in turn. */
  synchronized ConnectionPool assignOwner(String address) {
    return ownersByAddress.computeIfAbsent(
        address, unused -> pools.get(ownersByAddress.size() % pools.size()));
  }
}
