package dev.tiller.queue.ordering;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.tiller.protocol.FeatureLevel;
import dev.tiller.protocol.RouteKeys;
import dev.tiller.queue.rows.KeyRow;
import dev.tiller.queue.rows.TtlPauseRow;
import dev.tiller.queue.runtime.DependentTask;
import dev.tiller.queue.runtime.RowCodec;
import dev.tiller.queue.runtime.ShardMetadata;
import dev.tiller.queue.runtime.ShardRuntime;
import dev.tiller.queue.runtime.Tables;
import dev.tiller.shard.RowKey;
import dev.tiller.shard.RowStore;
import dev.tiller.transport.buffer.BufferWriter;
import dev.tiller.transport.buffer.SharedBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The cache of key rows. An entry stays in memory while it is acquired, leased, suspended, in its
 * queue's ready list or not yet committed. Parked and backed-off keys stay while memory allows.
 */
public final class KeyTable {
  /**
   * A queue uses the reserve for leases while it holds less than this fraction of the free part.
   */
  private static final int RESERVE_SHARE_DIVISOR = 8;

  private final ShardRuntime runtime;
  private final ShardMetadata metadata;
  private final KeyListener listener;
  private final QueueTable queues;
  private final KeyPager pager;
  private final KeyTimers timers;
  private final KeyIndex index;
  private final RowEncoder encoder = new RowEncoder();
  private final long leaderStartTickMs;
  private List<KeyEntry> dirtyEntries = new ArrayList<>();
  private boolean timersResumed;

  /** Creates an empty cache. */
  public KeyTable(ShardRuntime runtime, ShardMetadata metadata, KeyListener listener) {
    this.runtime = runtime;
    this.metadata = metadata;
    this.listener = listener;
    leaderStartTickMs = metadata.getRow().getTickClockMs();
    index = new KeyIndex(runtime.random);
    pager = new KeyPager(runtime, metadata, this, listener);
    queues = new QueueTable(runtime, pager::startPaging);
    timers = new KeyTimers(runtime, metadata, this::onTimerDue);
  }

  public QueueTable getQueues() {
    return queues;
  }

  /** Returns whether every lease is in memory, those of earlier leaders included. */
  public boolean hasLoadedAllLeases() {
    return timersResumed;
  }

  /** Returns whether a lease or a backoff may depend on the progress of the shard clock. */
  public boolean hasDeadlines() {
    return !timersResumed || !timers.isEmpty() || pager.hasDeferredQueues();
  }

  /**
   * Pins a key in memory and makes {@code operation} wait until it is loaded. The operation must
   * pass the entry to {@link #releaseKey}.
   */
  public KeyEntry acquireKey(long routeKey, ByteString key, DependentTask operation) {
    return awaitKey(acquireKey(routeKey, key.toByteArray()), operation);
  }

  /**
   * Pins a key in memory and starts to load it if necessary. The caller must pass the entry to
   * {@link #releaseKey}.
   */
  public KeyEntry acquireKey(long routeKey, SharedBuffer key) {
    return acquireKey(routeKey, key.copyToArray(0, key.getLength()));
  }

  private KeyEntry acquireKey(long routeKey, byte[] key) {
    int hash = index.computeHash(routeKey, key);
    KeyEntry entry = index.findEntry(routeKey, key, hash);
    if (entry != null) {
      entry.pinCount++;
      return entry;
    }
    entry = addEntry(routeKey, key, hash);
    entry.pinCount++;
    if (!entry.queue.isFullyResident()) {
      loadEntry(entry);
    }
    return entry;
  }

  /** Makes {@code operation} wait until an acquired key is loaded, and returns the key. */
  public KeyEntry awaitKey(KeyEntry entry, DependentTask operation) {
    if (entry.loadWaiters != null) {
      operation.addDependency();
      entry.loadWaiters.add(operation);
    } else if (!entry.queue.isLoaded()) {
      queues.acquireQueue(entry.queue.queueId, operation);
    }
    return entry;
  }

  /**
   * Returns whether a key would be loaded on acquisition. The empty key stands for a synthetic one.
   */
  public boolean isKeyKnown(long routeKey, SharedBuffer key) {
    QueueState queue = queues.getQueue(RouteKeys.getQueueId(routeKey));
    if ((queue.isFullyResident() && queue.loadingKeyCount == 0) || key.getLength() == 0) {
      return queue.isLoaded();
    }
    KeyEntry entry = findKey(routeKey, key.copyToArray(0, key.getLength()));
    return entry != null && entry.isLoaded();
  }

  /** Acquires a new key for one unkeyed message. */
  public KeyEntry acquireSyntheticKey(long routeKey) {
    byte[] key;
    int hash;
    // A request can pin any key, even a synthetic one that is not yet assigned.
    do {
      key = createSyntheticKey(routeKey);
      hash = index.computeHash(routeKey, key);
    } while (index.findEntry(routeKey, key, hash) != null);
    KeyEntry entry = addEntry(routeKey, key, hash);
    entry.unkeyed = true;
    entry.pinCount++;
    return entry;
  }

