package dev.tiller.queue.ordering;

import static java.util.Objects.requireNonNull;

import dev.tiller.queue.rows.KeyRow;
import dev.tiller.queue.runtime.CoalescingTimer;
import dev.tiller.queue.runtime.RowCodec;
import dev.tiller.queue.runtime.ShardMetadata;
import dev.tiller.queue.runtime.ShardRuntime;
import dev.tiller.queue.runtime.TableScan;
import dev.tiller.queue.runtime.Tables;
import dev.tiller.shard.Row;
import dev.tiller.shard.RowKey;
import dev.tiller.shard.ScanResult;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Decides which ready keys are in memory, and finds the others by scanning each queue's key rows in
 * cycles, a page at a time. A cycle loads only the keys that the queue's {@link AgeCutoff} admits.
 * One that leaves no key outside memory proves that the queue is fully resident, which ends the
 * scanning.
 */
final class KeyPager {
  private static final int MAX_CONCURRENT_SCANS = 16;

  /** For how long a new leader's scans of leases yield to the commits that workers repeat. */
  private static final int MAX_YIELD_MS = 1500;

  private static final int YIELD_INTERVAL_MS = 10;

  /** Scans yield while a queue's requests wait for more keys than one in this many of a page. */
  private static final int PAGE_ROWS_PER_LOADING_KEY = 8;

  /**
   * A key of a page that is not in the ready list.
   *
   * @param row null if the key is in memory
   * @param waiting false if the key is leased, parked or has a backoff, and so is loaded at any age
   */
  private record ScannedKey(
      RowKey rowKey, @Nullable KeyRow row, boolean waiting, long storedAtMs) {}

  private final ShardRuntime runtime;
  private final ShardMetadata metadata;
  private final KeyTable keys;
  private final KeyListener listener;
  private final CoalescingTimer cycleTimer;
  private final long yieldDeadlineMs;
  private final ArrayDeque<QueueState> waitingQueues = new ArrayDeque<>();

  /** The queues whose next cycle starts when the backoff of a spilled key ends. */
  private final Set<QueueState> deferredQueues = new LinkedHashSet<>();

  /** For each scan in flight, the keys evicted meanwhile: the page may have stale rows of them. */
  private final Int2ObjectMap<Set<RowKey>> evictedKeysByQueue = new Int2ObjectOpenHashMap<>();

  KeyPager(ShardRuntime runtime, ShardMetadata metadata, KeyTable keys, KeyListener listener) {
    this.runtime = runtime;
    this.metadata = metadata;
    this.keys = keys;
    this.listener = listener;
    cycleTimer = runtime.createTimer(this::resumeDeferredQueues);
    yieldDeadlineMs = runtime.loop.getMonotonicMs() + MAX_YIELD_MS;
  }

  /**
   * Starts to page a queue whose counts have been read. It continues the previous leader's cycle,
   * so frequent elections cannot starve the end of the range.
   */
  void startPaging(QueueState queue) {
    long routeKey = queue.counts.getScanRouteKey();
    if (routeKey > queue.range.start() && routeKey < queue.range.end()) {
      queue.scanCursor = RowKey.of(Tables.KEY, routeKey);
      queue.spilledInCycle = true;
    }
    requestPageIfNeeded(queue);
  }

  /** Returns whether a ready key may join the ready list now. If not, a scan will find it. */
  boolean admitReadyKey(KeyEntry entry) {
    QueueState queue = entry.queue;
    int limit;
    if (queue.isIdle()) {
      limit = 1;
    } else if (!queue.ageCutoff.isActive()) {
      limit = getReadyKeyLimit();
    } else if (queue.ageCutoff.admitsKey(entry.headStoredAtMs, runtime.loop.getWallClockMs())) {
      limit = getOldKeyLimit();
    } else {
      // Workers are about to outrun the scans, so this key delays no older one.
      limit = getMinKeysPerPage();
    }
    if (queue.readyKeys.size() < limit) {
      return true;
    }
    queue.ageCutoff.recordWaitingKey(entry.headStoredAtMs);
    requestCycle(queue, 0);
    return false;
  }

  boolean hasDeferredQueues() {
    return !deferredQueues.isEmpty();
  }

