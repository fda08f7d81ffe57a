package dev.tiller.verifier.load;

import java.nio.ByteBuffer;

/**
 * The first bytes of every payload.
 *
 * @param messageId unique within a stage; output i of message m has the ID m * outputs + i
 * @param scheduledUs when the original send was due, or {@link #BACKLOG} or {@link #MINIMAL}
 * @param createdMs when this message was passed to the client
 * @param source identifies the producer session or the upstream key, which defines the order
 * @param sequence increases with each message of the source
 */
public record MessageHeader(
    long messageId, long scheduledUs, int createdMs, int source, int sequence) {
  static final int BYTES = 2 * Long.BYTES + 3 * Integer.BYTES;
  public static final long BACKLOG = -1;

  /** A backlog message that, like its outputs, has only the header and is never rekeyed. */
  static final long MINIMAL = -2;

  public static MessageHeader readFrom(byte[] payload) {
    ByteBuffer buffer = ByteBuffer.wrap(payload);
    return new MessageHeader(
        buffer.getLong(), buffer.getLong(), buffer.getInt(), buffer.getInt(), buffer.getInt());
  }

  void writeTo(byte[] payload) {
    ByteBuffer.wrap(payload)
        .putLong(messageId)
        .putLong(scheduledUs)
        .putInt(createdMs)
        .putInt(source)
        .putInt(sequence);
  }
}
