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
 * @param cutNumber the source's cut number. If it is 0, the encoding is that of protocol version 3.
 */
public record TransferHeader(
    long sourceStartKey,
    long sourceEpoch,
    long endKey,
    long afterPosition,
    long completedBelow,
    boolean hasSends,
    PositionIssuer issuer,
    List<Integer> skippedQueueIds,
    long cutNumber) {
  /**
   * Bounds a watermark row, and the deferred records that a source with a full disk accepts. That
   * many stopped queues use the whole allowance of their shard, so no further queue could overtake
   * them.
   */
  public static final int MAX_SKIPPED_QUEUES = 64;

  private static final int FIXED_BYTES = 5 * Long.BYTES + 2 + PositionIssuer.SIZE_BYTES;

  private static final int HAS_SENDS_FLAG = 1;
  private static final int HAS_CUT_NUMBER_FLAG = 2;

  /** Creates the header of a transfer that skips no queue and precedes every cut. */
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
        List.of(),
        0);
  }

  static TransferHeader readFrom(BufferReader reader) {
    long sourceStartKey = reader.readLong();
    long sourceEpoch = reader.readLong();
    long endKey = reader.readLong();
    long afterPosition = reader.readLong();
    long completedBelow = reader.readLong();
    int flags = reader.readUnsignedByte();
    if (flags > (HAS_SENDS_FLAG | HAS_CUT_NUMBER_FLAG)) {
      throw new MalformedBufferException("the transfer flags " + flags + " are unknown");
    }
    return new TransferHeader(
        sourceStartKey,
        sourceEpoch,
        endKey,
        afterPosition,
        completedBelow,
        (flags & HAS_SENDS_FLAG) != 0,
        PositionIssuer.readFrom(reader),
        readQueueIds(reader),
        (flags & HAS_CUT_NUMBER_FLAG) == 0 ? 0 : reader.readLong());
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
    return FIXED_BYTES
        + (long) Integer.BYTES * skippedQueueIds.size()
        + (cutNumber == 0 ? 0 : Long.BYTES);
  }

  void writeTo(BufferWriter writer) {
    writer.writeLong(sourceStartKey);
    writer.writeLong(sourceEpoch);
    writer.writeLong(endKey);
    writer.writeLong(afterPosition);
    writer.writeLong(completedBelow);
    writer.writeByte((hasSends ? HAS_SENDS_FLAG : 0) | (cutNumber == 0 ? 0 : HAS_CUT_NUMBER_FLAG));
    issuer.writeTo(writer);
    writer.writeByte(skippedQueueIds.size());
    skippedQueueIds.forEach(writer::writeInt);
    if (cutNumber != 0) {
      writer.writeLong(cutNumber);
    }
  }
}
