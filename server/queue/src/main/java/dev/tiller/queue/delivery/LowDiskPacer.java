package dev.tiller.queue.delivery;

import dev.tiller.queue.runtime.ShardRuntime;

/**
 * A token bucket that limits a shard's grants while a replica's disk is full. Outputs take space at
 * once, whereas a committed message frees it only after compaction, so a drain at full speed would
 * exhaust the reserved space. Owned by the shard's loop.
 */
final class LowDiskPacer {
  /** Charged for each grant, because its outputs may be larger than its messages. */
  private static final long GRANT_BYTES = 2560;

  private static final long MAX_BURST_MS = 4;

  private final ShardRuntime runtime;
  private long availableBytes;
  private long refilledAtMs;

  LowDiskPacer(ShardRuntime runtime) {
    this.runtime = runtime;
    refilledAtMs = runtime.loop.getMonotonicMs();
  }

  boolean isPaused() {
    long bytesPerMs = runtime.store.getDrainBytesPerMs();
    if (bytesPerMs == 0) {
      availableBytes = 0;
      return false;
    }
    long nowMs = runtime.loop.getMonotonicMs();
    availableBytes += Math.min(nowMs - refilledAtMs, MAX_BURST_MS) * bytesPerMs;
    availableBytes = Math.min(availableBytes, MAX_BURST_MS * bytesPerMs);
    refilledAtMs = nowMs;
    return availableBytes < 0;
  }

  void onGrantStarted() {
    availableBytes -= GRANT_BYTES;
  }

  void onRunGranted(long runBytes) {
    availableBytes -= runBytes;
  }
}
