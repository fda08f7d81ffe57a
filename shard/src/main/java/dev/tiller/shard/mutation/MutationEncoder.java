package dev.tiller.shard.mutation;

import dev.tiller.transport.buffer.BufferWriter;
import dev.tiller.transport.buffer.SharedBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Writes the parts of a log entry's payload. The descriptors are adjacent, so that a replica can
 * cancel mutations without reading their keys and values.
 *
 * <pre>
 * payload    = ENTRY:1 (key value)* split descriptor* splitOffset:4
 * split      = keyCount:1 (firstChildShardId:4 splitKey:8*)?
 * descriptor = (4 * keyLength + type):varint valueLength:varint distance:varint
 * </pre>
 *
 * <p>A deletion has no {@code valueLength}. A {@code distance} other than 0 counts mutations,
 * across entries, back to the previous mutation of the same row, which is not a deletion. A {@code
 * keyLength} of 0 marks a write that was omitted because a committed mutation replaces it.
 */
public final class MutationEncoder {
  static final byte ENTRY = 4;
  static final int TYPE_BITS = 2;

  private MutationEncoder() {}

  /** Starts a payload. The caller then writes its keys and values. */
  public static void beginPayload(BufferWriter writer) {
    writer.writeByte(ENTRY);
  }

  /** Ends the keys and values, and returns the offset for {@link #finishPayload}. */
  public static int writeSplit(BufferWriter writer, @Nullable Split split) {
    int splitOffset = writer.getPosition();
    if (split == null) {
      writer.writeByte(0);
    } else {
      writer.writeByte(split.splitKeys().size());
      writer.writeInt(split.firstChildShardId());
      split.splitKeys().forEach(writer::writeLong);
    }
    return splitOffset;
  }

  public static void writeDescriptor(
      BufferWriter writer, MutationType type, int keyLength, int valueLength, int distance) {
    writer.writeVarint(keyLength << TYPE_BITS | type.getCode());
    if (type != MutationType.DELETE) {
      writer.writeVarint(valueLength);
    }
    writer.writeVarint(distance);
  }

  /** Returns the payload, which the caller must release. */
  public static SharedBuffer finishPayload(BufferWriter writer, int splitOffset) {
    writer.writeInt(splitOffset);
    return writer.finish();
  }
}
