package dev.tiller.queue.ordering;

import com.google.protobuf.ByteString;
import dev.tiller.queue.runtime.AbsentRowDetector;
import dev.tiller.queue.runtime.ShardRuntime;
import dev.tiller.queue.runtime.StateCache;
import dev.tiller.queue.runtime.Tables;
import dev.tiller.shard.RowKey;
import dev.tiller.shard.RowLookup;
import dev.tiller.shard.RowStore;
import dev.tiller.transport.buffer.BufferWriter;
import dev.tiller.transport.buffer.SharedBuffer;
import io.micrometer.core.instrument.Counter;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads and writes the application state of keys, through the loop's {@link StateCache}. */
public final class KeyStates {
  private static final int TAIL_PREFETCH_PAGES = 16;
  private static final int MAX_DEFERRED_KEYS = 32;

  private final RowStore store;
  private final QueueTable queues;
  private final StateCache cache;
  private final int cacheNamespace;
  private final AbsentRowDetector absentStates;
  private final Counter cacheMisses;
  private final int maxPrefetchCount;
  private final int maxPrefetchedStateBytes;

  /** The reads whose results may be cached, by route key. A write removes the read of its key. */
  private final Long2ObjectOpenHashMap<StateRead> currentReads = new Long2ObjectOpenHashMap<>();

  /** The keys of {@link #prefetchState}, whose misses in the CPU's cache overlap in a group. */
  private final List<KeyEntry> deferredKeys = new ArrayList<>();

  private final long[] deferredHashes = new long[MAX_DEFERRED_KEYS];

  /** The last batch in which {@link #prefetchState} has found a state in memory. */
  private long deferringBatch;

  private @Nullable SharedBuffer foundState;

  /** Creates an instance with nothing cached. */
  public KeyStates(ShardRuntime runtime, KeyTable keys) {
    store = runtime.store;
    queues = keys.getQueues();
    cache = runtime.stateCache;
    cacheNamespace = cache.createNamespace();
    absentStates =
        new AbsentRowDetector(
            store,
            runtime.range,
            Tables.STATE,
            RowKey::routeKey,
            runtime.stateFilter,
            runtime.sizes);
    cacheMisses = runtime.metrics.stateCacheMisses;
    maxPrefetchCount = runtime.sizes.pageRows();
    maxPrefetchedStateBytes = runtime.sizes.pageBytes() / maxPrefetchCount;
  }

  /** Returns whether memory determines the key's newest state, for {@link #getFoundState}. */
  public boolean findState(KeyEntry entry) {
    if (!deferredKeys.isEmpty()) {
      prefetchDeferredKeys();
    }
    return lookUpState(entry);
  }

  private boolean lookUpState(KeyEntry entry) {
    foundState = null;
    if (entry.unkeyed || !entry.queue.counts.getHasStates()) {
      return true;
    }
    RowLookup lookup = cache.findState(cacheNamespace, entry.routeKey, entry.key);
    if (lookup != RowLookup.NOT_IN_MEMORY) {
      foundState = lookup == RowLookup.FOUND ? cache.getFoundState() : null;
      return true;
    }
    if (absentStates.isAbsent(entry.routeKey, entry.routeKey)) {
      absentStates.onAbsentRowRead();
      return true;
    }
    entry.beginLookup(store, Tables.STATE);
    lookup = store.endLookup();
    foundState = lookup == RowLookup.FOUND ? store.getFoundValue() : null;
    return lookup != RowLookup.NOT_IN_MEMORY;
  }

  /**
   * Returns the state that {@link #findState} found, or null if the key has none. The view is valid
   * until the task ends, a row is written or another state is looked up.
   */
  public @Nullable SharedBuffer getFoundState() {
    return foundState;
  }

  /**
   * Starts reading a small state that is about to be needed, so that the key can be leased in the
   * batch that stores its message. Does nothing for a key that waits behind a backlog.
   */
  public void prefetchState(KeyEntry entry) {
    if (entry.unkeyed || entry.queue.getReadyKeyCount() >= maxPrefetchCount) {
      return;
    }
    // A batch's first read starts at once, because only an open batch can wait for it.
    if (deferringBatch != store.getOpenBatch()) {
      deferringBatch = tryStartPrefetch(entry) ? 0 : store.getOpenBatch();
      return;
    }
    deferredHashes[deferredKeys.size()] = StateCache.computeHash(cacheNamespace, entry.routeKey);
    deferredKeys.add(entry);
    if (deferredKeys.size() == MAX_DEFERRED_KEYS) {
      prefetchDeferredKeys();
    }
  }

