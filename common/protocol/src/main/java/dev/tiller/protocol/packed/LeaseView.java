package dev.tiller.protocol.packed;

import dev.tiller.protocol.wire.LeaseHandle;
import dev.tiller.transport.buffer.BufferReader;
import dev.tiller.transport.buffer.BufferWriter;
import dev.tiller.transport.buffer.SharedBuffer;

/** The fields of a {@link LeaseHandle}, as a grant and a commit carry them. */
public record LeaseView(
    long routeKey,
    long firstToken,
    int tokenCount,
    long signature,
    boolean unkeyed,
    SharedBuffer key) {
  private static final int FIXED_BYTES = 3 * Long.BYTES + Integer.BYTES + 1 + Short.BYTES;

  /** Returns a copy on the heap. */
  public static LeaseView copyOf(LeaseHandle handle) {
    return new LeaseView(
        handle.getRouteKey(),
        handle.getFirstToken(),
        handle.getTokenCount(),
        handle.getSignature(),
        handle.getUnkeyed(),
        SharedBuffer.copyOf(handle.getKey()));
  }

  /** Returns a copy that stays valid after the frame is released. */
  public LeaseHandle toHandle() {
    return LeaseHandle.newBuilder()
        .setRouteKey(routeKey)
        .setFirstToken(firstToken)
        .setTokenCount(tokenCount)
        .setSignature(signature)
        .setUnkeyed(unkeyed)
        .setKey(key.copyToByteString())
        .build();
  }

  static LeaseView readFrom(BufferReader reader) {
    return new LeaseView(
        reader.readLong(),
        reader.readLong(),
        reader.readInt(),
        reader.readLong(),
        Fields.readBoolean(reader),
        Fields.readShortSlice(reader));
  }

  void writeTo(BufferWriter writer) {
    writer.writeLong(routeKey);
    writer.writeLong(firstToken);
    writer.writeInt(tokenCount);
    writer.writeLong(signature);
    Fields.writeBoolean(writer, unkeyed);
    Fields.writeShortSlice(writer, key);
  }

  int getSizeBytes() {
    return FIXED_BYTES + key.getLength();
  }
}
