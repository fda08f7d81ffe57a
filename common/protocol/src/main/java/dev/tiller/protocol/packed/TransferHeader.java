package dev.tiller.protocol.packed;

import dev.tiller.transport.buffer.BufferReader;
import dev.tiller.transport.buffer.BufferWriter;
import dev.tiller.transport.buffer.MalformedBufferException;
import java.util.List;
import java.util.stream.Stream;

/**
 * The fields of a transfer apart from its records.
 *
 * @param sourceStartKey identifies the source shard
 * @param endKey the end of the destination's range as the source knows it
 * @param afterPosition the position of the preceding record for that range, or 0 if the destination
 *     has acknowledged every earlier one
 * @param completedBelow every commit of the source below this position is complete
 * @param hasSends some records are forwarded sends, so the source needs {@code refusing_queue_ids}
 * @param skippedQueueIds the queues whose records this transfer and {@code afterPosition} leave out
 */
public record TransferHeader(
    long sourceStartKey,
    long sourceEpoch,
    long endKey,
    long afterPosition,
    long completedBelow,
    boolean hasSends,
    PositionIssuer issuer,
    List<Integer> skippedQueueIds) {
  /**
   * Bounds a watermark row, and the deferred records that a source with a full disk accepts. That
   * many stopped queues use the whole allowance of their shard, so no further queue could overtake
   * them.
   */
  public static final int MAX_SKIPPED_QUEUES = 64;

  private static final int FIXED_BYTES = 5 * Long.BYTES + 2 + PositionIssuer.SIZE_BYTES;

  /** Creates the header of a transfer that skips no queue. */
  public TransferHeader(
      long sourceStartKey,
      long sourceEpoch,
      long endKey,
      long afterPosition,
      long completedBelow,
      boolean hasSends,
      PositionIssuer issuer) {
    this(
        sourceStartKey,
        sourceEpoch,
        endKey,
        afterPosition,
        completedBelow,
        hasSends,
        issuer,
        List.of());
  }

  static TransferHeader readFrom(BufferReader reader) {
    return new TransferHeader(
        reader.readLong(),
        reader.readLong(),
        reader.readLong(),
        reader.readLong(),
        reader.readLong(),
        Fields.readBoolean(reader),
        PositionIssuer.readFrom(reader),
        readQueueIds(reader));
  }

  private static List<Integer> readQueueIds(BufferReader reader) {
    int count = reader.readUnsignedByte();
    if (count > MAX_SKIPPED_QUEUES) {
      throw new MalformedBufferException(
          "skipped queue count is " + count + " but the limit is " + MAX_SKIPPED_QUEUES);
    }
    return count == 0 ? List.of() : Stream.generate(reader::readInt).limit(count).toList();
  }

  long getSizeBytes() {
    return FIXED_BYTES + (long) Integer.BYTES * skippedQueueIds.size();
  }

  void writeTo(BufferWriter writer) {
    writer.writeLong(sourceStartKey);
    writer.writeLong(sourceEpoch);
    writer.writeLong(endKey);
    writer.writeLong(afterPosition);
    writer.writeLong(completedBelow);
    Fields.writeBoolean(writer, hasSends);
    issuer.writeTo(writer);
    writer.writeByte(skippedQueueIds.size());
    skippedQueueIds.forEach(writer::writeInt);
  }
}
