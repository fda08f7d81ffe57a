package dev.tiller.shard;

import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;

/**
 * The key of a row. Rows are ordered by table, then route key, then suffix as unsigned bytes.
 *
 * @param table from 1 to {@link #MAX_TABLE}; each service numbers its own tables
 * @param routeKey decides which shard holds the row
 */
public record RowKey(int table, long routeKey, ByteString suffix) implements Comparable<RowKey> {
  /**
   * The highest table number. The stored format allows 127, but size estimates and snapshots visit
   * every number.
   */
  public static final int MAX_TABLE = 32;

  /** The tables from this one to {@link #LAST_LIST_TABLE} hold {@link RowStore lists}. */
  public static final int FIRST_LIST_TABLE = 31;

  public static final int LAST_LIST_TABLE = 32;

  public static boolean isListTable(int table) {
    return table >= FIRST_LIST_TABLE && table <= LAST_LIST_TABLE;
  }

  /** Returns the key of the row at {@code listPosition} in the list under {@code routeKey}. */
  public static RowKey ofListRow(int table, long routeKey, long listPosition) {
    return new RowKey(table, routeKey, ByteString.copyFrom(Longs.toByteArray(listPosition)));
  }

  /** Returns the lowest key of {@code table} with {@code routeKey}. */
  public static RowKey of(int table, long routeKey) {
    return new RowKey(table, routeKey, ByteString.EMPTY);
  }

  /** Returns the corresponding key of another table. */
  public RowKey withTable(int otherTable) {
    return new RowKey(otherTable, routeKey, suffix);
  }

  /** Returns the lowest key above this one, at which a scan continues. */
  public RowKey getSuccessor() {
    return new RowKey(table, routeKey, suffix.concat(ByteString.copyFrom(new byte[1])));
  }

  @Override
  public int compareTo(RowKey other) {
    if (table != other.table) {
      return Integer.compare(table, other.table);
    }
    if (routeKey != other.routeKey) {
      return Long.compare(routeKey, other.routeKey);
    }
    // ByteString's own comparator allocates two iterators, and took a tenth of a restore.
    int commonSize = Math.min(suffix.size(), other.suffix.size());
    for (int index = 0; index < commonSize; index++) {
      int order = Byte.compareUnsigned(suffix.byteAt(index), other.suffix.byteAt(index));
      if (order != 0) {
        return order;
      }
    }
    return Integer.compare(suffix.size(), other.suffix.size());
  }
}
