package dev.tiller.broker.connection;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.UnsafeByteOperations;
import dev.tiller.protocol.DecodedSize;
import dev.tiller.protocol.packed.MessageView;
import dev.tiller.protocol.packed.RequestReader;
import dev.tiller.protocol.packed.RequestType;
import dev.tiller.protocol.wire.Request;
import dev.tiller.transport.ClientLimits;
import dev.tiller.transport.buffer.SharedBuffer;
import java.nio.ByteBuffer;

/** Computes the memory that a client's frame needs until its requests are answered. */
public final class FrameSize {
  /** The heap of an unanswered request beyond its content. */
  public static final int CALL_BYTES = 256;

  /** The heap of a decoded request without its messages or Protocol Buffers fields. */
  private static final int BODY_BYTES = 192;

  private static final DecodedSize.Schema SCHEMA = new DecodedSize.Schema(Request.getDescriptor());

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
   * Returns the memory of {@code frame}, of its decoded form, and {@link #CALL_BYTES} per request.
   *
   * @throws InvalidProtocolBufferException if a request is malformed or that size is above the
   *     limit
   */
  public static long measureFrame(SharedBuffer frame) throws InvalidProtocolBufferException {
    long sizeBytes = frame.getPinnedBytes();
    for (RequestReader reader = new RequestReader(frame); reader.readHeader(); ) {
      sizeBytes += CALL_BYTES + BODY_BYTES + measureBody(reader);
    }
    if (sizeBytes > ClientLimits.MAX_RESERVATION_BYTES) {
      throw new ExcessException(sizeBytes);
    }
    return sizeBytes;
  }

  private static long measureBody(RequestReader reader) throws InvalidProtocolBufferException {
    if (reader.getType() == RequestType.STORE_RECORDS) {
      // The message count does not bound the decoded size of its records' extras.
      throw new InvalidProtocolBufferException("only a broker may transfer records");
    }
    if (reader.getType() != RequestType.PROTOBUF) {
      return (long) reader.getMessageCount() * MessageView.HEAP_BYTES;
    }
    ByteBuffer body = reader.getEncodedBody().bytes().asByteBuffer(0, reader.getBodyBytes());
    return reader.getBodyBytes()
        + SCHEMA.measureMessage(UnsafeByteOperations.unsafeWrap(body)).getHeapBytes();
  }
}
