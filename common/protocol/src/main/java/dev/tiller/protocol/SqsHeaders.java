package dev.tiller.protocol;

import org.jspecify.annotations.Nullable;

/** The message headers that both the SQS API and the shards write. */
public final class SqsHeaders {
  /** The wall clock time of the send in milliseconds, if the message joins its key later. */
  public static final String SENT_TIMESTAMP = "AWS.SentTimestamp";

  /** For a message that a redrive has moved to a FIFO queue: see {@link #formatSequenceNumber}. */
  public static final String SEQUENCE_NUMBER = "AWS.SequenceNumber";

  private SqsHeaders() {}

  /** Returns whether {@code queue} is the name of a FIFO queue. */
  public static boolean isFifoQueue(String queue) {
    return queue.endsWith(".fifo");
  }

  /** The value names its message, so it has no effect if a worker copies it to an output. */
  public static String formatSequenceNumber(long messageNumber, long sequenceNumber) {
    return Long.toUnsignedString(messageNumber) + ":" + Long.toUnsignedString(sequenceNumber);
  }

  /** Returns the sequence number of the message whose ID ends with {@code messageNumber}. */
  public static String parseSequenceNumber(String messageNumber, @Nullable String value) {
    return value != null && value.matches(messageNumber + ":[0-9]{1,20}")
        ? value.substring(messageNumber.length() + 1)
        : messageNumber;
  }
}