  /**
   * Returns a new key that does not hash to {@code routeKey}, so no ordering key shares its rows.
   */
  byte[] createSyntheticKey(long routeKey) {
    int queueId = RouteKeys.getQueueId(routeKey);
    byte[] key;
    do {
      key = Longs.toByteArray(metadata.allocateNumber());
    } while (RouteKeys.ofKey(queueId, UnsafeByteOperations.unsafeWrap(key)) == routeKey);
    return key;
  }

  /** Unpins an acquired key and acts on the changes made to it. */
  public void releaseKey(KeyEntry entry) {
    checkState(entry.pinCount > 0, "the key is not acquired");
    if (--entry.pinCount == 0) {
      entry.lastOperation = null;
    }
    reindexKey(entry);
  }

  /** Reports that a worker has subscribed to {@code queue}, which may still be loading. */
  public void onSubscribed(QueueState queue) {
    queue.subscribed = true;
    if (queue.hasTail()) {
      listener.onTailChanged(queue);
    }
  }

  /** Keeps further keys out of the ready list while their first message is a timer. */
  public void startSkippingTimers(QueueState queue) {
    queue.skipsTimers = true;
  }

  /** Loads the keys that were skipped since {@link #startSkippingTimers}, if any. */
  public void stopSkippingTimers(QueueState queue) {
    if (queue.skipsTimers) {
      queue.skipsTimers = false;
      pager.requestCycle(queue, 0);
    }
  }

  /**
   * Returns whether a key of {@code queue} may be taken for a grant. The leases of earlier leaders
   * are loaded even beyond the budget, but never into the reserve.
   */
  public boolean hasMemoryForLease(QueueState queue) {
    return !isShareExhausted(queue)
        || getPinnedBytes(queue) * RESERVE_SHARE_DIVISOR
            < runtime.leaseReserveMemory.getFreeBytes();
  }

  private boolean isShareExhausted(QueueState queue) {
    return runtime.pinnedMemory.isExhausted()
        || runtime.pinnedMemory.isShareExhausted(getPinnedBytes(queue));
  }

  private static long getPinnedBytes(QueueState queue) {
    return queue.leaseBytes + queue.suspendedBytes;
  }

  /** Suspends and returns the first ready key of {@code queue}. One must exist. */
  public KeyEntry takeReadyKey(QueueState queue) {
    KeyEntry entry = queue.readyKeys.removeFirst();
    checkState(entry.isReady(), "a key in the ready list is not ready");
    entry.inReadyList = false;
    if (isShareExhausted(queue)) {
      entry.chargeMemory(runtime.leaseReserveMemory);
    }
    suspendKey(entry);
    queue.grantsUntilPage--;
    queue.idle = false;
    queue.ticksWithoutGrant = 0;
    queue.lastGrantMs = runtime.loop.getMonotonicMs();
    if (queue.hasTail()) {
      listener.onKeyTaken(entry);
    }
    pager.requestPageIfNeeded(queue);
    return entry;
  }

  /** Reports that a lease has ended without a commit, so that its key will be ready again. */
  public void onLeaseRevoked(KeyEntry entry) {
    // The grant of a key with further messages has been counted when the key was taken.
    if (entry.queue.hasTail() && entry.messageCount == 1) {
      entry.queue.getTail().countOvertakingGrant(runtime.sizes.pageRows());
    }
  }

  /** Keeps a key that is not ready in memory and out of delivery until {@link #resumeKey}. */
  public void suspendKey(KeyEntry entry) {
    setSuspended(entry, true);
    chargePinnedKey(entry);
  }

  @SuppressWarnings("ReferenceEquality") // A service has one account of each budget.
  private void chargePinnedKey(KeyEntry entry) {
    if (entry.chargedAccount != runtime.leaseReserveMemory) {
      entry.chargeMemory(runtime.pinnedMemory);
    }
  }

  /** Ends a suspension and acts on the changes made to the key. */
  public void resumeKey(KeyEntry entry) {
    setSuspended(entry, false);
    reindexKey(entry);
  }

  private static void setSuspended(KeyEntry entry, boolean suspended) {
    if (entry.suspended != suspended) {
      entry.suspended = suspended;
      entry.queue.suspendedBytes += suspended ? entry.getBaseBytes() : -entry.getBaseBytes();
    }
  }

