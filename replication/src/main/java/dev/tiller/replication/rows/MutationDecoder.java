package dev.tiller.replication.rows;

import com.google.protobuf.ByteString;
import dev.tiller.storage.CorruptionException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A cursor over the mutations of a {@link MutationEncoder} payload that allocates nothing per
 * mutation. A malformed payload causes a {@link CorruptionException}. Not thread-safe.
 */
public final class MutationDecoder {
  private static final MutationType[] TYPES = MutationType.values();
  private static final int MAX_VARINT_SHIFT = 21;

  private final byte[] array;
  private final int endOffset;
  private final @Nullable Split split;
  private int offset;
  private MutationType type = MutationType.PUT;
  private int keyOffset;
  private int keyLength;
  private int valueOffset;
  private int valueLength;

  /** Positions the cursor before the first mutation. */
  public MutationDecoder(ByteString payload) {
    ArraySlice slice = new ArraySlice(payload);
    array = slice.getArray();
    offset = slice.getOffset();
    endOffset = offset + payload.size();
    byte entryType = array[consumeBytes(1)];
    if (entryType == MutationEncoder.SPLIT_ENTRY
        || entryType == MutationEncoder.FORMAT_1_SPLIT_ENTRY) {
      split = readSplit(entryType);
    } else if (entryType == MutationEncoder.PLAIN_ENTRY) {
      split = null;
    } else {
      throw new CorruptionException("unknown entry type " + entryType);
    }
  }

  /** Returns the split that follows the mutations, if any. */
  public @Nullable Split getSplit() {
    return split;
  }

  /** Moves to the next mutation; returns false at the end of the payload. */
  boolean readMutation() {
    if (offset == endOffset) {
      return false;
    }
    int headerOffset = consumeBytes(MutationEncoder.MUTATION_HEADER_BYTES);
    type = decodeType(array[headerOffset]);
    keyLength = ByteArrays.getUnsignedShort(array, headerOffset + 1);
    keyOffset = consumeBytes(keyLength);
    if (keyLength < RowKeys.PREFIX_BYTES || !RowKeys.isTable(array[keyOffset])) {
      throw new CorruptionException("malformed row key of " + keyLength + " bytes");
    }
    valueLength = readVarint();
    valueOffset = consumeBytes(valueLength);
    return true;
  }

  MutationType getType() {
    return type;
  }

  byte[] getArray() {
    return array;
  }

  int getEndOffset() {
    return endOffset;
  }

  int getKeyOffset() {
    return keyOffset;
  }

  int getKeyLength() {
    return keyLength;
  }

  int getValueOffset() {
    return valueOffset;
  }

  int getValueLength() {
    return valueLength;
  }

  private static MutationType decodeType(byte code) {
    for (MutationType candidate : TYPES) {
      if (candidate.getCode() == code) {
        return candidate;
      }
    }
    throw new CorruptionException("unknown mutation type " + code);
  }

  private Split readSplit(byte entryType) {
    int firstChildShardId = ByteArrays.getInt(array, consumeBytes(Integer.BYTES));
    int keyCount = entryType == MutationEncoder.SPLIT_ENTRY ? array[consumeBytes(1)] : 1;
    if (keyCount < 1) {
      throw new CorruptionException("split entry has " + keyCount + " keys");
    }
    List<Long> splitKeys = new ArrayList<>();
    while (splitKeys.size() < keyCount) {
      splitKeys.add(ByteArrays.getLong(array, consumeBytes(Long.BYTES)));
    }
    return new Split(firstChildShardId, splitKeys);
  }

  private int readVarint() {
    int value = 0;
    for (int shift = 0; shift <= MAX_VARINT_SHIFT; shift += 7) {
      byte next = array[consumeBytes(1)];
      value |= (next & 0x7f) << shift;
      if (next >= 0) {
        return value;
      }
    }
    throw new CorruptionException("value length exceeds 28 bits");
  }

  /** Advances by {@code byteCount} and returns the previous offset. */
  private int consumeBytes(int byteCount) {
    if (byteCount > endOffset - offset) {
      throw new CorruptionException(
          "entry is truncated: expected " + byteCount + " bytes, found " + (endOffset - offset));
    }
    offset += byteCount;
    return offset - byteCount;
  }
}
