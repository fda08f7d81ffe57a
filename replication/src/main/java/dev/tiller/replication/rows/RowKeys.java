package dev.tiller.replication.rows;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.tiller.shard.KeyRange;
import dev.tiller.shard.RowKey;

/**
 * The encoding of row keys in log entries, write buffers, snapshots and the checkpoint store: the
 * table, the big-endian route key with its sign bit inverted, and the suffix. Unsigned byte order
 * equals the order of {@link RowKey}.
 */
public final class RowKeys {

  static final int PREFIX_BYTES = 1 + Long.BYTES;
  static final int MAX_KEY_BYTES = 0xffff;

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

  static int getEncodedBytes(RowKey key) {
    return PREFIX_BYTES + key.suffix().size();
  }

  static byte[] encodeToArray(RowKey key) {
    byte[] encoded = new byte[getEncodedBytes(key)];
    writeKey(key, encoded, 0);
    return encoded;
  }

  static void writeKey(RowKey key, byte[] target, int offset) {
    target[offset] = (byte) key.table();
    ByteArrays.putLong(target, offset + 1, key.routeKey() ^ Long.MIN_VALUE);
    key.suffix().copyTo(target, offset + PREFIX_BYTES);
  }

  private static long getRouteKey(ByteString encoded) {
    long bits = 0;
    for (int index = 1; index < PREFIX_BYTES; index++) {
      bits = (bits << Byte.SIZE) | (encoded.byteAt(index) & 0xff);
    }
    return bits ^ Long.MIN_VALUE;
  }
}
