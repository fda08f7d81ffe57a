package dev.tiller.replication.store;

import com.google.common.collect.Sets;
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

  /**
   * The released segments may take this many times the live values, whatever their age. A segment
   * that is copied for this limit therefore has under a third of live bytes.
   */
  private static final int MAX_SIZE_FACTOR = 3;

  private final OpenStorage storage;
  private final WriteAheadLog wal;
  private final DiskMonitor disk;
  private final EventLoop eventLoop;
  private final Counter copiedBytes;
  private final long intervalMs;
  private final long toleratedBytes;
  private boolean isRunning;
  private boolean isRequested = true;
  private Set<Segment> sparseSegments = Set.of();
  private long earliestSweepMs = Long.MIN_VALUE;
  private long nextIntervalMs = Long.MIN_VALUE;
  private long sweptBatchCount;
  private long checkpointPosition;
  private long previousLiveBytes;

  /**
   * The most live bytes in this interval. A backlog that drains does not lower the limit at once.
   */
  private long peakLiveBytes;

  /** The same for the previous interval. */
  private long previousPeakLiveBytes;

  /** The checkpoint position at the start of this interval. */
  private long intervalPosition;

  /** The same for the previous interval. Later values are likely to be deleted soon. */
  private long oldPosition;

  /**
   * Survivors are copied after {@code intervalMs} at the earliest, unless space is short or the
   * segments exceed their limit by {@code toleratedBytes}.
   */
  public SegmentCollector(
      OpenStorage storage,
      DiskMonitor disk,
      EventLoop eventLoop,
      Counter copiedBytes,
      long intervalMs,
      long toleratedBytes) {
    this.storage = storage;
    this.disk = disk;
    this.eventLoop = eventLoop;
    this.copiedBytes = copiedBytes;
    this.intervalMs = intervalMs;
    this.toleratedBytes = toleratedBytes;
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
      previousPeakLiveBytes = peakLiveBytes;
      peakLiveBytes = 0;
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
    Set<Segment> oldSegments = selectOldSegments(filterUsages(result.usages(), endPosition));
    Set<Segment> excessSegments = selectExcessSegments(result.usages());
    sparseSegments = Sets.union(oldSegments, excessSegments).immutableCopy();
  }

  private Set<Segment> selectOldSegments(List<Usage> usages) {
    long liveBytes = sumLiveBytes(usages);
    boolean isDraining = liveBytes < previousLiveBytes - previousLiveBytes / DRAIN_DIVISOR;
    previousLiveBytes = liveBytes;
    if (isDraining && disk.canArchiveSegments()) {
      // The survivors will probably be consumed too. If not, the next interval's sweep copies them.
      sweptBatchCount = -1;
      return Set.of();
    }
    return SparseSegments.selectSegments(usages, disk.getBytesAboveReserve(), getMaxCopyBytes());
  }

  /** Copying would not free the segments that are still kept for followers. */
  private Set<Segment> selectExcessSegments(List<Usage> usages) {
    peakLiveBytes = Math.max(peakLiveBytes, sumLiveBytes(usages));
    long maxSizeBytes =
        MAX_SIZE_FACTOR * Math.max(peakLiveBytes, previousPeakLiveBytes) + toleratedBytes;
    return SparseSegments.selectExcessSegments(
        filterUsages(usages, wal.getReadablePosition()), maxSizeBytes, getMaxCopyBytes());
  }

  private long getMaxCopyBytes() {
    return disk.getRecoveryBytes() / 3;
  }

  private static List<Usage> filterUsages(List<Usage> usages, long endPosition) {
    return usages.stream()
        .filter(usage -> usage.segment().getEndPosition() <= endPosition)
        .toList();
  }

  private static long sumLiveBytes(List<Usage> usages) {
    return usages.stream().mapToLong(Usage::liveBytes).sum();
  }
}
