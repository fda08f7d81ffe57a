package dev.tiller.replication.store;

import com.google.protobuf.ByteString;
import dev.tiller.replication.rows.RowKeys;
import dev.tiller.shard.KeyRange;
import dev.tiller.shard.RowKey;
import dev.tiller.storage.wal.WalUsage;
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

  private final OpenStorage storage;
  private final long reserveBytes;
  private final AtomicBoolean isMeasuring = new AtomicBoolean();

  /** The first range is being reclaimed. Guarded by this object's monitor. */
  private final ArrayDeque<KeyRange> reclaimedRanges = new ArrayDeque<>();

  private volatile long freeBytes;
  private volatile long capacityBytes;
  private volatile boolean isFull;

  /** Takes the first measurement, which blocks. */
  public DiskMonitor(OpenStorage storage, long reserveBytes) {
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
    long headroomBytes = Math.min(freeBytes, reserveBytes) - scaleToCapacity(reserveBytes) / 2;
    return Math.max(MIN_DRAIN_BYTES_PER_MS, headroomBytes / DRAIN_HORIZON_MS / shardCount);
  }

  /** Returns whether half of the reserved space is used too. */
  public boolean isReserveLow() {
    return freeBytes < scaleToCapacity(reserveBytes) / 2;
  }

  /** Lowers a configured size to what suits a small volume. */
  public long scaleToCapacity(long configuredBytes) {
    return Math.min(configuredBytes, capacityBytes / CAPACITY_DIVISOR);
  }

  /** Starts a measurement unless one is running. */
  public void startMeasurement() {
    if (isMeasuring.compareAndSet(false, true)) {
      storage.submitTask(
          () -> {
            measureSpace();
            isMeasuring.set(false);
          });
    }
  }

  /** Frees the space of the deleted rows in {@code range}, after the ranges requested earlier. */
  public synchronized void reclaimRange(KeyRange range) {
    if (reclaimedRanges.isEmpty()) {
      submitReclamation(range);
    }
    if (!reclaimedRanges.contains(range)) {
      reclaimedRanges.add(range);
    }
  }

  private void submitReclamation(KeyRange range) {
    storage.submitTask(
        () -> {
          StoredRanges.reclaimSpace(storage.getStore(), range);
          onRangeReclaimed();
        });
  }

  private synchronized void onRangeReclaimed() {
    reclaimedRanges.removeFirst();
    if (!reclaimedRanges.isEmpty()) {
      submitReclamation(reclaimedRanges.getFirst());
    }
  }

  private void measureSpace() {
    WalUsage walUsage = storage.getWal().getUsage();
    long usedBytes =
        walUsage.allocatedBytes()
            + storage.getStore().estimateRangeBytes(FIRST_ROW_KEY, END_ROW_KEY);
    freeBytes = storage.getStore().getFreeDiskBytes();
    capacityBytes = Math.min(freeBytes, Long.MAX_VALUE - usedBytes) + usedBytes;
    boolean wasFull = isFull;
    isFull = freeBytes < scaleToCapacity(reserveBytes) || walUsage.allocationFailed();
    if (isFull && !wasFull) {
      LOG.warn("The data volume has {} bytes free; sends are refused", freeBytes);
    } else if (wasFull && !isFull) {
      LOG.info("The data volume has {} bytes free; sends are accepted again", freeBytes);
    }
  }
}
