package dev.tiller.replication.store;

import dev.tiller.storage.wal.Segment;
import dev.tiller.storage.wal.SegmentReferences.Usage;
import dev.tiller.storage.wal.WriteAheadLog;
import dev.tiller.transport.EventLoop;
import io.micrometer.core.instrument.Counter;
import java.util.List;
import java.util.Set;

/**
 * Decides when to {@link ReferenceSweep sweep} the references to the WAL, and which segments'
 * survivors to copy. Owned by one loop.
 */
public final class SegmentCollector {
  /**
   * Limits sweeps to about a tenth of a core. Their duration would also count the wait for a flush,
   * and so free segments latest when the disk is busiest.
   */
  private static final int MAX_SUMMARIES_PER_MS = 50;

  /** Spare segments for the variation between sweeps. Virtual disks write new blocks slowly. */
  private static final long MAX_EXTRA_SPARE_BYTES = 2L << 30;

  /** A backlog is draining if it loses one part in this many between two sweeps. */
  private static final int DRAIN_DIVISOR = 32;

  private final OpenStorage storage;
  private final WriteAheadLog wal;
  private final DiskMonitor disk;
  private final EventLoop eventLoop;
  private final Counter copiedBytes;
  private final long intervalMs;
  private boolean isRunning;
  private boolean isRequested = true;
  private Set<Segment> sparseSegments = Set.of();
  private long earliestSweepMs = Long.MIN_VALUE;
  private long nextIntervalMs = Long.MIN_VALUE;
  private long sweptBatchCount;
  private long checkpointPosition;
  private long previousLiveBytes;

  /** The checkpoint position at the start of this interval. */
  private long intervalPosition;

  /** The same for the previous interval. Later values are likely to be deleted soon. */
  private long oldPosition;

  /** Survivors are copied after {@code intervalMs} at the earliest, unless space is short. */
  public SegmentCollector(
      OpenStorage storage,
      DiskMonitor disk,
      EventLoop eventLoop,
      Counter copiedBytes,
      long intervalMs) {
    this.storage = storage;
    this.disk = disk;
    this.eventLoop = eventLoop;
    this.copiedBytes = copiedBytes;
    this.intervalMs = intervalMs;
    wal = storage.getWal();
  }

  /** Requests a sweep. No later batch adds a reference to a record before {@code position}. */
  public void onCheckpointDurable(long position) {
    checkpointPosition = position;
    isRequested = true;
  }

  /** Starts a sweep if one is due. Call it periodically between checkpoints, to save a flush. */
  public void sweepIfDue() {
    long referencedBytes = wal.getReferences().getReferencedBytes();
    long maxSpareBytes = Math.min(disk.getBytesAboveReserve() / 4, MAX_EXTRA_SPARE_BYTES);
    wal.setExtraSpareBytes(Math.min(referencedBytes, maxSpareBytes));
    // Spare segments count as used, so near the reserve a sweep must return those that it frees.
    wal.setReusingArchivedSegments(disk.canArchiveSegments());
    long startMs = eventLoop.getMonotonicMs();
    long batchCount = storage.getWriter().getBatchCount();
    if (startMs >= nextIntervalMs) {
      nextIntervalMs = startMs + intervalMs;
      isRequested |= batchCount != sweptBatchCount || oldPosition != intervalPosition;
      oldPosition = intervalPosition;
      intervalPosition = getCompletePosition();
    }
    boolean isDue = !sparseSegments.isEmpty() || (isRequested && startMs >= earliestSweepMs);
    if (isRunning || referencedBytes == 0 || !isDue || storage.getStore().isDamaged()) {
      return;
    }
    isRunning = true;
    isRequested = false;
    sweptBatchCount = batchCount;
    Set<Segment> copied = sparseSegments;
    long endPosition = disk.canArchiveSegments() ? oldPosition : getCompletePosition();
    storage
        .getWriter()
        .submitTask(
            () ->
                new ReferenceSweep(
                        storage,
                        copied,
                        result -> eventLoop.execute(() -> onSwept(result, endPosition)))
                    .continuePass());
  }

  private long getCompletePosition() {
    return Math.max(checkpointPosition, wal.getReleasedPosition());
  }

  private void onSwept(ReferenceSweep.Result result, long endPosition) {
    isRunning = false;
    copiedBytes.increment((double) result.copiedBytes());
    if (!sparseSegments.isEmpty()) {
      // The chunks that it rewrote kept their segments, and did not count as live.
      sparseSegments = Set.of();
      isRequested = true;
      return;
    }
    earliestSweepMs = eventLoop.getMonotonicMs() + result.summaryCount() / MAX_SUMMARIES_PER_MS;
    List<Usage> usages =
        result.usages().stream()
            .filter(usage -> usage.segment().getEndPosition() <= endPosition)
            .toList();
    long liveBytes = usages.stream().mapToLong(Usage::liveBytes).sum();
    boolean isDraining = liveBytes < previousLiveBytes - previousLiveBytes / DRAIN_DIVISOR;
    previousLiveBytes = liveBytes;
    if (isDraining && disk.canArchiveSegments()) {
      // The survivors will probably be consumed too. If not, the next interval's sweep copies them.
      sweptBatchCount = -1;
      return;
    }
    sparseSegments =
        SparseSegments.selectSegments(
            usages, disk.getBytesAboveReserve(), disk.getRecoveryBytes() / 3);
  }
}