  /** Releases keys of one queue whose messages may have been deleted while they were ready. */
  public void releasePurgedKeys(List<KeyEntry> purgedEntries) {
    if (purgedEntries.stream().anyMatch(entry -> entry.inReadyList)) {
      purgedEntries.get(0).queue.readyKeys.removeEmptyKeys();
    }
    for (KeyEntry entry : purgedEntries) {
      entry.inReadyList &= entry.messageCount > 0;
      releaseKey(entry);
    }
    if (!purgedEntries.isEmpty()) {
      // No grant asks for the next page once the ready list is empty.
      pager.requestPageIfNeeded(purgedEntries.get(0).queue);
    }
  }

  /** Keeps the shard clock running, and loads the keys whose timers earlier leaders left. */
  public void resumeTimers() {
    // Until now, a lease may have had a prepared commit that was not yet recovered.
    timers.startFiring();
    metadata.getClock().startLogging(this::hasDeadlines);
    // A new leader's first reads are left to its clients.
    runtime.scheduleTask(
        runtime.timing.tickMs(),
        () ->
            new KeySweep(runtime, metadata, this, runtime.range, () -> false, this::onTimersResumed)
                .start());
  }

  private void onTimersResumed() {
    metadata.getRow().setStuckKeysIndexed(true);
    timersResumed = true;
  }

  /**
   * Reports every parked key of a queue to the listener again, in the background, and then runs
   * {@code onFinished}. No page is read while {@code isPaused}.
   */
  public void reindexParkedKeys(QueueState queue, BooleanSupplier isPaused, Runnable onFinished) {
    runtime.store.afterCommit(
        () -> new KeySweep(runtime, metadata, this, queue.range, isPaused, onFinished).start());
  }

  /** Brings the key's timer, ready list entry and residency in line with its state. */
  public void reindexKey(KeyEntry entry) {
    if (entry.retryAtMs != 0 && entry.retryAtMs <= metadata.getClockMs()) {
      entry.retryAtMs = 0;
    }
    long dueMs = entry.lease != null ? entry.lease.deadlineMs : entry.retryAtMs;
    timers.setTimer(entry, entry.isPrepared() ? 0 : dueMs);
    if (entry.canJoinReadyList()) {
      if (pager.admitReadyKey(entry)) {
        addReadyKey(entry);
      }
    } else if (entry.parked && !entry.suspended) {
      listener.onKeyParked(entry);
    }
    updateResidency(entry);
  }

  /** Writes each changed key row and queue row once. */
  public void writeDirtyRows() {
    for (KeyEntry entry : dirtyEntries) {
      if (entry.hasStuckKeyRow != entry.isStuck()) {
        writeStuckKeyRow(entry);
      }
      writeKeyRow(entry);
    }
    if (!dirtyEntries.isEmpty()) {
      dirtyEntries = new ArrayList<>(dirtyEntries.size());
    }
    queues.writeDirtyRows();
  }

  /** Adds a key to the ready list if it is ready. {@code row} is null if the key is in memory. */
  void addScannedKey(RowKey rowKey, @Nullable KeyRow row) {
    byte[] key = rowKey.suffix().toByteArray();
    int hash = index.computeHash(rowKey.routeKey(), key);
    KeyEntry entry = index.findEntry(rowKey.routeKey(), key, hash);
    if (entry == null && row != null) {
      entry = addEntry(rowKey.routeKey(), key, hash);
      applyRow(entry, row);
    }
    if (entry != null && entry.loadWaiters == null) {
      addKeyIfReady(entry);
      reindexKey(entry);
    }
  }

  /** Adds a key to the ready list, however long that is. The caller must then reindex it. */
  void addKeyIfReady(KeyEntry entry) {
    if (entry.canJoinReadyList()) {
      addReadyKey(entry);
    }
  }

  /** Loads or admits more keys if the queue has few ready ones. */
  void requestReadyKeys(QueueState queue) {
    pager.requestPageIfNeeded(queue);
  }

  /** Returns a key that is in memory, or null. It has no messages until it is loaded. */
  @Nullable KeyEntry findKey(RowKey rowKey) {
    return findKey(rowKey.routeKey(), rowKey.suffix().toByteArray());
  }

  private @Nullable KeyEntry findKey(long routeKey, byte[] key) {
    return index.findEntry(routeKey, key, index.computeHash(routeKey, key));
  }

  /** Returns a key that is in memory and loaded, or null. */
  @Nullable KeyEntry findLoadedKey(RowKey rowKey) {
    KeyEntry entry = findKey(rowKey);
    return entry != null && entry.loadWaiters == null ? entry : null;
  }

  /** Makes the open batch store the key's row. */
  void markDirty(KeyEntry entry) {
    long batch = runtime.store.getOpenBatch();
    if (entry.uncommittedBatch != batch) {
      entry.uncommittedBatch = batch;
      List<KeyEntry> batchEntries = dirtyEntries;
      if (batchEntries.isEmpty()) {
        runtime.store.afterCommit(() -> onBatchCommitted(batch, batchEntries));
      }
      batchEntries.add(entry);
      runtime.store.reserveBytes(entry.estimateRowBytes());
    }
  }

