package dev.tiller.shard.mutation;

import static dev.tiller.shard.mutation.MutationEncoder.DISTANCE_BITS;
import static dev.tiller.shard.mutation.MutationEncoder.KEY_LENGTH_BITS;
import static dev.tiller.shard.mutation.MutationEncoder.PACKED_BYTES;
import static dev.tiller.shard.mutation.MutationEncoder.UNPACKED_BYTES;
import static dev.tiller.shard.mutation.MutationEncoder.VALUE_LENGTH_BITS;

import dev.tiller.shard.RowKey;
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
  private int descriptorOffset;
  private int descriptorEndOffset;
  private boolean isFormat1;
  private @Nullable RangeChange rangeChange;
  private long cutNumber;

  /**
   * Not the enum, because G1 executes a memory fence for each reference stored in an old object.
   */
  private int typeCode;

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
    cutNumber = 0;
    rangeChange =
        switch (entryType) {
          case MutationEncoder.ENTRY -> locateDescriptors(payload);
          case FORMAT_1_ENTRY -> null;
          case FORMAT_1_SPLIT_ENTRY -> readSplit(1);
          default -> throw new MalformedBufferException("unknown entry type " + entryType);
        };
    return this;
  }

  /** Drops the reference to the payload, which may be a large array. */
  public void clear() {
    data.reset(SharedBuffer.EMPTY);
  }

  /** Returns the split that follows the mutations, if any. */
  public @Nullable Split getSplit() {
    return rangeChange instanceof Split split ? split : null;
  }

  /** Returns the split or merge that follows the mutations, if any. */
  public @Nullable RangeChange getRangeChange() {
    return rangeChange;
  }

  /** Returns the number of the cut that precedes the mutations, or 0. */
  public long getCutNumber() {
    return cutNumber;
  }

  /** Moves to the next mutation; returns false at the end of the payload. */
  public boolean readMutation() {
    if (isFormat1) {
      return readFormat1Mutation();
    }
    if (descriptorEndOffset - descriptorOffset < PACKED_BYTES) {
      checkEnd();
      return false;
    }
    // The trailer follows the last descriptor, so eight bytes can always be read.
    long fields = getPayload().getLong(descriptorOffset) >>> (Long.SIZE - PACKED_BYTES * Byte.SIZE);
    typeCode = (int) (fields >>> (DISTANCE_BITS + VALUE_LENGTH_BITS + KEY_LENGTH_BITS));
    if (typeCode == 0) {
      readUnpackedDescriptor();
    } else {
      keyLength = extractBits(fields, DISTANCE_BITS + VALUE_LENGTH_BITS, KEY_LENGTH_BITS);
      valueLength = extractBits(fields, DISTANCE_BITS, VALUE_LENGTH_BITS);
      distance = extractBits(fields, 0, DISTANCE_BITS);
      descriptorOffset += PACKED_BYTES;
    }
    keyOffset = data.skipBytes(keyLength);
    valueOffset = data.skipBytes(valueLength);
    return true;
  }

  public MutationType getType() {
    return MutationType.fromCode(typeCode);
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

  /** Returns whether the mutation appends to a list or trims one. It seldom reads another key. */
  public boolean isListMutation() {
    return keyLength == RowKeys.LIST_KEY_BYTES
        && typeCode != MutationType.INSERT.getCode()
        && distance == 0
        && RowKey.isListTable(getPayload().getByte(keyOffset));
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

  private static int extractBits(long fields, int shift, int bitCount) {
    return (int) (fields >>> shift) & ((1 << bitCount) - 1);
  }

  private void checkEnd() {
    if (descriptorOffset != descriptorEndOffset || data.hasRemaining()) {
      throw new MalformedBufferException("bytes remain after the last mutation of " + getPayload());
    }
  }

  private void readUnpackedDescriptor() {
    BufferReader reader =
        new BufferReader()
            .reset(getPayload(), descriptorOffset, descriptorEndOffset - descriptorOffset);
    typeCode = reader.readUnsignedShort();
    keyLength = reader.readUnsignedShort();
    valueLength = reader.readInt();
    distance = reader.readInt();
    descriptorOffset += UNPACKED_BYTES;
  }

  /** Finds the keys and values and the descriptors, and returns the change between them. */
  private @Nullable RangeChange locateDescriptors(SharedBuffer payload) {
    data.skipBytes(data.getRemainingBytes() - Integer.BYTES);
    descriptorEndOffset = data.getPosition();
    int splitOffset = data.readInt();
    if (splitOffset < 1 || splitOffset > descriptorEndOffset) {
      throw new MalformedBufferException("splitOffset " + splitOffset + " is outside " + payload);
    }
    int keyCount =
        data.reset(payload, splitOffset, descriptorEndOffset - splitOffset).readUnsignedByte();
    if (keyCount == MutationEncoder.CUT_MARKER) {
      cutNumber = data.readLong();
      keyCount = data.readUnsignedByte();
    }
    RangeChange change =
        switch (keyCount) {
          case 0 -> null;
          case MutationEncoder.MERGE_MARKER -> new Merge(data.readLong(), data.readLong());
          default -> readSplit(keyCount);
        };
    descriptorOffset = data.getPosition();
    data.reset(payload, 1, splitOffset - 1);
    return change;
  }

  private Split readSplit(int keyCount) {
    int firstChildShardId = data.readInt();
    List<Long> splitKeys = new ArrayList<>();
    while (splitKeys.size() < keyCount) {
      splitKeys.add(data.readLong());
    }
    return new Split(firstChildShardId, splitKeys);
  }

  private boolean readFormat1Mutation() {
    if (!data.hasRemaining()) {
      return false;
    }
    typeCode = data.readUnsignedByte();
    keyLength = data.readUnsignedShort();
    keyOffset = data.skipBytes(keyLength);
    valueLength = data.readVarint();
    valueOffset = data.skipBytes(valueLength);
    return true;
  }
}
