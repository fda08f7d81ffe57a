package dev.tiller.protocol.packed;

import dev.tiller.protocol.Responses;
import dev.tiller.protocol.wire.ConnectionStatus;
import dev.tiller.protocol.wire.Response;
import dev.tiller.transport.buffer.BufferReader;
import dev.tiller.transport.buffer.MalformedBufferException;
import dev.tiller.transport.buffer.SharedBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Decodes the responses of a frame: each is its type (u8), request ID (i64), body size (i32) and
 * body. Methods throw {@link MalformedBufferException}.
 */
public final class ResponseReader {
  /** The size of a response without its body. */
  public static final int HEADER_BYTES = 1 + Long.BYTES + Integer.BYTES;

  /** A {@link Response}, which ends its request. */
  static final int FINAL_TYPE = 0;

  /** A {@link SubscriptionStatus} and grants. */
  static final int DELIVERIES_TYPE = 1;

  /** The tag of field 2, the lowest of {@link ConnectionStatus}. */
  private static final int MIN_STATUS_TAG = 2 << 3;

  static final short COMMITTED_ENCODING =
      Responses.COMMITTED.toByteString().asReadOnlyByteBuffer().getShort();
  static final short SENT_ENCODING =
      Responses.SENT.toByteString().asReadOnlyByteBuffer().getShort();

  /** Receives the responses in order. Nothing that it is passed refers to the frame. */
  public interface Listener {
    void onResponse(long requestId, Response response);

    void onDeliveries(long requestId, SubscriptionStatus status, List<GrantView> grants);
  }

  private ResponseReader() {}

  /** Returns the content of a status frame, or null for a frame of responses. */
  public static @Nullable ConnectionStatus readStatus(SharedBuffer frame) {
    return frame.getLength() > 0 && Byte.toUnsignedInt(frame.getByte(0)) < MIN_STATUS_TAG
        ? null
        : new BufferReader().reset(frame).readMessage(ConnectionStatus.parser(), frame.getLength());
  }

  public static void readResponses(SharedBuffer frame, Listener listener) {
    BufferReader frameReader = new BufferReader().reset(frame);
    BufferReader bodyReader = new BufferReader();
    while (frameReader.hasRemaining()) {
      int type = frameReader.readUnsignedByte();
      long requestId = frameReader.readLong();
      int bodyBytes = frameReader.readInt();
      bodyReader.reset(frame, frameReader.skipBytes(bodyBytes), bodyBytes);
      switch (type) {
        case FINAL_TYPE -> listener.onResponse(requestId, readResponse(bodyReader));
        case DELIVERIES_TYPE ->
            listener.onDeliveries(
                requestId,
                SubscriptionStatus.readFrom(bodyReader),
                GrantView.copyGrants(bodyReader.readSlice(bodyReader.getRemainingBytes())));
        default -> throw new MalformedBufferException("response type " + type + " is unknown");
      }
    }
  }

  private static Response readResponse(BufferReader reader) {
    if (reader.getRemainingBytes() == Short.BYTES) {
      short encoding = reader.getBuffer().getShort(reader.getPosition());
      if (encoding == COMMITTED_ENCODING) {
        return Responses.COMMITTED;
      }
      if (encoding == SENT_ENCODING) {
        return Responses.SENT;
      }
    }
    return reader.readMessage(Response.parser(), reader.getRemainingBytes());
  }
}
