package dev.tiller.shard.mutation;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.tiller.shard.KeyRange;
import dev.tiller.shard.RowKey;
import dev.tiller.transport.buffer.BufferWriter;
import dev.tiller.transport.buffer.SharedBuffer;

/**
 * The encoding of row keys in log entries, write buffers, snapshots and the checkpoint store: the
 * table, the big-endian route key with its sign bit inverted, and the suffix. Unsigned byte order
 * equals the order of {@link RowKey}.
 */
public final class RowKeys {

  /** The size of every key in a list table. */
  public static final int LIST_KEY_BYTES = 1 + 2 * Long.BYTES;

  static final int PREFIX_BYTES = 1 + Long.BYTES;
  static final int MAX_KEY_BYTES = 0xffff;
  private static final long HASH_MULTIPLIER = 0x9e3779b97f4a7c15L;

  private RowKeys() {}

  /** Returns the encoded form of {@code key}. */
  public static ByteString encodeKey(RowKey key) {
    return UnsafeByteOperations.unsafeWrap(encodeToArray(key));
  }

  /** Returns the lowest encoded key of {@code table} with {@code routeKey}. */
  public static ByteString encodeBound(int table, long routeKey) {
    return encodeKey(RowKey.of(table, routeKey));
  }

  /** Inverts {@link #encodeKey}. The suffix is a slice of {@code encoded}. */
  public static RowKey decodeKey(ByteString encoded) {
    return new RowKey(encoded.byteAt(0), getRouteKey(encoded), encoded.substring(PREFIX_BYTES));
  }

  /** Returns whether {@code encoded} is a well-formed key of a row in {@code range}. */
  public static boolean isInRange(ByteString encoded, KeyRange range) {
    return encoded.size() >= PREFIX_BYTES
        && isTable(encoded.byteAt(0))
        && range.contains(getRouteKey(encoded));
  }

  static boolean isTable(int table) {
    return table >= 1 && table <= RowKey.MAX_TABLE;
  }

  static void checkTable(int table) {
    if (!isTable(table)) {
      throw new IllegalArgumentException("invalid row key: table " + table);
    }
  }

  /** Returns the encoded form of {@code key} in a new array. */
  public static byte[] encodeToArray(RowKey key) {
    byte[] encoded = new byte[PREFIX_BYTES + key.suffix().size()];
    encoded[0] = (byte) key.table();
    ByteArrays.putLong(encoded, 1, key.routeKey() ^ Long.MIN_VALUE);
    key.suffix().copyTo(encoded, PREFIX_BYTES);
    return encoded;
  }

  static void writePrefix(BufferWriter writer, int table, long routeKey) {
    writer.writeByte(table);
    writer.writeLong(routeKey ^ Long.MIN_VALUE);
  }

  /**
   * Hashes an encoded key. It exceeds eight bytes, so its last word can overlap the previous one.
   */
  public static int computeHash(long seed, SharedBuffer buffer, int keyOffset, int keyLength) {
    int lastWordOffset = keyOffset + keyLength - Long.BYTES;
    long hash = seed + keyLength;
    for (int offset = keyOffset; offset < lastWordOffset; offset += Long.BYTES) {
      hash = mixBits(hash ^ buffer.getLong(offset));
    }
    return Long.hashCode(mixBits(hash ^ buffer.getLong(lastWordOffset)));
  }

  private static long mixBits(long value) {
    return (value * HASH_MULTIPLIER) ^ Math.multiplyHigh(value, HASH_MULTIPLIER);
  }

  private static long getRouteKey(ByteString encoded) {
    long bits = 0;
    for (int index = 1; index < PREFIX_BYTES; index++) {
      bits = (bits << Byte.SIZE) | (encoded.byteAt(index) & 0xff);
    }
    return bits ^ Long.MIN_VALUE;
  }
}
