package dev.tiller.storage.wal;

import dev.tiller.storage.StorageException;
import dev.tiller.storage.file.BlockFile;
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
 * Keeps written-through segments ahead of the writer, by reusing released segments and creating new
 * ones on the background executor. Thread-safe; only {@link #close} blocks.
 */
final class SegmentAllocator implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(SegmentAllocator.class);

  private final WalSettings settings;
  private final WalEnvironment environment;
  private final SegmentFiles files;
  private final Consumer<StorageException> failureHandler;

  /** Held during background I/O. Guards the next three fields, and is acquired before this. */
  private final Object ioLock = new Object();

  private @Nullable ByteBuffer zeros;
  private long nextFileId;
  private boolean closed;

  /** The first batch position at or after the end of each filled segment, in ascending order. */
  private final ArrayDeque<Long> replayCandidates;

  private long writePosition;
  private @Nullable Runnable waitingWrite;
  private boolean taskScheduled;
  private volatile long releasedPosition;
  private volatile boolean allocationFailed;

  SegmentAllocator(
      WalSettings settings,
      WalEnvironment environment,
      SegmentFiles files,
      WalRecovery.Result recovered,
      Consumer<StorageException> failureHandler) {
    this.settings = settings;
    this.environment = environment;
    this.files = files;
    this.failureHandler = failureHandler;
    this.replayCandidates = new ArrayDeque<>(recovered.replayCandidates());
    this.writePosition = recovered.endPosition();
    this.releasedPosition = files.getManifest().getReleasedPosition();
    this.nextFileId =
        files.getManifest().segments().stream().mapToLong(Segment::fileId).max().orElse(0) + 1;
  }

  long getReleasedPosition() {
    return releasedPosition;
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
    boolean available = endPosition <= files.getManifest().getEndPosition();
    if (!available) {
      waitingWrite = write;
    }
    scheduleTask();
    return available;
  }

  synchronized void onBatchDurable(Batch batch) {
    if (files.getManifest().fillsSegment(batch.startPosition(), batch.endPosition())) {
      replayCandidates.addLast(batch.endPosition());
      scheduleTask();
    }
  }

  synchronized void release(long position) {
    releasedPosition = Math.max(releasedPosition, position);
    scheduleTask();
  }

  /** Schedules the background task if it has work to do. */
  synchronized void scheduleTask() {
    if (!taskScheduled && (hasReleasedSegment() || needsSegment())) {
      taskScheduled = true;
      environment.backgroundExecutor().execute(this::runTask);
    }
  }

  private boolean hasReleasedSegment() {
    return !replayCandidates.isEmpty() && replayCandidates.getFirst() <= releasedPosition;
  }

  /** Spare capacity grows with the log, so an idle broker preallocates one small segment. */
  private synchronized boolean needsSegment() {
    Manifest manifest = files.getManifest();
    long maxTargetBytes = Math.min(2L * settings.maxSegmentBytes(), settings.maxSpareBytes());
    long targetBytes = Math.max(1, Math.min(manifest.getAllocatedBytes() / 2, maxTargetBytes));
    return manifest.getEndPosition() - writePosition < (allocationFailed ? 0 : targetBytes);
  }

  private void runTask() {
    synchronized (ioLock) {
      if (closed) {
        return;
      }
      try {
        reuseReleasedSegments();
        if (needsSegment()) {
          createSegment();
        }
      } catch (IOException | StorageException | OutOfMemoryError e) {
        failureHandler.accept(new StorageException("cannot allocate a WAL segment", e));
        return;
      }
      completeTask();
    }
  }

  private synchronized void completeTask() {
    taskScheduled = false;
    if (waitingWrite != null && writePosition <= files.getManifest().getEndPosition()) {
      environment.flushExecutor().execute(waitingWrite);
      waitingWrite = null;
    }
    scheduleTask();
  }

  private void reuseReleasedSegments() throws IOException {
    Manifest manifest = files.getManifest();
    long replayPosition = manifest.replayPosition();
    long maxEndPosition;
    synchronized (this) {
      while (hasReleasedSegment()) {
        replayPosition = replayCandidates.removeFirst();
      }
      maxEndPosition = writePosition + settings.maxSpareBytes();
    }
    if (replayPosition == manifest.replayPosition()) {
      return;
    }
    List<Segment> retained = new ArrayList<>();
    List<Segment> reused = new ArrayList<>();
    List<Segment> surplus = new ArrayList<>();
    long endPosition = manifest.getEndPosition();
    for (Segment segment : manifest.segments()) {
      if (segment.getEndPosition() > replayPosition) {
        retained.add(segment);
      } else if (endPosition < maxEndPosition) {
        reused.add(new Segment(segment.fileId(), endPosition, segment.sizeBytes()));
        endPosition += segment.sizeBytes();
      } else {
        surplus.add(segment);
      }
    }
    retained.addAll(reused);
    files.commitManifest(manifest.withSegments(replayPosition, retained));
    for (Segment segment : surplus) {
      files.deleteFile(segment);
    }
    allocationFailed = false;
  }

  private void createSegment() throws IOException {
    Manifest manifest = files.getManifest();
    long sizeBytes =
        Math.min(
            Math.max(manifest.getAllocatedBytes(), settings.minSegmentBytes()),
            settings.maxSegmentBytes());
    Segment segment = new Segment(nextFileId++, manifest.getEndPosition(), (int) sizeBytes);
    if (zeros == null) {
      zeros = environment.fileSystem().allocateBuffer(settings.bufferBytes());
    }
    BlockFile file = files.openFile(segment);
    try {
      files.writeZeros(segment, segment.startPosition(), segment.getEndPosition(), zeros);
    } catch (IOException e) {
      files.deleteFile(segment);
      onAllocationFailed(e);
      return;
    }
    file.sync();
    environment.fileSystem().syncDirectory();
    List<Segment> segments = new ArrayList<>(manifest.segments());
    segments.add(segment);
    files.commitManifest(manifest.withSegments(manifest.replayPosition(), segments));
    allocationFailed = false;
  }

  private synchronized void onAllocationFailed(IOException cause) throws IOException {
    if (waitingWrite != null) {
      throw cause;
    }
    LOG.warn("Cannot preallocate a WAL segment; continuing with the existing segments", cause);
    allocationFailed = true;
  }

  /** Waits for running background I/O and prevents any more. */
  @Override
  public void close() {
    synchronized (ioLock) {
      closed = true;
    }
  }
}
