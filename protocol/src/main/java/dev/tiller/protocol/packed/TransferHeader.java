package dev.tiller.protocol.packed;

import dev.tiller.transport.buffer.BufferReader;
import dev.tiller.transport.buffer.BufferWriter;

/**
 * The fields of a transfer apart from its records.
 *
 * @param sourceStartKey identifies the source shard
 * @param endKey the end of the destination's range as the source knows it
 * @param afterPosition the position of the preceding record for that range, or 0 if the destination
 *     has acknowledged every earlier one
 * @param completedBelow every commit of the source below this position is complete
 * @param hasSends some records are forwarded sends, so the source needs {@code refusing_queue_ids}
 */
public record TransferHeader(
    long sourceStartKey,
    long sourceEpoch,
    long endKey,
    long afterPosition,
    long completedBelow,
    boolean hasSends,
    PositionIssuer issuer) {
  static final int SIZE_BYTES = 5 * Long.BYTES + 1 + PositionIssuer.SIZE_BYTES;

  static TransferHeader readFrom(BufferReader reader) {
    return new TransferHeader(
        reader.readLong(),
        reader.readLong(),
        reader.readLong(),
        reader.readLong(),
        reader.readLong(),
        Fields.readBoolean(reader),
        PositionIssuer.readFrom(reader));
  }

  void writeTo(BufferWriter writer) {
    writer.writeLong(sourceStartKey);
    writer.writeLong(sourceEpoch);
    writer.writeLong(endKey);
    writer.writeLong(afterPosition);
    writer.writeLong(completedBelow);
    Fields.writeBoolean(writer, hasSends);
    issuer.writeTo(writer);
  }
}
