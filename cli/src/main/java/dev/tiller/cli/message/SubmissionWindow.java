package dev.tiller.cli.message;

import dev.tiller.client.Message;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;

/**
 * Limits a bulk send's unresolved bytes to what the cluster has recently resolved in a quarter of
 * the send timeout. That timeout starts at submission, so on a slow link a full send buffer would
 * expire before it was transmitted. Thread-safe, with one submitting thread.
 */
final class SubmissionWindow {
  private static final int MIN_WINDOW_BYTES = 128 << 10;
  private static final long MESSAGE_OVERHEAD_BYTES = 32;
  private static final int INTERVALS_PER_TIMEOUT = 4;

  private final long intervalNanos;
  private final LongSupplier clockNanos;
  private long intervalStartNanos;
  private long currentIntervalBytes;
  private long previousIntervalBytes;
  private long unresolvedBytes;
  private CompletableFuture<Void> capacity = CompletableFuture.completedFuture(null);

  SubmissionWindow(Duration sendTimeout, LongSupplier clockNanos) {
    intervalNanos = sendTimeout.toNanos() / INTERVALS_PER_TIMEOUT;
    this.clockNanos = clockNanos;
    intervalStartNanos = clockNanos.getAsLong();
  }

  /** Counts a submitted send. The result completes when the next one may be submitted. */
  @SuppressWarnings("FutureReturnValueIgnored") // The caller handles the send's outcome.
  synchronized CompletableFuture<Void> trackSend(CompletableFuture<?> send, Message message) {
    long sizeBytes = estimateBytes(message);
    unresolvedBytes += sizeBytes;
    send.whenComplete((result, failure) -> recordResolution(sizeBytes));
    if (isFull()) {
      capacity = new CompletableFuture<>();
    }
    return capacity;
  }

  private synchronized void recordResolution(long sizeBytes) {
    unresolvedBytes -= sizeBytes;
    advanceInterval();
    currentIntervalBytes += sizeBytes;
    if (!capacity.isDone() && !isFull()) {
      capacity.complete(null);
    }
  }

  private static long estimateBytes(Message message) {
    long sizeBytes =
        MESSAGE_OVERHEAD_BYTES
            + message.body().length
            + Objects.requireNonNullElse(message.key(), "").length();
    for (Map.Entry<String, String> header : message.headers().entrySet()) {
      sizeBytes += header.getKey().length() + header.getValue().length();
    }
    return sizeBytes;
  }

  private boolean isFull() {
    advanceInterval();
    return unresolvedBytes
        >= Math.max(MIN_WINDOW_BYTES, Math.max(currentIntervalBytes, previousIntervalBytes));
  }

  private void advanceInterval() {
    long elapsedNanos = clockNanos.getAsLong() - intervalStartNanos;
    if (elapsedNanos >= intervalNanos) {
      previousIntervalBytes = elapsedNanos < 2 * intervalNanos ? currentIntervalBytes : 0;
      currentIntervalBytes = 0;
      intervalStartNanos += elapsedNanos;
    }
  }
}
