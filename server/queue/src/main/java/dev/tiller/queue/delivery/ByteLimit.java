package dev.tiller.queue.delivery;

import dev.tiller.protocol.packed.DeliverySize;
import dev.tiller.queue.ordering.KeyEntry;

/** What is left of a subscription's {@code max_bytes}. */
final class ByteLimit {
  private final boolean unlimited;
  private long remainingBytes;

  /** The estimated size of the runs that are being read, so that few are read in vain. */
  private long loadingBytes;

  /** {@code maxBytes} is 0 for no limit. */
  ByteLimit(long maxBytes) {
    unlimited = maxBytes == 0;
    remainingBytes = unlimited ? Long.MAX_VALUE : maxBytes;
  }

  boolean canStartLoad() {
    return remainingBytes > loadingBytes;
  }

  void addLoadingBytes(long byteCount) {
    loadingBytes += byteCount;
  }

  /** Shortens {@code run} to the messages that start within the limit, which may be none. */
  void truncateRun(KeyEntry entry, RunLoader.Run run) {
    if (unlimited) {
      return;
    }
    int sharedBytes = entry.key.length + (run.state == null ? 0 : run.state.getLength());
    int count = 0;
    while (count < run.messages.size() && remainingBytes > 0) {
      remainingBytes -=
          DeliverySize.measureMessage(run.messages.get(count++).content(), sharedBytes);
    }
    run.messages = run.messages.subList(0, count);
  }
}
