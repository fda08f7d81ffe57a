package dev.tiller.queue.ordering;

import com.google.protobuf.ByteString;
import dev.tiller.queue.runtime.ShardRuntime;
import dev.tiller.queue.runtime.Tables;
import dev.tiller.shard.RowKey;
import dev.tiller.shard.RowLookup;
import dev.tiller.shard.RowStore;
import dev.tiller.transport.buffer.SharedBuffer;
import org.jspecify.annotations.Nullable;

/** Reads and writes the application state of keys, through the loop's {@link StateCache}. */
public final class KeyStates {
  private final ShardRuntime runtime;
  private final KeyTable keys;
  private final int cacheNamespace;
  private @Nullable ByteString foundState;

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
    if (findState(entry)) {
      callback.onRead(foundState);
    } else {
      runtime.metrics.stateCacheMisses.increment();
      runtime.store.get(
          getRowKey(entry),
          state -> {
            runtime.stateCache.putState(cacheNamespace, entry.getRowKey(), state);
            callback.onRead(state);
          });
    }
  }

  /** Returns whether the key's newest state, or its absence, is in memory. */
  public boolean findState(KeyEntry entry) {
    foundState = null;
    if (entry.unkeyed
        || !entry.queue.counts.getHasStates()
        || runtime.stateCache.readState(
            cacheNamespace, entry.getRowKey(), state -> foundState = state)) {
      return true;
    }
    entry.beginLookup(runtime.store, Tables.STATE);
    RowLookup result = runtime.store.endLookup();
    foundState =
        result == RowLookup.FOUND ? runtime.store.getFoundValue().copyToByteString() : null;
    return result != RowLookup.NOT_IN_MEMORY;
  }

  /** Returns the state that the last {@link #findState} found. */
  public @Nullable SharedBuffer getFoundState() {
    return foundState == null ? null : SharedBuffer.copyOf(foundState);
  }

  /** Replaces the state of a key, or deletes it if {@code newState} is null. */
  public void writeState(KeyEntry entry, @Nullable SharedBuffer newState) {
    ByteString state = newState == null ? null : newState.copyToByteString();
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
    keys.markDirty(entry);
    runtime.stateCache.putState(cacheNamespace, entry.getRowKey(), state);
  }

  private static RowKey getRowKey(KeyEntry entry) {
    return new RowKey(Tables.STATE, entry.routeKey, entry.wrapKey());
  }
}
