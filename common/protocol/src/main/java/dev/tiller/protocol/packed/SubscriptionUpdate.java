package dev.tiller.protocol.packed;

import dev.tiller.transport.buffer.BufferReader;
import dev.tiller.transport.buffer.BufferWriter;

/**
 * Changes a subscription. It has no response of its own.
 *
 * @param sequence that of the subscription. A delayed update must not change a later one.
 * @param recalledCredit asks for up to this much unused credit back, which {@link
 *     SubscriptionStatus#returnedCredit} answers
 * @param maxRunLength 0 leaves it unchanged
 * @param cancel ends the subscription with a final response, after all its grants. Leases stay
 *     valid.
 */
public record SubscriptionUpdate(
    long workerId,
    int sequence,
    int addedCredit,
    int recalledCredit,
    int maxRunLength,
    boolean cancel)
    implements RequestBody {
  static SubscriptionUpdate readFrom(BufferReader reader) {
    return new SubscriptionUpdate(
        reader.readLong(),
        reader.readInt(),
        reader.readInt(),
        reader.readInt(),
        reader.readInt(),
        Fields.readBoolean(reader));
  }

  @Override
  public RequestType getType() {
    return RequestType.UPDATE_SUBSCRIPTION;
  }

  @Override
  public long getSizeBytes() {
    return Long.BYTES + 4 * Integer.BYTES + 1;
  }

  @Override
  public void writeTo(BufferWriter writer) {
    writer.writeLong(workerId);
    writer.writeInt(sequence);
    writer.writeInt(addedCredit);
    writer.writeInt(recalledCredit);
    writer.writeInt(maxRunLength);
    Fields.writeBoolean(writer, cancel);
  }
}
