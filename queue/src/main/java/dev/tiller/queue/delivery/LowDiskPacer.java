package dev.tiller.queue.delivery;

import dev.tiller.queue.runtime.ShardRuntime;

/**
 * Slows a shard's grants while the reserved disk space is low. Outputs take space at once, whereas
 * a committed message frees it only after compaction, so a drain at full speed would fill the disk.
 * Grants never stop, because only commits create space to reclaim. Owned by the shard's loop.
 */
final class LowDiskPacer {
  private static final long MIN_GRANT_INTERVAL_MS = 5;
  private static final long GRANTED_BYTES_PER_MS = 512;

  private final ShardRuntime runtime;
  private long nextGrantMs = Long.MIN_VALUE;

  LowDiskPacer(ShardRuntime runtime) {
    this.runtime = runtime;
  }

  boolean isPaused() {
    return runtime.store.isReclamationBehind() && runtime.loop.getMonotonicMs() < nextGrantMs;
  }

  void onGrantStarted() {
    delayNextGrant(MIN_GRANT_INTERVAL_MS);
  }

  void onRunGranted(long runBytes) {
    delayNextGrant(runBytes / GRANTED_BYTES_PER_MS);
  }

  private void delayNextGrant(long delayMs) {
    if (runtime.store.isReclamationBehind()) {
      nextGrantMs = Math.max(nextGrantMs, runtime.loop.getMonotonicMs()) + delayMs;
    }
  }
}
