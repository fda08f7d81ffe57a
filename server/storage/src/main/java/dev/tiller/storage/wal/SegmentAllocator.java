package dev.tiller.storage.wal;

import com.google.common.collect.Streams;
import dev.tiller.storage.OutOfSpaceException;
import dev.tiller.storage.StorageException;
import dev.tiller.storage.file.BlockFile;
import io.micrometer.core.instrument.Counter;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps allocated segments ahead of the writer, by reusing released segments and creating new ones
 * on the background executor. Thread-safe; only {@link #close} blocks.
 */
final class SegmentAllocator implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(SegmentAllocator.class);

  /**
   * The first sync of an allocated block also writes metadata. From this many blocks per batch,
   * that costs less than writing every block twice. See {@code journal/segment-allocation.md}.
   */
  private static final int MIN_UNFILLED_BATCH_BLOCKS = 8;

  /** The zeros between two syncs, for which the log's own flushes may have to wait. */
  private static final int ZERO_FILL_STEP_BYTES = 2 << 20;

  /** The mean size of a batch covers about this many batches. */
  private static final int MEAN_BATCH_COUNT = 64;

  private final WalSettings settings;
  private final WalEnvironment environment;
  private final SegmentFiles files;
  private final SegmentReferences references;
  private final Consumer<StorageException> failureHandler;
  private final Counter zeroedBytes;

  /** Held during background I/O. Guards the next four fields, and is acquired before this. */
  private final Object ioLock = new Object();

  private @Nullable ByteBuffer zeros;
  private long nextFileId;
  private boolean closed;

  /** Kept after a failed manifest commit, which may have listed it nevertheless. */
  private @Nullable Segment unlistedSegment;

  /** The first batch position at or after the end of each filled segment, in ascending order. */
  private final ArrayDeque<Long> replayCandidates;

  private long writePosition;
  private @Nullable Runnable waitingWrite;
  private boolean taskScheduled;
  private long extraSpareBytes;

  /** An archived segment may have lost its references. */
  private boolean hasDroppedSegments;

  /** No task runs until {@link #retryAllocation} or the release of a segment. */
  private boolean awaitingSpace;

  /** No batch may pass this position, because the durable manifest may already end there. */
  private long trimPosition = Long.MAX_VALUE;

  private volatile long meanBatchBytes;
  private volatile boolean isSpaceScarce;
  private volatile boolean reusesArchivedSegments = true;
  private volatile long releasedPosition;
  private volatile long readablePosition;
  private volatile boolean allocationFailed;
  private volatile boolean useMinimumSegments;

  SegmentAllocator(
      WalSettings settings,
      WalEnvironment environment,
      SegmentFiles files,
      WalRecovery.Result recovered,
      Consumer<StorageException> failureHandler) {
    this.settings = settings;
    this.environment = environment;
    this.files = files;
    this.references = new SegmentReferences(files, this::onSegmentsDropped);
    this.failureHandler = failureHandler;
    this.zeroedBytes = environment.meterRegistry().counter("tiller.wal.zeroed.bytes");
    this.replayCandidates = new ArrayDeque<>(recovered.replayCandidates());
    this.writePosition = recovered.endPosition();
    this.releasedPosition = files.getManifest().getReleasedPosition();
    this.readablePosition = releasedPosition;
    this.nextFileId =
        Streams.stream(files.getManifest().listAllSegments())
                .mapToLong(Segment::fileId)
                .max()
                .orElse(0)
            + 1;
  }

  SegmentReferences getReferences() {
    return references;
  }

  long getReleasedPosition() {
    return releasedPosition;
  }

  long getReadablePosition() {
    return readablePosition;
  }

  boolean hasAllocationFailed() {
    return allocationFailed;
  }

  /**
   * Returns whether segments exist up to {@code endPosition}. If not, {@code write} is submitted to
   * the flush executor once they do.
   */
  synchronized boolean reserveCapacity(long endPosition, Runnable write) {
    writePosition = endPosition;
    boolean available = endPosition <= getWritableEndPosition();
    if (!available) {
      waitingWrite = write;
    }
    scheduleTask();
    return available;
  }

  synchronized void onBatchDurable(Batch batch) {
    meanBatchBytes += (batch.getSizeBytes() - meanBatchBytes) / MEAN_BATCH_COUNT;
    if (files.getManifest().fillsSegment(batch.startPosition(), batch.endPosition())) {
      replayCandidates.addLast(batch.endPosition());
      scheduleTask();
    }
  }

  synchronized void release(long position, long newReadablePosition) {
    if (position <= releasedPosition && newReadablePosition <= readablePosition) {
      return;
    }
    if (newReadablePosition > readablePosition && readablePosition < releasedPosition) {
      onSegmentsDropped();
    }
    releasedPosition = Math.max(releasedPosition, position);
    readablePosition = Math.max(readablePosition, newReadablePosition);
    awaitingSpace &= !hasReleasedSegment();
    scheduleTask();
  }

  private synchronized void onSegmentsDropped() {
    if (!files.getManifest().archivedSegments().isEmpty() || taskScheduled) {
      hasDroppedSegments = true;
      awaitingSpace = false;
      scheduleTask();
    }
  }

  synchronized void setExtraSpareBytes(long sizeBytes) {
    extraSpareBytes = sizeBytes;
    scheduleTask();
  }

  void setReusingArchivedSegments(boolean isReusing) {
    reusesArchivedSegments = isReusing;
  }

  synchronized void retryAllocation() {
    awaitingSpace = false;
    scheduleTask();
  }

  synchronized void setSpaceScarce(boolean isScarce) {
    isSpaceScarce = isScarce;
    scheduleTask();
  }

  /** Schedules the background task if it has work to do. */
  synchronized void scheduleTask() {
    if (!taskScheduled
        && !awaitingSpace
        && (hasReleasedSegment() || hasDroppedSegments || needsTrim() || needsSegment())) {
      taskScheduled = true;
      environment.backgroundExecutor().execute(this::runTask);
    }
  }

  private boolean hasReleasedSegment() {
    return !replayCandidates.isEmpty() && replayCandidates.getFirst() <= releasedPosition;
  }

  private long getWritableEndPosition() {
    return Math.min(trimPosition, files.getManifest().getEndPosition());
  }

  private long getMaxSpareBytes() {
    return isSpaceScarce ? settings.minSegmentBytes() : settings.maxSpareBytes() + extraSpareBytes;
  }

  private synchronized boolean needsTrim() {
    return findTrimPosition() < files.getManifest().getEndPosition();
  }

  /** Returns the end of the last segment to keep. */
  private long findTrimPosition() {
    long position = writePosition + getMaxSpareBytes();
    return position < getWritableEndPosition()
        ? files.getManifest().findSegment(position).getEndPosition()
        : getWritableEndPosition();
  }

  /** Spare capacity grows with the log, so an idle broker preallocates one small segment. */
  private synchronized boolean needsSegment() {
    Manifest manifest = files.getManifest();
    long maxTargetBytes = Math.min(2L * settings.maxSegmentBytes(), getMaxSpareBytes());
    long targetBytes = Math.max(1, Math.min(manifest.getAllocatedBytes() / 2, maxTargetBytes));
    return manifest.getEndPosition() - writePosition < targetBytes;
  }

  private void runTask() {
    synchronized (ioLock) {
      if (closed) {
        return;
      }
      try {
        updateSegments();
      } catch (IOException | StorageException | OutOfMemoryError e) {
        failureHandler.accept(new StorageException("cannot allocate a WAL segment", e));
        return;
      }
      completeTask();
    }
  }

  /** Does the work of the background task on this thread. */
  void updateSegmentsNow() throws IOException {
    synchronized (ioLock) {
      updateSegments();
    }
  }

  private void updateSegments() throws IOException {
    try {
      trimSegments();
      reuseReleasedSegments();
      if (needsSegment()) {
        addSegment();
      }
      allocationFailed = false;
    } catch (IOException e) {
      if (!OutOfSpaceException.isOutOfSpace(e)) {
        throw e;
      }
      onOutOfSpace(e);
    }
  }

  private synchronized void completeTask() {
    taskScheduled = false;
    if (waitingWrite != null && writePosition <= getWritableEndPosition()) {
      environment.flushExecutor().execute(waitingWrite);
      waitingWrite = null;
    }
    scheduleTask();
  }

  private void trimSegments() throws IOException {
    long endPosition;
    synchronized (this) {
      if (!needsTrim()) {
        return;
      }
      trimPosition = findTrimPosition();
      endPosition = trimPosition;
    }
    Manifest manifest = files.getManifest();
    List<Segment> segments = manifest.segments();
    int keptCount = segments.indexOf(manifest.findSegment(endPosition));
    files.commitManifest(manifest.withSegments(segments.subList(0, keptCount)));
    synchronized (this) {
      trimPosition = Long.MAX_VALUE;
    }
    for (Segment segment : segments.subList(keptCount, segments.size())) {
      files.deleteFile(segment);
    }
  }

  private void reuseReleasedSegments() throws IOException {
    Manifest manifest = files.getManifest();
    long replayPosition = manifest.replayPosition();
    long maxEndPosition;
    long keptPosition;
    synchronized (this) {
      keptPosition = readablePosition;
      boolean isDue = hasReleasedSegment() || hasDroppedSegments;
      while (hasReleasedSegment()) {
        replayPosition = replayCandidates.removeFirst();
      }
      if (!isDue) {
        return;
      }
      hasDroppedSegments = false;
      // It stays a candidate until the manifest is committed.
      replayCandidates.addFirst(replayPosition);
      maxEndPosition = writePosition + getMaxSpareBytes();
    }
    List<Segment> archived = new ArrayList<>();
    List<Segment> retained = new ArrayList<>();
    List<Segment> reused = new ArrayList<>();
    List<Segment> surplus = new ArrayList<>();
    long endPosition = manifest.getEndPosition();
    for (Segment segment : manifest.listAllSegments()) {
      if (segment.getEndPosition() > replayPosition) {
        retained.add(segment);
      } else if (segment.getEndPosition() > keptPosition || references.isRetained(segment)) {
        archived.add(segment);
      } else if (endPosition < maxEndPosition
          && (reusesArchivedSegments || !manifest.isArchived(segment))) {
        reused.add(new Segment(segment.fileId(), endPosition, segment.sizeBytes()));
        endPosition += segment.sizeBytes();
      } else {
        surplus.add(segment);
      }
    }
    retained.addAll(reused);
    Manifest newManifest = manifest.withReplayPosition(replayPosition, archived, retained);
    if (!newManifest.equals(manifest)) {
      files.commitManifest(newManifest);
    }
    synchronized (this) {
      replayCandidates.removeFirst();
      useMinimumSegments = false;
    }
    for (Segment segment : surplus) {
      files.deleteFile(segment);
    }
  }

  private void addSegment() throws IOException {
    Manifest manifest = files.getManifest();
    if (unlistedSegment == null) {
      unlistedSegment = createSegment(manifest);
    }
    List<Segment> segments = new ArrayList<>(manifest.segments());
    segments.add(
        new Segment(
            unlistedSegment.fileId(), manifest.getEndPosition(), unlistedSegment.sizeBytes()));
    files.commitManifest(manifest.withSegments(segments));
    unlistedSegment = null;
  }

  private Segment createSegment(Manifest manifest) throws IOException {
    long sizeBytes =
        Math.min(
            Math.max(
                useMinimumSegments || isSpaceScarce ? 0 : manifest.getAllocatedBytes(),
                settings.minSegmentBytes()),
            settings.maxSegmentBytes());
    Segment segment = new Segment(nextFileId++, manifest.getEndPosition(), (int) sizeBytes);
    BlockFile file = files.openFile(segment);
    try {
      fillSegment(segment, file);
      file.sync();
      environment.fileSystem().syncDirectory();
    } catch (IOException e) {
      files.deleteFile(segment);
      throw e;
    }
    return segment;
  }

  /**
   * Writes zeros while the batches are small, and only allocates the rest. Zeros that delay the log
   * make its batches large, and so end themselves.
   */
  private void fillSegment(Segment segment, BlockFile file) throws IOException {
    boolean canAllocate = true;
    long position = segment.startPosition();
    while (position < segment.getEndPosition()) {
      if (canAllocate
          && meanBatchBytes >= (long) MIN_UNFILLED_BATCH_BLOCKS * settings.blockBytes()) {
        if (environment.fileSystem().allocateSpace(segment.getFileName(), segment.sizeBytes())) {
          return;
        }
        canAllocate = false;
      }
      if (position > segment.startPosition()) {
        file.sync();
      }
      if (zeros == null) {
        zeros = environment.fileSystem().allocateBuffer(settings.bufferBytes());
      }
      long endPosition =
          Math.min(
              segment.getEndPosition(),
              position + Math.max(ZERO_FILL_STEP_BYTES, settings.blockBytes()));
      files.writeZeros(segment, position, endPosition, zeros);
      zeroedBytes.increment((double) (endPosition - position));
      position = endPosition;
    }
  }

  private synchronized void onOutOfSpace(IOException cause) {
    if (!allocationFailed) {
      LOG.warn("Cannot allocate a WAL segment; retrying until the volume has space", cause);
    }
    allocationFailed = true;
    awaitingSpace = true;
    useMinimumSegments = true;
  }

  /** Waits for running background I/O and prevents any more. */
  @Override
  public void close() {
    synchronized (ioLock) {
      closed = true;
    }
  }
}
