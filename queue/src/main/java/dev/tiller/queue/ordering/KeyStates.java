package dev.tiller.queue.ordering;

import com.google.protobuf.ByteString;
import dev.tiller.queue.runtime.ShardRuntime;
import dev.tiller.queue.runtime.Tables;
import dev.tiller.shard.RowKey;
import dev.tiller.shard.RowStore;
import org.jspecify.annotations.Nullable;

/** Reads and writes the application state of keys, through the loop's {@link StateCache}. */
public final class KeyStates {
  private final ShardRuntime runtime;
  private final KeyTable keys;
  private final int cacheNamespace;

  /** Creates an instance with nothing cached. */
  public KeyStates(ShardRuntime runtime, KeyTable keys) {
    this.runtime = runtime;
    this.keys = keys;
    cacheNamespace = runtime.stateCache.createNamespace();
  }

  /**
   * Passes the newest state of a suspended key, which no commit can change, to {@code callback},
   * which may run inline.
   */
  public void readState(KeyEntry entry, RowStore.ReadCallback callback) {
    UncommittedWrites writes = entry.uncommittedWrites;
    if (entry.unkeyed || !entry.queue.counts.getHasStates()) {
      callback.onRead(null);
    } else if (writes != null && writes.stateWritten) {
      callback.onRead(writes.state);
    } else if (!runtime.stateCache.readState(cacheNamespace, entry.getRowKey(), callback)) {
      runtime.metrics.stateCacheMisses.increment();
      runtime.store.get(
          getRowKey(entry),
          state -> {
            runtime.stateCache.putState(cacheNamespace, entry.getRowKey(), state);
            callback.onRead(state);
          });
    }
  }

  /** Replaces the state of a key, or deletes it if {@code state} is null. */
  public void writeState(KeyEntry entry, @Nullable ByteString state) {
    if (state == null) {
      runtime.store.delete(getRowKey(entry));
    } else {
      runtime.store.put(getRowKey(entry), state);
      int maxStateBytes = Math.max(entry.queue.getMaxStateBytes(), state.size());
      keys.getQueues().editCounts(entry.queue).setHasStates(true).setMaxStateBytes(maxStateBytes);
    }
    if (entry.lease != null) {
      entry.lease.stateChanged = true;
    }
    UncommittedWrites writes = keys.markDirty(entry);
    writes.stateWritten = true;
    writes.state = state;
    runtime.stateCache.putState(cacheNamespace, entry.getRowKey(), state);
  }

  private static RowKey getRowKey(KeyEntry entry) {
    return new RowKey(Tables.STATE, entry.routeKey, entry.wrapKey());
  }
}