  private void writeKeyRow(KeyEntry entry) {
    RowStore store = runtime.store;
    if (entry.messageCount > 0) {
      BufferWriter writer = entry.beginRow(store, Tables.KEY);
      store.beginValue();
      encoder.writeKeyRow(
          writer,
          entry,
          entry.ttlPause.getDurationMs() > 0 && runtime.catalog.hasFeatureLevel(FeatureLevel.V5));
      if (entry.rowExists) {
        store.endPut();
      } else {
        store.endInsert();
      }
    } else if (entry.rowExists) {
      entry.beginRow(store, Tables.KEY);
      store.endDelete();
    }
    entry.rowExists = entry.messageCount > 0;
  }

  private void writeStuckKeyRow(KeyEntry entry) {
    RowKey rowKey = new RowKey(Tables.STUCK_KEY, entry.routeKey, entry.wrapKey());
    entry.hasStuckKeyRow = entry.isStuck();
    if (entry.hasStuckKeyRow) {
      runtime.store.insert(rowKey, ByteString.EMPTY);
    } else {
      runtime.store.delete(rowKey);
    }
  }

  private void onBatchCommitted(long batch, List<KeyEntry> batchEntries) {
    for (KeyEntry entry : batchEntries) {
      if (entry.uncommittedBatch == batch) {
        entry.uncommittedBatch = 0;
        if (entry.lease == null) {
          reindexKey(entry);
        }
      }
    }
  }

  private void updateResidency(KeyEntry entry) {
    if (entry.lease != null || entry.suspended) {
      chargePinnedKey(entry);
    } else if (entry.inReadyList || shouldCacheBlockedKey(entry)) {
      entry.chargeMemory(runtime.cachedKeyMemory);
    } else {
      entry.chargeMemory(null);
      if (entry.pinCount == 0 && entry.uncommittedBatch == 0) {
        index.removeEntry(entry);
        entry.cacheHeadRow(null, runtime.prefetchMemory);
        entry.queue.unlinkResidentKey(entry);
        timers.setTimer(entry, 0);
        if (entry.queue.spilledKeyCount != null) {
          entry.queue.spilledKeyCount.onKeyEvicted(entry);
        }
        pager.onKeyEvicted(entry);
        entry.queue.calibrateDepth();
      }
    }
  }

  private boolean shouldCacheBlockedKey(KeyEntry entry) {
    return (entry.parked || entry.retryAtMs != 0) && !runtime.cachedKeyMemory.isHalfExhausted();
  }

  private void addReadyKey(KeyEntry entry) {
    entry.inReadyList = true;
    entry.queue.readyKeys.addKey(entry);
    if (entry.queue.readyKeys.size() == 1) {
      listener.onQueueChanged(entry.queue);
    }
  }

  private KeyEntry addEntry(long routeKey, byte[] key, int hash) {
    QueueState queue = queues.getQueue(RouteKeys.getQueueId(routeKey));
    KeyEntry entry = new KeyEntry(routeKey, key, hash, queue);
    index.addEntry(entry);
    queue.linkResidentKey(entry);
    return entry;
  }

  private void loadEntry(KeyEntry entry) {
    entry.loadWaiters = new ArrayList<>(1);
    entry.queue.loadingKeyCount++;
    DependentTask read = new DependentTask();
    queues.acquireQueue(entry.queue.queueId, read);
    read.start(() -> runtime.store.get(entry.getRowKey(), value -> onRowRead(entry, value)));
  }

  private void onRowRead(KeyEntry entry, @Nullable ByteString value) {
    List<DependentTask> waiters = requireNonNull(entry.loadWaiters);
    entry.loadWaiters = null;
    entry.queue.loadingKeyCount--;
    if (value != null) {
      applyRow(entry, RowCodec.parseRow(KeyRow.parser(), value));
      reindexKey(entry);
    }
    waiters.forEach(DependentTask::resolveDependency);
  }

  private void applyRow(KeyEntry entry, KeyRow row) {
    entry.applyRow(row);
    if (entry.queue.spilledKeyCount != null) {
      entry.queue.spilledKeyCount.onKeyLoaded(entry);
    }
    if (entry.isStuck() && !entry.hasStuckKeyRow) {
      markDirty(entry);
    }
    TtlPauseRow pause = entry.ttlPause;
    if (pause.getOpen()) {
      entry.ttlPause =
          TtlPauses.addPause(pause, pause.getEndTickMs(), leaderStartTickMs, /* isOpen= */ false);
      markDirty(entry);
    }
    if (entry.lease != null) {
      listener.onLeaseLoaded(entry);
    }
  }

  private void onTimerDue(KeyEntry entry) {
    if (entry.lease != null) {
      listener.onLeaseDue(entry);
    }
    reindexKey(entry);
  }
}
