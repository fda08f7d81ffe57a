package dev.tiller.replication.store;

import com.google.common.math.LongMath;
import com.google.protobuf.ByteString;
import dev.tiller.replication.rows.BufferMemory;
import dev.tiller.shard.DiskReserve;
import dev.tiller.shard.KeyRange;
import dev.tiller.shard.RowKey;
import dev.tiller.shard.mutation.RowKeys;
import dev.tiller.storage.OutOfSpaceException;
import dev.tiller.storage.checkpoint.StoreUsage;
import dev.tiller.storage.wal.WalUsage;
import dev.tiller.transport.EventLoop;
import java.util.ArrayDeque;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Accounts for the data volume's space, and measures and reclaims it off the event loops. Writes
 * count from their admission, so no burst is faster than the accounting. Thread-safe.
 */
public final class DiskMonitor {
  private static final Logger LOG = LoggerFactory.getLogger(DiskMonitor.class);
  private static final ByteString FIRST_ROW_KEY = RowKeys.encodeBound(1, Long.MIN_VALUE);
  private static final ByteString END_ROW_KEY =
      RowKeys.encodeBound(RowKey.MAX_TABLE, Long.MAX_VALUE);

  /** The reserve and the retained WAL may each take one part in this many of the capacity. */
  private static final int CAPACITY_DIVISOR = 4;

  /**
   * The time in which a drain may use the headroom: longer than the checkpoint interval on a full
   * disk.
   */
  private static final long DRAIN_HORIZON_MS = 5000;

  /** A drain never stops, because only commits create space to reclaim. */
  private static final long MIN_DRAIN_BYTES_PER_MS = 512;

  /** The lowest rate of a volume with {@linkplain #permitsBlockedOutputs space for outputs}. */
  private static final long MIN_PERMITTING_BYTES_PER_MS = MIN_DRAIN_BYTES_PER_MS + 1;

  /** A smaller range is left to background compaction. */
  private static final long MIN_RECLAIMED_BYTES = 16 << 20;

  /** A byte of an entry can take space twice: in the WAL and in the checkpoint store. */
  private static final int COPY_COUNT = 2;

  private final OpenStorage storage;
  private final Executor measurementExecutor;
  private final BufferMemory memory;
  private final LongSupplier unappliedBytes;
  private final long reserveBytes;
  private final AtomicLong admittedBytes = new AtomicLong();
  private final AtomicBoolean isMeasuring = new AtomicBoolean();

  /** The first task is running. Guarded by this object's monitor. */
  private final ArrayDeque<Runnable> reclamations = new ArrayDeque<>();

  private volatile long freeBytes;
  private volatile long capacityBytes;
  private volatile boolean isFull;
  private volatile boolean hasFailedWrite;
  private volatile DiskReserve reserve = DiskReserve.SUFFICIENT;

  /** The available space if {@code admittedBytes} were 0. */
  private volatile long budgetBytes;

  // Guarded by this object's monitor.
  private long lastMeasuredAdmittedBytes;

  /**
   * Takes the first measurement, which blocks.
   *
   * @param measurementExecutor has no other work: admitted bytes count as used until a measurement
   * @param unappliedBytes the size of the admitted entries that were unapplied at the last tick
   */
  public DiskMonitor(
      OpenStorage storage,
      Executor measurementExecutor,
      BufferMemory memory,
      LongSupplier unappliedBytes,
      long reserveBytes) {
    this.unappliedBytes = unappliedBytes;
    this.memory = memory;
    this.storage = storage;
    this.measurementExecutor = measurementExecutor;
    this.reserveBytes = reserveBytes;
    measureSpace();
  }

  public long getFreeBytes() {
    return freeBytes;
  }

  /** Returns the space that can be taken before sends are refused, which is 0 on a full disk. */
  public long getBytesAboveReserve() {
    return isFull ? 0 : Math.max(0, getAvailableBytes() - scaleToCapacity(reserveBytes));
  }

