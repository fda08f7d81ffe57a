package dev.tiller.protocol.packed;

import dev.tiller.transport.buffer.BufferWriter;
import dev.tiller.transport.buffer.SharedBuffer;

/** A request's body as bytes. */
public record EncodedRequest(RequestType type, SharedBuffer bytes) implements RequestBody {
  /**
   * Returns an equivalent of {@code body} that stays valid after its buffers are released. The
   * caller must pass it to {@link #releaseCopy}.
   */
  public static RequestBody createCopy(RequestBody body) {
    if (body instanceof ProtobufRequest) {
      return body;
    }
    BufferWriter writer = new BufferWriter();
    writer.truncate(writer.reserveBytes(Math.toIntExact(body.getSizeBytes())));
    body.writeTo(writer);
    return new EncodedRequest(body.getType(), writer.finish());
  }

  public static void releaseCopy(RequestBody copy) {
    if (copy instanceof EncodedRequest encoded) {
      encoded.bytes.release();
    }
  }

  @Override
  public RequestType getType() {
    return type;
  }

  @Override
  public long getSizeBytes() {
    return bytes.getLength();
  }

  @Override
  public void writeTo(BufferWriter writer) {
    writer.writeBytes(bytes);
  }
}
