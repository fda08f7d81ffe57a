package dev.tiller.protocol.packed;

import dev.tiller.protocol.wire.Request;
import dev.tiller.transport.buffer.BufferReader;
import dev.tiller.transport.buffer.BufferWriter;

/** A request that has no packed encoding. It is parsed from a copy, so it outlives its frame. */
public record ProtobufRequest(Request request) implements RequestBody {
  public static ProtobufRequest of(Request.Builder request) {
    return new ProtobufRequest(request.build());
  }

  /** Returns the request in {@code body}, or one without a body if {@code body} is packed. */
  public static Request unwrapRequest(RequestBody body) {
    return body instanceof ProtobufRequest protobuf
        ? protobuf.request
        : Request.getDefaultInstance();
  }

  static ProtobufRequest readFrom(BufferReader reader) {
    return new ProtobufRequest(reader.readMessage(Request.parser(), reader.getRemainingBytes()));
  }

  @Override
  public RequestType getType() {
    return RequestType.PROTOBUF;
  }

  @Override
  public long getSizeBytes() {
    return request.getSerializedSize();
  }

  @Override
  public void writeTo(BufferWriter writer) {
    writer.writeMessage(request);
  }
}
