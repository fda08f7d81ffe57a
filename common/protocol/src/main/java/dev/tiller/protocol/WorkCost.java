package dev.tiller.protocol;

/** The unit in which flow control measures work: bytes, plus a fixed amount for each message. */
public final class WorkCost {
  /** An empty message takes a broker about as long as this many bytes of a body. */
  private static final long MESSAGE_BYTES = 2048;

  private WorkCost() {}

  /** Returns the cost of storing or delivering messages with a total size of {@code byteCount}. */
  public static long computeCost(long messageCount, long byteCount) {
    return messageCount * MESSAGE_BYTES + byteCount;
  }
}