  /**
   * Returns whether rows may refer to the WAL. That keeps it from being reused, and it must not
   * need new segments once only the reserve is left.
   */
  public boolean canArchiveSegments() {
    return getBytesAboveReserve() > scaleToCapacity(reserveBytes);
  }

  /** Returns the free space that will be left once everything admitted is written. */
  private long getAvailableBytes() {
    return Math.max(0, budgetBytes - COPY_COUNT * admittedBytes.get());
  }

  /** Counts an entry that a leader has sealed or a follower has accepted. */
  public void recordAdmission(int sizeBytes) {
    admittedBytes.addAndGet(sizeBytes);
    if (getAvailableBytes() < scaleToCapacity(reserveBytes)) {
      classifySpace();
    }
  }

  /** Returns whether only the reserved space is left. */
  public boolean isFull() {
    return isFull;
  }

  /**
   * Returns the message bytes per millisecond that each of {@code shardCount} shards may deliver on
   * a full disk. The rate falls with the free space and reaches its minimum at half of the reserve,
   * because the other half must hold the write buffers, the growth of the WAL and the output of one
   * compaction.
   */
  public long computeDrainBytesPerMs(int shardCount) {
    long headroomBytes =
        Math.min(getAvailableBytes(), reserveBytes) - scaleToCapacity(reserveBytes) / 2;
    boolean hasSpace =
        !hasFailedWrite && getAvailableBytes() >= scaleToCapacity(reserveBytes) / 16 * 5;
    return Math.max(
        hasSpace ? MIN_PERMITTING_BYTES_PER_MS : MIN_DRAIN_BYTES_PER_MS,
        headroomBytes / DRAIN_HORIZON_MS / shardCount);
  }

  /**
   * Returns whether a volume with this drain rate, or 0, has five sixteenths of its reserve left.
   * The rate carries that to other brokers: every release reports the minimum below that level.
   */
  public static boolean permitsBlockedOutputs(long drainBytesPerMs) {
    return drainBytesPerMs == 0 || drainBytesPerMs >= MIN_PERMITTING_BYTES_PER_MS;
  }

  /**
   * Returns whether a snapshot may take more space. An urgent one may use most of the reserve,
   * because nothing can be deleted from its shard until it is installed.
   */
  public boolean canStoreSnapshot(boolean isUrgent) {
    return isUrgent
        ? getAvailableBytes() >= scaleToCapacity(reserveBytes) / 8
        : reserve != DiskReserve.EXHAUSTED;
  }

  /** Returns the space that missed entries or the copy of a damaged store may still take. */
  public long getRecoveryBytes() {
    return Math.max(0, getAvailableBytes() - scaleToCapacity(reserveBytes) / 4);
  }

  /** Returns whether a follower may take {@code sizeBytes} of committed entries that it missed. */
  public boolean canStoreMissedEntries(long sizeBytes) {
    return COPY_COUNT * sizeBytes <= getRecoveryBytes();
  }

  /** Returns whether a checkpoint lacks space or is about to. */
  public boolean isSpaceScarce() {
    return storage.getWriter().isOutOfSpace() || freeBytes < scaleToCapacity(reserveBytes) / 8;
  }

  public DiskReserve getReserve() {
    return reserve;
  }

  /** Lowers a configured size to what suits a small volume. */
  public long scaleToCapacity(long configuredBytes) {
    return Math.min(configuredBytes, capacityBytes / CAPACITY_DIVISOR);
  }

  /** Measures the space and repeats the writes that lacked it every {@code intervalMs}. */
  public void startMonitoring(EventLoop loop, int intervalMs) {
    loop.execute(() -> onTick(loop, intervalMs));
  }

