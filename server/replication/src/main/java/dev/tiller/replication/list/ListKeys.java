package dev.tiller.replication.list;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.tiller.shard.RowKey;
import dev.tiller.shard.mutation.ByteArrays;
import dev.tiller.shard.mutation.RowKeys;
import java.util.Comparator;

/**
 * The encoded keys of lists. A list's prefix is its table and route key. A row's key continues with
 * its position, and a chunk has the key of its last row.
 */
public final class ListKeys {
  public static final int PREFIX_BYTES = RowKeys.LIST_KEY_BYTES - Long.BYTES;

  /** The key of a chunk's summary differs from the chunk's by this much in the first byte. */
  private static final int SUMMARY_TABLE_OFFSET = 0x80;

  static final ByteString START_KEY = createTableBound(RowKey.FIRST_LIST_TABLE);
  static final ByteString END_KEY = createTableBound(RowKey.LAST_LIST_TABLE + 1);
  static final ByteString SUMMARY_START_KEY = toSummaryKey(START_KEY);
  static final ByteString SUMMARY_END_KEY = toSummaryKey(END_KEY);
  static final Comparator<ByteString> ORDER = ByteString.unsignedLexicographicalComparator();

  /** Follows every position, because none is negative. */
  private static final ByteString END_SUFFIX = ByteString.fromHex("80");

  private ListKeys() {}

  public static boolean isListKey(ByteString key) {
    return !key.isEmpty() && RowKey.isListTable(key.byteAt(0));
  }

  static boolean isSummaryTable(int firstKeyByte) {
    return RowKey.isListTable((firstKeyByte & 0xff) - SUMMARY_TABLE_OFFSET);
  }

  public static ByteString getPrefix(ByteString key) {
    return key.substring(0, PREFIX_BYTES);
  }

  public static ByteString createKey(ByteString prefix, long position) {
    byte[] key = new byte[RowKeys.LIST_KEY_BYTES];
    prefix.copyTo(key, 0);
    ByteArrays.putLong(key, PREFIX_BYTES, position);
    return UnsafeByteOperations.unsafeWrap(key);
  }

  /** Returns the position in {@code key}. Missing bytes count as zeros. */
  public static long getPosition(ByteString key) {
    long position = 0;
    for (int index = PREFIX_BYTES; index < RowKeys.LIST_KEY_BYTES; index++) {
      position = position << Byte.SIZE | (index < key.size() ? key.byteAt(index) & 0xff : 0);
    }
    return position;
  }

  /** Returns the lowest position of a list whose key is at least {@code bound}, or the maximum. */
  public static long findFirstPosition(ByteString prefix, ByteString bound) {
    if (!bound.startsWith(prefix)) {
      return ORDER.compare(bound, prefix) < 0 ? 0 : Long.MAX_VALUE;
    }
    long position = getPosition(bound);
    if (position < 0 || position == Long.MAX_VALUE) {
      return Long.MAX_VALUE;
    }
    return bound.size() > RowKeys.LIST_KEY_BYTES ? position + 1 : position;
  }

  public static ByteString selectLower(ByteString key, ByteString otherKey) {
    return ORDER.compare(key, otherKey) < 0 ? key : otherKey;
  }

  static ByteString selectHigher(ByteString key, ByteString otherKey) {
    return ORDER.compare(key, otherKey) < 0 ? otherKey : key;
  }

  /** Returns a bound above every chunk that has a row below {@code endKey}. */
  static ByteString getChunkEndKey(ByteString endKey) {
    return endKey.size() > PREFIX_BYTES ? getPrefix(endKey).concat(END_SUFFIX) : endKey;
  }

  static ByteString toSummaryKey(ByteString key) {
    return createTableBound(key.byteAt(0) + SUMMARY_TABLE_OFFSET).concat(key.substring(1));
  }

  static ByteString toChunkKey(ByteString summaryKey) {
    return createTableBound(summaryKey.byteAt(0) - SUMMARY_TABLE_OFFSET)
        .concat(summaryKey.substring(1));
  }

  private static ByteString createTableBound(int table) {
    return ByteString.copyFrom(new byte[] {(byte) table});
  }
}
