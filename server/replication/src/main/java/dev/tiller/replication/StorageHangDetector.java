package dev.tiller.replication;

import dev.tiller.replication.store.CheckpointWriter;
import dev.tiller.replication.store.DiskMonitor;
import dev.tiller.replication.store.OpenStorage;
import dev.tiller.shard.replica.ReplicaManager;
import dev.tiller.transport.EventLoop;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Measures for how long the checkpoint writer, or all reader threads, have had work and made no
 * progress. The age of the work does not count, because a slow disk must finish it. Time is counted
 * in ticks, so a pause of the process adds nothing. Runs on the first loop.
 */
final class StorageHangDetector {
  /** A flush can have two consecutive syncs without progress, which may take seconds each. */
  private static final int MIN_HANG_MS = ReplicaManager.STORAGE_HANG_TIMEOUT_MS / 3;

  /** The time without a completed read after which an empty task looks for a free thread. */
  private static final int READ_PROBE_DELAY_MS = 1000;

  private final OpenStorage storage;
  private final DiskMonitor disk;
  private final AtomicLong readGraceDeadlineMs;
  private final EventLoop loop;
  private final int tickMs;
  private long writeProgress;
  private long completedReadCount;
  private long writeSilenceMs;
  private long readSilenceMs;
  private boolean isProbePending;
  private volatile long hangMs;

  /**
   * Reads count as progressing until {@code readGraceDeadlineMs}; see {@link ReadStallDetector}.
   */
  StorageHangDetector(
      OpenStorage storage,
      DiskMonitor disk,
      AtomicLong readGraceDeadlineMs,
      EventLoop loop,
      int tickMs) {
    this.storage = storage;
    this.disk = disk;
    this.readGraceDeadlineMs = readGraceDeadlineMs;
    this.loop = loop;
    this.tickMs = tickMs;
  }

  /** See {@link ReplicaManager#getStorageHangMs}. Callable from any thread. */
  long getHangMs() {
    return hangMs;
  }

  /** Returns whether peers should stop waiting for this storage. Callable from any thread. */
  boolean hasTimedOut() {
    return hangMs >= ReplicaManager.STORAGE_HANG_TIMEOUT_MS;
  }

  void onTick() {
    writeSilenceMs = isWriterSilent() ? writeSilenceMs + tickMs : 0;
    readSilenceMs = areReadersSilent() ? readSilenceMs + tickMs : 0;
    if (readSilenceMs >= READ_PROBE_DELAY_MS && !isProbePending) {
      isProbePending = true;
      storage.submitTask(() -> loop.execute(() -> isProbePending = false));
    }
    long silenceMs = Math.max(writeSilenceMs, readSilenceMs);
    hangMs = silenceMs < MIN_HANG_MS ? 0 : silenceMs;
  }

  /** A writer that waits for space is not hung: consumers must reach the broker to free it. */
  private boolean isWriterSilent() {
    CheckpointWriter writer = storage.getWriter();
    if (!writer.isBusy() || disk.isSpaceScarce()) {
      return false;
    }
    long previousProgress = writeProgress;
    writeProgress = writer.getStepCount() + storage.getStore().getWriteProgress();
    return writeProgress == previousProgress;
  }

  private boolean areReadersSilent() {
    long previousCount = completedReadCount;
    completedReadCount = storage.getCompletedTaskCount();
    return completedReadCount == previousCount
        && storage.getSubmittedTaskCount() > completedReadCount
        && loop.getMonotonicMs() >= readGraceDeadlineMs.get();
  }
}
