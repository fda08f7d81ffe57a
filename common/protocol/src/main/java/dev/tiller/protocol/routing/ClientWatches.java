package dev.tiller.protocol.routing;

import dev.tiller.protocol.wire.LeaderChange;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * A client's watches of leader changes. They are at two replicas of a shard that the client uses,
 * and so in different zones. A lost watch is replaced only on demand, so an idle client does not
 * reconnect. Owned by the pool's loop.
 */
final class ClientWatches implements LeaderChangeFeed.Sources {
  private static final int WATCH_COUNT = 2;

  private final ConnectionPool pool;
  private final RoutingTable table;
  private final LeaderChangeFeed feed;
  private List<Integer> candidateIds = List.of();

  ClientWatches(ConnectionPool pool, RoutingTable table, Consumer<LeaderChange> listener) {
    this.pool = pool;
    this.table = table;
    feed = new LeaderChangeFeed(pool, this, listener);
  }

  /**
   * Starts missing watches at the replicas of {@code shard}, and returns whether none is missing.
   */
  boolean tryCompleteWatches(ShardLocation shard) {
    if (feed.getWatchCount() < WATCH_COUNT && shard.getReplicaIds().size() > 1) {
      candidateIds = shard.getReplicaIds();
      feed.updateWatches();
    }
    return feed.getWatchCount() == WATCH_COUNT;
  }

  /** Keeps {@code watchedAddresses}, and prefers brokers that need no new connection. */
  @Override
  public Collection<String> selectAddresses(Set<String> watchedAddresses) {
    Stream<String> candidates =
        candidateIds.stream()
            .map(table::findAddress)
            .filter(Objects::nonNull)
            .sorted(Comparator.comparing(address -> !pool.isConnected(address)))
            .filter(address -> !pool.isUnreachable(address));
    return watchedAddresses.size() == WATCH_COUNT
        ? watchedAddresses
        : Stream.concat(watchedAddresses.stream(), candidates)
            .distinct()
            .limit(WATCH_COUNT)
            .toList();
  }

  @Override
  public boolean needsPings() {
    return false;
  }
}
