package dev.tiller.client;

import org.jspecify.annotations.Nullable;

/**
 * A snapshot of a worker, for health checks and metrics.
 *
 * @param activeKeyCount the keys whose handlers are running or about to run
 * @param pendingCommitCount the keys whose commit or nack awaits its result
 * @param committedCount the messages committed since the start
 * @param errorCount the errors reported since the start
 * @param lastError the latest of them, or null
 */
public record WorkerStatus(
    State state,
    int activeKeyCount,
    int pendingCommitCount,
    long committedCount,
    long errorCount,
    @Nullable Throwable lastError) {
  /** Whether the worker receives messages. */
  public enum State {
    /** A queue is missing, or a shard has not accepted the subscription. The others deliver. */
    CONNECTING,
    /** It is subscribed to every shard of its queues. */
    RUNNING,
    /** It starts no handler until it is resumed. */
    PAUSED,
    /** It is finishing its messages. */
    CLOSING,
    /** It has ended. */
    CLOSED
  }
}
