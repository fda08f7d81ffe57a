package dev.tiller.client.internal.producer;

import dev.tiller.protocol.wire.FailureCode;

/**
 * The number of batches that a session may have unresolved. An overloaded shard halves it, and it
 * grows by one per window of successes, so that few bytes are sent only to wait or to be refused.
 * Owned by the loop.
 */
final class SendWindow {
  private final int maxSize;
  private int size;
  private int successCount;
  private int failureCount;

  SendWindow(int maxSize) {
    this.maxSize = maxSize;
    size = maxSize;
  }

  /** Returns the size. From a failure until the next success, one batch probes the shard. */
  int getSize() {
    return failureCount > 0 ? 1 : size;
  }

  void recordSuccess() {
    failureCount = 0;
    if (++successCount >= size) {
      successCount = 0;
      size = Math.min(maxSize, size + 1);
    }
  }

  /** Returns the number of failures since the last success. */
  int recordFailure(FailureCode code) {
    if (code == FailureCode.OVERLOADED) {
      halveSize();
    }
    return ++failureCount;
  }

  void halveSize() {
    successCount = 0;
    size = Math.max(1, size / 2);
  }
}
