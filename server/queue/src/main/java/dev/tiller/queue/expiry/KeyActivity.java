package dev.tiller.queue.expiry;

import dev.tiller.queue.ordering.KeyEntry;
import dev.tiller.queue.runtime.ShardRuntime;
import dev.tiller.queue.runtime.Tables;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import org.jspecify.annotations.Nullable;

/** Restarts the idle time of keys, and tells a sweep which of its reads may be outdated. */
public final class KeyActivity {
  private final ShardRuntime runtime;

  /** Non-null while a sweep works on a page. */
  private @Nullable LongSet changedRouteKeys;

  /** Creates an instance that is not tracking changes. */
  public KeyActivity(ShardRuntime runtime) {
    this.runtime = runtime;
  }

  /** Records a commit, whether or not it changes the state. */
  public void recordCommit(KeyEntry entry) {
    // The TTL setting cannot decide this, because another leader may have cached another value.
    if (!entry.isUnkeyed() && entry.queue.getCounts().getHasIdleStates()) {
      runtime.store.delete(entry.getRowKey().withTable(Tables.IDLE_STATE));
    }
    recordChange(entry.routeKey);
  }

  /** Makes a sweep skip the keys with {@code routeKey} if they are in its current page. */
  public void recordChange(long routeKey) {
    if (changedRouteKeys != null) {
      changedRouteKeys.add(routeKey);
    }
  }

  /** Returns a set that collects the route keys of changes until {@link #stopTracking}. */
  LongSet startTracking() {
    changedRouteKeys = new LongOpenHashSet();
    return changedRouteKeys;
  }

  void stopTracking() {
    changedRouteKeys = null;
  }
}
