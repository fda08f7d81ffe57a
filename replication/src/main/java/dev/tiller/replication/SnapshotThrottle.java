package dev.tiller.replication;

import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/** Limits the number and the total rate of one broker's snapshot transfers. Thread-safe. */
final class SnapshotThrottle {
  final Semaphore senderPermits;
  final Semaphore receiverPermits;
  private final long bytesPerSecond;
  private long nextChunkNanos = Long.MIN_VALUE;

  SnapshotThrottle(ReplicationSettings.Snapshots settings) {
    senderPermits = new Semaphore(settings.maxTransferCount());
    receiverPermits = new Semaphore(settings.maxTransferCount());
    bytesPerSecond = settings.bytesPerSecond();
  }

  /** Accounts for a chunk and returns how many nanoseconds it must wait for earlier ones. */
  synchronized long reserveBytes(long sizeBytes, long nowNanos) {
    long startNanos = Math.max(nextChunkNanos, nowNanos);
    nextChunkNanos = startNanos + sizeBytes * TimeUnit.SECONDS.toNanos(1) / bytesPerSecond;
    return startNanos - nowNanos;
  }
}
