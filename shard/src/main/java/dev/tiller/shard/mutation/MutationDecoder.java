package dev.tiller.shard.mutation;

import dev.tiller.transport.buffer.BufferReader;
import dev.tiller.transport.buffer.MalformedBufferException;
import dev.tiller.transport.buffer.SharedBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A reusable cursor over the mutations of a borrowed payload. A malformed payload causes a {@link
 * MalformedBufferException}. Not thread-safe.
 *
 * <p>It reads the payloads of {@link MutationEncoder} and those of data format 1:
 *
 * <pre>
 * payload  = (FORMAT_1_ENTRY | FORMAT_1_SPLIT_ENTRY childShardId:4 splitKey:8) mutation*
 * mutation = type:1 keyLength:2 key valueLength:varint value
 * </pre>
 */
public final class MutationDecoder {
  private static final byte FORMAT_1_ENTRY = 1;
  private static final byte FORMAT_1_SPLIT_ENTRY = 2;

  private final BufferReader data = new BufferReader();
  private final BufferReader descriptors = new BufferReader();
  private boolean isFormat1;
  private @Nullable Split split;
  private MutationType type = MutationType.PUT;
  private int keyOffset;
  private int keyLength;
  private int valueOffset;
  private int valueLength;
  private int distance;

  /** Positions the cursor before the first mutation of {@code payload}, and returns it. */
  public MutationDecoder reset(SharedBuffer payload) {
    int entryType = data.reset(payload).readUnsignedByte();
    isFormat1 = entryType != MutationEncoder.ENTRY;
    distance = 0;
    split =
        switch (entryType) {
          case MutationEncoder.ENTRY -> locateDescriptors(payload);
          case FORMAT_1_ENTRY -> null;
          case FORMAT_1_SPLIT_ENTRY -> new Split(data.readInt(), List.of(data.readLong()));
          default -> throw new MalformedBufferException("unknown entry type " + entryType);
        };
    return this;
  }

  /** Returns the split that follows the mutations, if any. */
  public @Nullable Split getSplit() {
    return split;
  }

  /** Moves to the next mutation; returns false at the end of the payload. */
  public boolean readMutation() {
    if (isFormat1) {
      return readFormat1Mutation();
    }
    if (!descriptors.hasRemaining()) {
      return false;
    }
    int tag = descriptors.readVarint();
    type = MutationType.fromCode(tag & ((1 << MutationEncoder.TYPE_BITS) - 1));
    keyLength = tag >>> MutationEncoder.TYPE_BITS;
    valueLength = type == MutationType.DELETE ? 0 : descriptors.readVarint();
    distance = descriptors.readVarint();
    keyOffset = data.skipBytes(keyLength);
    valueOffset = data.skipBytes(valueLength);
    return true;
  }

  public MutationType getType() {
    return type;
  }

  /** Returns whether the mutation lacks its key and value, and must not be applied. */
  public boolean isOmitted() {
    return keyLength == 0 && !isFormat1;
  }

  /** Returns how many mutations earlier the write is that this one replaces, or 0 if unknown. */
  public int getDistance() {
    return distance;
  }

  public SharedBuffer getPayload() {
    return data.getBuffer();
  }

  /** Checks the key and returns its table. */
  public int readTable() {
    if (keyLength < RowKeys.PREFIX_BYTES
        || keyLength > RowKeys.MAX_KEY_BYTES
        || !RowKeys.isTable(getPayload().getByte(keyOffset))) {
      throw new MalformedBufferException("malformed row key of " + keyLength + " bytes");
    }
    return getPayload().getByte(keyOffset);
  }

  public int getKeyOffset() {
    return keyOffset;
  }

  public int getKeyLength() {
    return keyLength;
  }

  public int getValueOffset() {
    return valueOffset;
  }

  public int getValueLength() {
    return valueLength;
  }

  /** Limits both readers to their parts of {@code payload}, and returns the split between them. */
  private @Nullable Split locateDescriptors(SharedBuffer payload) {
    data.skipBytes(data.getRemainingBytes() - Integer.BYTES);
    int endOffset = data.getPosition();
    int splitOffset = data.readInt();
    if (splitOffset < 1 || splitOffset > endOffset) {
      throw new MalformedBufferException("splitOffset " + splitOffset + " is outside " + payload);
    }
    data.reset(payload, 1, splitOffset - 1);
    int keyCount =
        descriptors.reset(payload, splitOffset, endOffset - splitOffset).readUnsignedByte();
    if (keyCount == 0) {
      return null;
    }
    int firstChildShardId = descriptors.readInt();
    List<Long> splitKeys = new ArrayList<>();
    while (splitKeys.size() < keyCount) {
      splitKeys.add(descriptors.readLong());
    }
    return new Split(firstChildShardId, splitKeys);
  }

  private boolean readFormat1Mutation() {
    if (!data.hasRemaining()) {
      return false;
    }
    type = MutationType.fromCode(data.readUnsignedByte());
    keyLength = data.readUnsignedShort();
    keyOffset = data.skipBytes(keyLength);
    valueLength = data.readVarint();
    valueOffset = data.skipBytes(valueLength);
    return true;
  }
}
