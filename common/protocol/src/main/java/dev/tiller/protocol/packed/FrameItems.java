package dev.tiller.protocol.packed;

import dev.tiller.protocol.Responses;
import dev.tiller.protocol.wire.Response;
import dev.tiller.transport.buffer.BufferWriter;

/** Appends to a frame what {@link RequestReader} and {@link ResponseReader} read. */
public final class FrameItems {
  private FrameItems() {}

  public static void writeRequest(
      BufferWriter frame, long requestId, int shardId, RequestBody body) {
    writeRequest(frame, requestId, shardId, body, 0);
  }

  /** See {@link RequestReader#getFrameIntervalMs}. */
  public static void writeRequest(
      BufferWriter frame, long requestId, int shardId, RequestBody body, int frameIntervalMs) {
    frame.writeByte(body.getType().getCode());
    frame.writeByte(frameIntervalMs);
    frame.writeLong(requestId);
    frame.writeInt(shardId);
    int sizeOffset = frame.reserveBytes(Integer.BYTES);
    body.writeTo(frame);
    Fields.setSize(frame, sizeOffset);
  }

  @SuppressWarnings("ReferenceEquality") // An equal response gets the same bytes, more slowly.
  public static void writeResponse(BufferWriter frame, long requestId, Response response) {
    int sizeOffset = startResponse(frame, ResponseReader.FINAL_TYPE, requestId);
    if (response == Responses.COMMITTED) {
      frame.writeShort(ResponseReader.COMMITTED_ENCODING);
    } else if (response == Responses.SENT) {
      frame.writeShort(ResponseReader.SENT_ENCODING);
    } else {
      frame.writeMessage(response);
    }
    Fields.setSize(frame, sizeOffset);
  }

  public static void writeDeliveries(
      BufferWriter frame, long requestId, SubscriptionStatus status, EncodedGrants grants) {
    int sizeOffset = startResponse(frame, ResponseReader.DELIVERIES_TYPE, requestId);
    status.writeTo(frame);
    grants.writeTo(frame);
    Fields.setSize(frame, sizeOffset);
  }

  private static int startResponse(BufferWriter frame, int type, long requestId) {
    frame.writeByte(type);
    frame.writeLong(requestId);
    return frame.reserveBytes(Integer.BYTES);
  }
}
