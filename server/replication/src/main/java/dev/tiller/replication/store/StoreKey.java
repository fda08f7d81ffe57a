package dev.tiller.replication.store;

import com.google.common.collect.Range;
import com.google.protobuf.ByteString;

/** A key of the checkpoint store, comparable in the store's order. */
public record StoreKey(ByteString bytes) implements Comparable<StoreKey> {
  public static Range<StoreKey> createRange(ByteString startKey, ByteString endKey) {
    return Range.closedOpen(new StoreKey(startKey), new StoreKey(endKey));
  }

  @Override
  public int compareTo(StoreKey other) {
    return ByteString.unsignedLexicographicalComparator().compare(bytes, other.bytes);
  }
}
