package dev.tiller.shard.mutation;

import dev.tiller.transport.buffer.BufferWriter;
import dev.tiller.transport.buffer.SharedBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Writes the parts of a log entry's payload. The descriptors are adjacent, so that a replica can
 * cancel mutations without reading their keys and values.
 *
 * <pre>
 * payload    = ENTRY:1 (key value)* cut? (split | merge) descriptor* splitOffset:4
 * cut        = CUT_MARKER:1 cutNumber:8
 * split      = keyCount:1 (firstChildShardId:4 splitKey:8*)?
 * merge      = MERGE_MARKER:1 endKey:8 rangeVersion:8
 * descriptor = packedFields:5 | 0:1 type:1 keyLength:2 valueLength:4 distance:4
 * </pre>
 *
 * <p>The packed fields are the same four, in 2, 7, 13 and 18 bits, and are decoded with one load. A
 * {@code distance} other than 0 counts mutations, across entries, back to the previous mutation of
 * the same row, which is not a deletion. A {@code keyLength} of 0 marks a write that was omitted
 * because a committed mutation replaces it.
 */
public final class MutationEncoder {
  static final byte ENTRY = 4;

  /** No split has this many keys. */
  static final int CUT_MARKER = 0xff;

  static final int MERGE_MARKER = 0xfe;

  static final int PACKED_BYTES = 5;
  static final int UNPACKED_BYTES = 12;
  static final int DISTANCE_BITS = 18;
  static final int VALUE_LENGTH_BITS = 13;
  static final int KEY_LENGTH_BITS = 7;

  private MutationEncoder() {}

  /** Starts a payload. The caller then writes its keys and values. */
  public static void beginPayload(BufferWriter writer) {
    writer.writeByte(ENTRY);
  }

  /** Ends the keys and values, and returns the offset for {@link #finishPayload}. */
  public static int writeMarkers(
      BufferWriter writer, long cutNumber, @Nullable RangeChange change) {
    int splitOffset = writer.getPosition();
    if (cutNumber != 0) {
      writer.writeByte(CUT_MARKER);
      writer.writeLong(cutNumber);
    }
    if (change instanceof Split split) {
      writer.writeByte(split.splitKeys().size());
      writer.writeInt(split.firstChildShardId());
      split.splitKeys().forEach(writer::writeLong);
    } else if (change instanceof Merge merge) {
      writer.writeByte(MERGE_MARKER);
      writer.writeLong(merge.endKey());
      writer.writeLong(merge.rangeVersion());
    } else {
      writer.writeByte(0);
    }
    return splitOffset;
  }

  public static void writeDescriptor(
      BufferWriter writer, MutationType type, int keyLength, int valueLength, int distance) {
    if ((keyLength >>> KEY_LENGTH_BITS
            | valueLength >>> VALUE_LENGTH_BITS
            | distance >>> DISTANCE_BITS)
        != 0) {
      writer.writeInt(type.getCode() << Short.SIZE | keyLength);
      writer.writeInt(valueLength);
      writer.writeInt(distance);
      return;
    }
    long fields = type.getCode();
    fields = fields << KEY_LENGTH_BITS | keyLength;
    fields = fields << VALUE_LENGTH_BITS | valueLength;
    fields = fields << DISTANCE_BITS | distance;
    int endOffset = writer.getPosition() + PACKED_BYTES;
    writer.writeLong(fields << (Long.SIZE - PACKED_BYTES * Byte.SIZE));
    writer.truncate(endOffset);
  }

  /** Returns the payload, which the caller must release. */
  public static SharedBuffer finishPayload(BufferWriter writer, int splitOffset) {
    writer.writeInt(splitOffset);
    return writer.finish();
  }
}
