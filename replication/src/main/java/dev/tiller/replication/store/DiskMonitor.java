package dev.tiller.replication.store;

import com.google.protobuf.ByteString;
import dev.tiller.replication.rows.BufferMemory;
import dev.tiller.replication.rows.RowKeys;
import dev.tiller.shard.DiskReserve;
import dev.tiller.shard.KeyRange;
import dev.tiller.shard.RowKey;
import dev.tiller.storage.OutOfSpaceException;
import dev.tiller.storage.checkpoint.StoreUsage;
import dev.tiller.storage.wal.WalUsage;
import dev.tiller.transport.EventLoop;
import java.util.ArrayDeque;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Measures and reclaims the data volume's space off the event loops. Thread-safe. */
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

  /** A smaller range is left to background compaction. */
  private static final long MIN_RECLAIMED_BYTES = 16 << 20;

  private final OpenStorage storage;
  private final BufferMemory memory;
  private final long reserveBytes;
  private final AtomicBoolean isMeasuring = new AtomicBoolean();

  /** The first task is running. Guarded by this object's monitor. */
  private final ArrayDeque<Runnable> reclamations = new ArrayDeque<>();

  private volatile long freeBytes;
  private volatile long capacityBytes;
  private volatile boolean isFull;
  private volatile DiskReserve reserve = DiskReserve.SUFFICIENT;

  /** The free space that will be left once the rows in memory are written. */
  private volatile long availableBytes;

  /** Takes the first measurement, which blocks. */
  public DiskMonitor(OpenStorage storage, BufferMemory memory, long reserveBytes) {
    this.memory = memory;
    this.storage = storage;
    this.reserveBytes = reserveBytes;
    measureSpace();
  }

  public long getFreeBytes() {
    return freeBytes;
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
    long headroomBytes = Math.min(availableBytes, reserveBytes) - scaleToCapacity(reserveBytes) / 2;
    return Math.max(MIN_DRAIN_BYTES_PER_MS, headroomBytes / DRAIN_HORIZON_MS / shardCount);
  }

  /** Returns whether half of the reserved space is used too. */
  public boolean isReserveLow() {
    return reserve != DiskReserve.SUFFICIENT;
  }

  /**
   * Returns whether a snapshot may take more space. An urgent one may use most of the reserve,
   * because nothing can be deleted from its shard until it is installed.
   */
  public boolean canStoreSnapshot(boolean isUrgent) {
    return isUrgent
        ? availableBytes >= scaleToCapacity(reserveBytes) / 8
        : reserve != DiskReserve.EXHAUSTED;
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
    storage.getWal().retryAllocation();
    storage.getWriter().retryWrites();
    if (isMeasuring.compareAndSet(false, true)) {
      storage.submitTask(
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

  private DiskReserve classifyReserve() {
    long scaledReserveBytes = scaleToCapacity(reserveBytes);
    if (availableBytes >= scaledReserveBytes / 2) {
      return DiskReserve.SUFFICIENT;
    }
    return availableBytes >= scaledReserveBytes / 8 * 3 ? DiskReserve.LOW : DiskReserve.EXHAUSTED;
  }

  private void measureSpace() {
    WalUsage walUsage = storage.getWal().getUsage();
    StoreUsage storeUsage = storage.getStore().getUsage();
    long usedBytes = walUsage.allocatedBytes() + storeUsage.fileBytes();
    freeBytes = storage.getStore().getFreeDiskBytes();
    capacityBytes = Math.min(freeBytes, Long.MAX_VALUE - usedBytes) + usedBytes;
    availableBytes = Math.max(0, freeBytes - storeUsage.unflushedBytes() - memory.getTotalBytes());
    boolean wasFull = isFull;
    boolean hasFailedWrite = walUsage.allocationFailed() || storage.getWriter().isOutOfSpace();
    isFull = hasFailedWrite || availableBytes < scaleToCapacity(reserveBytes);
    reserve = hasFailedWrite ? DiskReserve.EXHAUSTED : classifyReserve();
    if (isFull && !wasFull) {
      LOG.warn("The data volume has {} bytes free; sends are refused", freeBytes);
    } else if (wasFull && !isFull) {
      LOG.info("The data volume has {} bytes free; sends are accepted again", freeBytes);
    }
  }
}
