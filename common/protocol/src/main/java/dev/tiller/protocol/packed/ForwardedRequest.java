package dev.tiller.protocol.packed;

import dev.tiller.transport.buffer.BufferReader;
import dev.tiller.transport.buffer.BufferWriter;

/**
 * Asks a broker to send {@code body} to another and to return the response. Only brokers may send
 * it. Decoding leaves {@code body} an {@link EncodedRequest}.
 */
public record ForwardedRequest(int targetId, RequestBody body) implements RequestBody {
  static ForwardedRequest readFrom(BufferReader reader) {
    int targetId = reader.readInt();
    RequestType type = RequestType.readFrom(reader);
    int bodyBytes = reader.getRemainingBytes();
    return new ForwardedRequest(
        targetId,
        new EncodedRequest(type, reader.getBuffer().slice(reader.skipBytes(bodyBytes), bodyBytes)));
  }

  @Override
  public RequestType getType() {
    return RequestType.FORWARDED;
  }

  @Override
  public long getSizeBytes() {
    return Integer.BYTES + 1 + body.getSizeBytes();
  }

  @Override
  public void writeTo(BufferWriter writer) {
    writer.writeInt(targetId);
    writer.writeByte(body.getType().getCode());
    body.writeTo(writer);
  }
}
