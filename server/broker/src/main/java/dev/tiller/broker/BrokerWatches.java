package dev.tiller.broker;

import dev.tiller.protocol.routing.ConnectionPool;
import dev.tiller.protocol.routing.LeaderChangeFeed;
import dev.tiller.protocol.wire.BrokerRoute;
import dev.tiller.protocol.wire.LeaderChange;
import dev.tiller.protocol.wire.Routing;
import dev.tiller.transport.EventLoop;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/**
 * A broker's watches of leader changes. They are at the brokers 1, 2, 3, 4, 8, 12, 16, 32 and so on
 * after it in the ring of IDs. A change then reaches all of 1,000 brokers in five hops, on up to 15
 * paths. Owned by the control loop.
 */
final class BrokerWatches implements LeaderChangeFeed.Sources {
  private static final int RADIX = 4;

  private final EventLoop loop;
  private final LeaderChangeFeed feed;
  private List<String> addresses = List.of();

  BrokerWatches(EventLoop loop, ConnectionPool pool, Consumer<LeaderChange> listener) {
    this.loop = loop;
    feed = new LeaderChangeFeed(pool, this, listener);
  }

  /** Starts the missing watches, now and periodically. */
  void maintainWatches() {
    feed.updateWatches();
    loop.schedule(LeaderChangeFeed.UPDATE_INTERVAL_MS, this::maintainWatches);
  }

  void applyRouting(Routing routing, int ownId) {
    List<BrokerRoute> ring = new ArrayList<>(routing.getBrokersList());
    ring.sort(Comparator.comparingInt(BrokerRoute::getBrokerId));
    int ownIndex = ring.stream().map(BrokerRoute::getBrokerId).toList().indexOf(ownId);
    addresses = new ArrayList<>();
    for (int step = 1; ownIndex >= 0 && step < ring.size(); step *= RADIX) {
      for (int distance = step; distance < Math.min(ring.size(), step * RADIX); distance += step) {
        addresses.add(ring.get((ownIndex + distance) % ring.size()).getAddress());
      }
    }
  }

  @Override
  public Collection<String> selectAddresses(Set<String> watchedAddresses) {
    return addresses;
  }

  @Override
  public boolean needsPings() {
    return true;
  }
}
