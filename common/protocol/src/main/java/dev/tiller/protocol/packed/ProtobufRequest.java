package dev.tiller.protocol.packed;

import com.google.protobuf.DiscardUnknownFieldsParser;
import com.google.protobuf.Parser;
import dev.tiller.protocol.wire.Request;
import dev.tiller.transport.buffer.BufferReader;
import dev.tiller.transport.buffer.BufferWriter;

/** A request that has no packed encoding. It is parsed from a copy, so it outlives its frame. */
public record ProtobufRequest(Request request) implements RequestBody {
  /** No validation covers an unknown field, so none may reach a row or a log. */
  private static final Parser<Request> PARSER = DiscardUnknownFieldsParser.wrap(Request.parser());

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
    return new ProtobufRequest(reader.readMessage(PARSER, reader.getRemainingBytes()));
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
