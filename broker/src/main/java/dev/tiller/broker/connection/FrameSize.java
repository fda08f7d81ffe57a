package dev.tiller.broker.connection;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.tiller.protocol.DecodedSize;
import dev.tiller.protocol.wire.RequestFrame;
import dev.tiller.transport.ClientLimits;

/** Computes the heap that a client's frame needs until its requests are answered. */
public final class FrameSize {
  /** The heap of an unanswered request beyond its content. */
  public static final int CALL_BYTES = 256;

  private static final DecodedSize.Schema SCHEMA =
      new DecodedSize.Schema(RequestFrame.getDescriptor());

  /** Reports a frame for which a broker can never have the memory. */
  static final class ExcessException extends InvalidProtocolBufferException {
    private static final long serialVersionUID = 1;

    private ExcessException(long heapBytes) {
      super(
          "decoded frame size in bytes is %d but the limit is %d"
              .formatted(heapBytes, ClientLimits.MAX_RESERVATION_BYTES));
    }
  }

  private FrameSize() {}

  /**
   * Returns the size of {@code frame}, of its decoded form, and {@link #CALL_BYTES} per request.
   *
   * @throws InvalidProtocolBufferException if the frame is malformed or that size is above the
   *     limit
   */
  public static long measureFrame(ByteString frame) throws InvalidProtocolBufferException {
    DecodedSize size = SCHEMA.measureMessage(frame);
    long heapBytes = frame.size() + size.getHeapBytes() + (long) size.getFieldCount() * CALL_BYTES;
    if (heapBytes > ClientLimits.MAX_RESERVATION_BYTES) {
      throw new ExcessException(heapBytes);
    }
    return heapBytes;
  }
}