  /** Finishes the calls of {@link #prefetchState}. */
  public void prefetchDeferredKeys() {
    cache.prefetchRecords(deferredHashes, deferredKeys.size());
    for (int index = 0; index < deferredKeys.size(); index++) {
      tryStartPrefetch(deferredKeys.get(index));
    }
    deferredKeys.clear();
  }

  private boolean tryStartPrefetch(KeyEntry entry) {
    if (currentReads.size() >= maxPrefetchCount || !needsPrefetch(entry)) {
      return false;
    }
    store.getBeforeSeal(getRowKey(entry), registerRead(entry, null));
    return true;
  }

  /** Starts reading the small state of a key whose message is about to leave a tail. */
  void prefetchTailState(KeyEntry entry) {
    if (currentReads.size() < TAIL_PREFETCH_PAGES * maxPrefetchCount && needsPrefetch(entry)) {
      store.get(getRowKey(entry), registerRead(entry, null));
    }
  }

  private boolean needsPrefetch(KeyEntry entry) {
    return entry.queue.getMaxStateBytes() <= maxPrefetchedStateBytes
        && !lookUpState(entry)
        && !currentReads.containsKey(entry.routeKey);
  }

  /**
   * Passes the newest state of a suspended key, which no commit can change, to {@code callback},
   * which may run inline.
   */
  public void readState(KeyEntry entry, RowStore.ReadCallback callback) {
    prefetchDeferredKeys();
    StateRead read = currentReads.get(entry.routeKey);
    if (read != null && read.entry == entry && read.callback == null) {
      read.callback = callback;
    } else if (findState(entry)) {
      callback.onRead(foundState == null ? null : foundState.copyToByteString());
    } else {
      store.get(getRowKey(entry), registerRead(entry, callback));
    }
  }

  /** Replaces the state of a key, or deletes it if {@code state} is null. */
  public void writeState(KeyEntry entry, @Nullable SharedBuffer state) {
    cache.putState(cacheNamespace, entry.routeKey, entry.key, state);
    currentReads.remove(entry.routeKey);
    BufferWriter writer = entry.beginRow(store, Tables.STATE);
    if (state == null) {
      store.endDelete();
    } else {
      store.beginValue();
      writer.writeBytes(state);
      store.endPut();
      absentStates.onRowWritten(entry.routeKey);
      recordStateSize(entry.queue, state.getLength());
    }
    if (entry.lease != null) {
      entry.lease.stateChanged = true;
    }
  }

  private void recordStateSize(QueueState queue, int stateBytes) {
    if (!queue.counts.getHasStates() || stateBytes > queue.getMaxStateBytes()) {
      queues.editCounts(queue).setHasStates(true).setMaxStateBytes(stateBytes);
    }
  }

  private StateRead registerRead(KeyEntry entry, RowStore.@Nullable ReadCallback callback) {
    cacheMisses.increment();
    StateRead read = new StateRead(entry, callback);
    currentReads.put(entry.routeKey, read);
    return read;
  }

  private static RowKey getRowKey(KeyEntry entry) {
    return entry.getRowKey().withTable(Tables.STATE);
  }

  private final class StateRead implements RowStore.ReadCallback {
    final KeyEntry entry;
    RowStore.@Nullable ReadCallback callback;

    StateRead(KeyEntry entry, RowStore.@Nullable ReadCallback callback) {
      this.entry = entry;
      this.callback = callback;
    }

    @Override
    public void onRead(@Nullable ByteString state) {
      if (currentReads.remove(entry.routeKey, this)) {
        SharedBuffer bytes = state == null ? null : SharedBuffer.copyOf(state);
        cache.putState(cacheNamespace, entry.routeKey, entry.key, bytes);
      }
      if (state == null) {
        absentStates.onAbsentRowRead();
      }
      if (callback != null) {
        callback.onRead(state);
      }
    }
  }
}