  /** Records that a key whose row is committed has left memory. */
  void onKeyEvicted(KeyEntry entry) {
    QueueState queue = entry.queue;
    Set<RowKey> evictedKeys = queue.pageRequested ? evictedKeysByQueue.get(queue.queueId) : null;
    if (evictedKeys != null) {
      evictedKeys.add(entry.getRowKey());
    }
    if (entry.messageCount > 0) {
      runtime.metrics.spilledKeys.increment();
      queue.recordSpilledKey(entry);
      if (!entry.parked && !entry.isSkipped()) {
        requestCycle(queue, entry.retryAtMs);
      }
    }
  }

  /** Makes a cycle start at the shard clock time {@code startMs}, or after the current one. */
  void requestCycle(QueueState queue, long startMs) {
    queue.nextCycleMs = Math.min(queue.nextCycleMs, startMs);
    requestPageIfNeeded(queue);
  }

  /**
   * Reads a page if few keys are ready. It also does so after two grants for each key of the last
   * page, so that resident keys cannot starve the others.
   */
  void requestPageIfNeeded(QueueState queue) {
    requestScanIfNeeded(queue);
    if (queue.needsAdmission()) {
      listener.onTailChanged(queue);
    }
  }

  private void requestScanIfNeeded(QueueState queue) {
    if (queue.pageRequested
        || (queue.isIdle() && queue.readyKeys.size() > 0)
        || (queue.scanCursor == null && queue.nextCycleMs == QueueState.NEVER)) {
      return;
    }
    if (queue.grantsUntilPage > 0 && queue.readyKeys.size() >= getReadAheadKeyCount(queue)) {
      return;
    }
    if (queue.scanCursor == null && queue.nextCycleMs > metadata.getClockMs()) {
      deferredQueues.add(queue);
      cycleTimer.scheduleWithin(metadata.getDelayMs(queue.nextCycleMs));
      return;
    }
    queue.pageRequested = true;
    waitingQueues.add(queue);
    startScans();
  }

  /** Returns how many ready keys one queue may keep in memory now. */
  private int getReadyKeyLimit() {
    if (!runtime.cachedKeyMemory.isHalfExhausted()) {
      return runtime.sizes.maxReadyKeys();
    }
    return runtime.cachedKeyMemory.isExhausted() ? 1 : runtime.sizes.pageRows();
  }

  /**
   * Returns the limit for keys that an active cutoff admits. It exceeds a page, so that a key with
   * many old messages gets more than one run per cycle.
   */
  private int getOldKeyLimit() {
    return runtime.cachedKeyMemory.isExhausted()
        ? 1
        : Math.min(runtime.sizes.maxReadyKeys(), Math.max(getReadyKeyLimit(), getScanRows()));
  }

  /**
   * Returns the length of the ready list below which pages are read. A backlog that fits is loaded
   * whole, which spares sends their reads. So are the last keys that no cutoff protects.
   */
  private int getReadAheadKeyCount(QueueState queue) {
    boolean fitsInMemory =
        queue.getDepth() <= runtime.sizes.maxReadyKeys()
            && runtime.cachedKeyMemory.fitsInHalf(queue.getDepth() * KeyEntry.BASE_BYTES);
    return fitsInMemory || !queue.ageCutoff.isActive() ? getReadyKeyLimit() : getPageRows();
  }

  private int getScanRows() {
    return AgeCutoff.CYCLES_PER_BACKLOG * getPageRows();
  }

  private int getMinKeysPerPage() {
    return Math.max(1, getPageRows() / 2);
  }

  private int getPageRows() {
    return Math.min(runtime.sizes.pageRows(), getReadyKeyLimit());
  }

  private void resumeDeferredQueues() {
    List<QueueState> queues = List.copyOf(deferredQueues);
    deferredQueues.clear();
    queues.forEach(this::requestPageIfNeeded);
  }

  private void startScans() {
    while (!waitingQueues.isEmpty() && evictedKeysByQueue.size() < MAX_CONCURRENT_SCANS) {
      QueueState queue = waitingQueues.remove();
      if (queue.scanCursor == null) {
        queue.scanCursor = RowKey.of(Tables.KEY, queue.range.start());
        queue.nextCycleMs = QueueState.NEVER;
        queue.spilledInCycle = false;
        queue.ageCutoff.startCycle();
      }
      evictedKeysByQueue.put(queue.queueId, new HashSet<>());
      TableScan.scanReservedRows(
          runtime,
          runtime.keyScanMemory,
          queue.scanCursor,
          RowKey.of(Tables.KEY, queue.range.end()),
          getScanRows(),
          runtime.sizes.pageBytes(),
          (page, reservation) -> {
            reservation.release();
            onPage(queue, page);
          });
    }
  }