  private void onTick(EventLoop loop, int intervalMs) {
    loop.schedule(intervalMs, () -> onTick(loop, intervalMs));
    storage.getWal().setSpaceScarce(isSpaceScarce());
    storage.getWal().retryAllocation();
    storage.getWriter().retryWrites();
    if (isMeasuring.compareAndSet(false, true)) {
      storage.submit(
          measurementExecutor,
          () -> {
            measureSpace();
            isMeasuring.set(false);
          });
    }
  }

  /** Frees the space of {@code range}, from which about {@code deletedBytes} were deleted. */
  public void reclaimRange(KeyRange range, long deletedBytes) {
    if (deletedBytes >= MIN_RECLAIMED_BYTES) {
      addReclamation(() -> StoredRanges.reclaimSpace(storage.getStore(), range));
    }
  }

  /** Frees the space of all deleted rows, unless a reclamation is running. */
  public synchronized void reclaimStore() {
    if (reclamations.isEmpty()) {
      addReclamation(() -> storage.getStore().reclaimSpace(FIRST_ROW_KEY, END_ROW_KEY));
    }
  }

  private synchronized void addReclamation(Runnable reclamation) {
    reclamations.add(reclamation);
    if (reclamations.size() == 1) {
      submitReclamation(reclamation);
    }
  }

  private void submitReclamation(Runnable reclamation) {
    storage.submitTask(
        () -> {
          try {
            reclamation.run();
          } catch (OutOfSpaceException e) {
            LOG.debug("A compaction lacked space; it is repeated while the disk is full", e);
          }
          onReclamationEnded();
        });
  }

  private synchronized void onReclamationEnded() {
    reclamations.removeFirst();
    if (!reclamations.isEmpty()) {
      submitReclamation(reclamations.getFirst());
    }
  }

  private DiskReserve classifyReserve(long availableBytes) {
    long scaledReserveBytes = scaleToCapacity(reserveBytes);
    if (availableBytes >= scaledReserveBytes / 2) {
      return DiskReserve.SUFFICIENT;
    }
    return availableBytes >= scaledReserveBytes / 8 * 3 ? DiskReserve.LOW : DiskReserve.EXHAUSTED;
  }

  /** Reads the stages in the order in which bytes pass them, so that none is missed. */
  private void measureSpace() {
    long measuredAdmittedBytes = admittedBytes.get();
    long pendingBytes = COPY_COUNT * unappliedBytes.getAsLong() + memory.getTotalBytes();
    WalUsage walUsage = storage.getWal().getUsage();
    StoreUsage storeUsage = storage.getStore().getUsage();
    pendingBytes += storeUsage.unflushedBytes();
    long usedBytes = walUsage.allocatedBytes() + walUsage.archivedBytes() + storeUsage.fileBytes();
    freeBytes = storage.getStore().getFreeDiskBytes();
    synchronized (this) {
      capacityBytes = Math.min(freeBytes, Long.MAX_VALUE - usedBytes) + usedBytes;
      // An entry counts until its second measurement, because unappliedBytes is up to a tick old.
      budgetBytes =
          LongMath.saturatedAdd(freeBytes - pendingBytes, COPY_COUNT * lastMeasuredAdmittedBytes);
      lastMeasuredAdmittedBytes = measuredAdmittedBytes;
      hasFailedWrite = walUsage.allocationFailed() || storage.getWriter().isOutOfSpace();
      classifySpace();
    }
  }

  private synchronized void classifySpace() {
    long availableBytes = getAvailableBytes();
    boolean wasFull = isFull;
    isFull = hasFailedWrite || availableBytes < scaleToCapacity(reserveBytes);
    reserve = hasFailedWrite ? DiskReserve.EXHAUSTED : classifyReserve(availableBytes);
    if (isFull && !wasFull) {
      LOG.warn("The data volume has {} bytes free; sends are refused", freeBytes);
    } else if (wasFull && !isFull) {
      LOG.info("The data volume has {} bytes free; sends are accepted again", freeBytes);
    }
  }
}
