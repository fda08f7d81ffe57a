package dev.tiller.client;

import java.time.Duration;

/**
 * The parameters of {@link LowLevelClient#receive}.
 *
 * @param maxMessages from 1 to 10,000
 * @param waitTime how long to wait for a first message; zero returns what is ready
 * @param leaseDuration from 100 ms to 12 hours, or zero for the queue's setting
 * @param maxMessagesPerKey from 1 to 1,024; messages of one key must be committed in order
 */
public record ReceiveOptions(
    int maxMessages, Duration waitTime, Duration leaseDuration, int maxMessagesPerKey) {
  /** One message, no wait and the queue's lease duration. */
  public static final ReceiveOptions DEFAULT =
      new ReceiveOptions(1, Duration.ZERO, Duration.ZERO, 1);

  /** Returns a copy with another {@code maxMessages}. */
  public ReceiveOptions withMaxMessages(int maxMessages) {
    return new ReceiveOptions(maxMessages, waitTime, leaseDuration, maxMessagesPerKey);
  }

  /** Returns a copy with another {@code waitTime}. */
  public ReceiveOptions withWaitTime(Duration waitTime) {
    return new ReceiveOptions(maxMessages, waitTime, leaseDuration, maxMessagesPerKey);
  }

  /** Returns a copy with another {@code leaseDuration}. */
  public ReceiveOptions withLeaseDuration(Duration leaseDuration) {
    return new ReceiveOptions(maxMessages, waitTime, leaseDuration, maxMessagesPerKey);
  }

  /** Returns a copy with another {@code maxMessagesPerKey}. */
  public ReceiveOptions withMaxMessagesPerKey(int maxMessagesPerKey) {
    return new ReceiveOptions(maxMessages, waitTime, leaseDuration, maxMessagesPerKey);
  }
}
