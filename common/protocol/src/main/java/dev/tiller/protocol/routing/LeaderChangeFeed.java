package dev.tiller.protocol.routing;

import dev.tiller.protocol.Failures;
import dev.tiller.protocol.wire.LeaderChange;
import dev.tiller.protocol.wire.Request;
import dev.tiller.protocol.wire.Response;
import dev.tiller.protocol.wire.WatchLeaderChanges;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Keeps a {@code WatchLeaderChanges} pending at each of some brokers, and reports each change once.
 * Owned by the pool's loop. See {@code journal/failover.md}.
 */
public final class LeaderChangeFeed {
  /** Decides where the feed watches. */
  public interface Sources {
    /** Returns the addresses to watch, given those that have a pending watch. */
    Collection<String> selectAddresses(Set<String> watchedAddresses);

    /** Returns whether a connection that carries only a watch is pinged like any other. */
    boolean needsPings();
  }

  /** The shortest interval between two selections of sources. */
  public static final int UPDATE_INTERVAL_MS = 250;

  /** The delay after a broker has refused a watch, as it does below feature level 4. */
  private static final int REFUSAL_DELAY_MS = 5000;

  private final ConnectionPool pool;
  private final Sources sources;
  private final Consumer<LeaderChange> listener;
  private final Set<String> watchedAddresses = new LinkedHashSet<>();
  private final Map<Integer, Long> termsByShard = new HashMap<>();
  private long nextUpdateMs = Long.MIN_VALUE;

  /** Creates a feed that watches nothing before {@link #updateWatches}. */
  public LeaderChangeFeed(ConnectionPool pool, Sources sources, Consumer<LeaderChange> listener) {
    this.pool = pool;
    this.sources = sources;
    this.listener = listener;
  }

  /** Starts a watch at each selected address that has none, unless it was tried recently. */
  public void updateWatches() {
    long nowMs = pool.getLoop().getMonotonicMs();
    if (nowMs < nextUpdateMs) {
      return;
    }
    nextUpdateMs = nowMs + UPDATE_INTERVAL_MS;
    for (String address : sources.selectAddresses(watchedAddresses)) {
      if (watchedAddresses.add(address)) {
        sendWatch(address, 0);
      }
    }
  }

  int getWatchCount() {
    return watchedAddresses.size();
  }

  private void sendWatch(String address, long afterSequence) {
    pool.send(
        address,
        Request.newBuilder()
            .setWatchLeaderChanges(WatchLeaderChanges.newBuilder().setAfterSequence(afterSequence)),
        new ResponseHandler() {
          @Override
          public void onResponse(Response response) {
            onWatchEnded(address, response);
          }

          @Override
          public boolean canWaitWithoutPings() {
            return !sources.needsPings();
          }
        });
  }

  private void onWatchEnded(String address, Response response) {
    if (!response.hasLeaderChanges()) {
      watchedAddresses.remove(address);
      if (!Failures.isRetriable(response.getFailure().getCode())) {
        nextUpdateMs = pool.getLoop().getMonotonicMs() + REFUSAL_DELAY_MS;
      }
      return;
    }
    for (LeaderChange change : response.getLeaderChanges().getChangesList()) {
      if (change.getTerm() > termsByShard.getOrDefault(change.getShardId(), 0L)) {
        termsByShard.put(change.getShardId(), change.getTerm());
        listener.accept(change);
      }
    }
    if (sources.selectAddresses(watchedAddresses).contains(address)) {
      sendWatch(address, response.getLeaderChanges().getLastSequence());
    } else {
      watchedAddresses.remove(address);
    }
  }
}
