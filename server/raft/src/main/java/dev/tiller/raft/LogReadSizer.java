package dev.tiller.raft;

import java.util.function.LongSupplier;

/**
 * Sizes the successive WAL reads of a reader that is behind the end of a log. With a fixed size and
 * one read at a time, it never catches up while the log grows by that size per read latency. Each
 * read therefore also takes as many bytes as were appended since the previous one.
 */
public final class LogReadSizer {
  private final LongSupplier appendedBytes;
  private final int baseBytes;
  private long previousAppendedBytes;

  /** {@code appendedBytes} returns the total size of the appended entries, and never decreases. */
  public LogReadSizer(LongSupplier appendedBytes, int baseBytes) {
    this.appendedBytes = appendedBytes;
    this.baseBytes = baseBytes;
    previousAppendedBytes = appendedBytes.getAsLong();
  }

  /** Returns the size of a read that starts now: from {@code baseBytes} up to {@code maxBytes}. */
  public int startRead(long maxBytes) {
    long growthBytes = appendedBytes.getAsLong() - previousAppendedBytes;
    previousAppendedBytes += growthBytes;
    long sizeBytes = Math.max(baseBytes, Math.min(baseBytes + growthBytes, maxBytes));
    return (int) Math.min(sizeBytes, Integer.MAX_VALUE);
  }
}