  private void onPage(QueueState queue, ScanResult page) {
    List<ScannedKey> scannedKeys = parseKeys(queue, page, evictedKeysByQueue.remove(queue.queueId));
    RowKey firstExcessKey = loadOldestKeys(queue, scannedKeys);
    queue.pageRequested = false;
    RowKey nextKey = firstExcessKey != null ? firstExcessKey : page.nextKey();
    // A new leader repeats this page, whose keys may not have been granted by then. The next change
    // of the counts stores the position.
    queue.counts.setScanRouteKey(nextKey == null ? 0 : requireNonNull(queue.scanCursor).routeKey());
    queue.scanCursor = nextKey;
    if (queue.scanCursor == null) {
      if (!queue.spilledInCycle) {
        queue.spilledKeyTimes = null;
      }
      queue.ageCutoff.finishCycle();
      queue.calibrateDepth();
    }
    long leasedCount =
        scannedKeys.stream().filter(key -> key.row != null && key.row.hasLease()).count();
    continueScan(queue, nextKey != null && 2 * leasedCount > scannedKeys.size());
    startScans();
    listener.onQueueChanged(queue);
  }

  /** A page of leases yields few ready keys, and would delay the reads that commits wait for. */
  private void continueScan(QueueState queue, boolean mayYield) {
    queue.pageRequested =
        mayYield
            && queue.loadingKeyCount > runtime.sizes.pageRows() / PAGE_ROWS_PER_LOADING_KEY
            && runtime.loop.getMonotonicMs() < yieldDeadlineMs;
    if (queue.pageRequested) {
      runtime.scheduleTask(YIELD_INTERVAL_MS, () -> continueScan(queue, true));
    } else {
      requestPageIfNeeded(queue);
    }
  }

  private List<ScannedKey> parseKeys(QueueState queue, ScanResult page, Set<RowKey> evictedKeys) {
    List<ScannedKey> scannedKeys = new ArrayList<>(page.rows().size());
    for (Row row : page.rows()) {
      KeyEntry entry = keys.findKey(row.key());
      if (entry == null && !evictedKeys.contains(row.key())) {
        KeyRow key = RowCodec.parseRow(KeyRow.parser(), row.value());
        boolean waiting = !key.hasLease() && !key.getParked() && key.getRetryAtMs() == 0;
        if (waiting && queue.skipsTimers && !key.getHeadTimerName().isEmpty()) {
          queue.spilledInCycle = true;
        } else {
          scannedKeys.add(new ScannedKey(row.key(), key, waiting, key.getHeadStoredAtMs()));
        }
      } else if (entry != null && entry.canJoinReadyList()) {
        scannedKeys.add(new ScannedKey(row.key(), null, true, entry.headStoredAtMs));
      }
    }
    return scannedKeys;
  }

  /** Loads the admitted keys by age, and returns the first one that did not fit, or null. */
  private @Nullable RowKey loadOldestKeys(QueueState queue, List<ScannedKey> scannedKeys) {
    long nowMs = runtime.loop.getWallClockMs();
    queue.ageCutoff.updateCutoff(
        scannedKeys.stream()
            .filter(ScannedKey::waiting)
            .mapToLong(ScannedKey::storedAtMs)
            .sorted()
            .toArray(),
        getMinKeysPerPage(),
        nowMs);
    int limit = getOldKeyLimit();
    List<ScannedKey> admittedKeys = new ArrayList<>();
    RowKey firstExcessKey = null;
    for (ScannedKey key : scannedKeys) {
      if (key.waiting && !queue.ageCutoff.admitsKey(key.storedAtMs, nowMs)) {
        queue.ageCutoff.recordSkippedKey(key.storedAtMs);
        queue.spilledInCycle = true;
        queue.nextCycleMs = 0;
      } else if (admittedKeys.size() < limit) {
        admittedKeys.add(key);
      } else {
        firstExcessKey = key.rowKey;
        break;
      }
    }
    queue.grantsUntilPage = 2L * Math.max(getPageRows(), admittedKeys.size());
    admittedKeys.sort(Comparator.comparingLong(ScannedKey::storedAtMs));
    admittedKeys.forEach(key -> keys.addScannedKey(key.rowKey, key.row));
    return firstExcessKey;
  }
}
