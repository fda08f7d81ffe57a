package dev.tiller.queue.staging;

import dev.tiller.queue.runtime.ShardRuntime;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;

/**
 * Decides by the byte rates of the previous tick which queues get staged bodies. Staging saves disk
 * writes and costs a round trip, so it is used only on a busy broker, and not for quiet queues
 * unless their bytes add up.
 */
final class StagingPolicy {
  /** A queue is quiet below the broker's staging threshold divided by this. */
  private static final int QUIET_QUEUE_DIVISOR = 64;

  /** Quiet queues are staged once their sum reaches the threshold divided by this. */
  private static final int QUIET_TOTAL_DIVISOR = 4;

  private final ShardRuntime runtime;
  private Int2LongOpenHashMap bytesByQueue = new Int2LongOpenHashMap();
  private Int2LongOpenHashMap previousBytesByQueue = new Int2LongOpenHashMap();
  private long lastTickMs;
  private long lastTickBytes;
  private boolean enabled;

  /** The bytes that a queue must have received in the previous tick. */
  private long minQueueBytes;

  StagingPolicy(ShardRuntime runtime) {
    this.runtime = runtime;
    lastTickMs = runtime.loop.getMonotonicMs();
    lastTickBytes = runtime.metrics.remoteOutputBytes.sum();
    enabled = runtime.staging.minBytesPerS() == 0;
  }

  void recordRemoteOutput(int queueId, int sizeBytes) {
    runtime.metrics.remoteOutputBytes.add(sizeBytes);
    bytesByQueue.addTo(queueId, sizeBytes);
  }

  boolean shouldStageBody(int queueId, int sizeBytes) {
    return enabled
        && sizeBytes >= runtime.staging.minBodyBytes()
        && previousBytesByQueue.get(queueId) >= minQueueBytes;
  }

  void onTick() {
    long nowMs = runtime.loop.getMonotonicMs();
    long totalBytes = runtime.metrics.remoteOutputBytes.sum();
    double thresholdBytes = runtime.staging.minBytesPerS() / 1000.0 * (nowMs - lastTickMs);
    enabled = totalBytes - lastTickBytes >= (enabled ? thresholdBytes / 2 : thresholdBytes);
    long maxQuietBytes = (long) (thresholdBytes / QUIET_QUEUE_DIVISOR);
    long quietBytes =
        bytesByQueue.values().longStream().filter(bytes -> bytes < maxQuietBytes).sum();
    minQueueBytes = quietBytes < thresholdBytes / QUIET_TOTAL_DIVISOR ? maxQuietBytes : 0;
    previousBytesByQueue = bytesByQueue;
    bytesByQueue = new Int2LongOpenHashMap();
    lastTickMs = nowMs;
    lastTickBytes = totalBytes;
  }
}
