package dev.tiller.shard.mutation;

import dev.tiller.shard.RowStore;
import java.util.Arrays;

/**
 * Describes a sliding window of mutations, which have consecutive positions, and chains those whose
 * keys share a hash bucket from newest to oldest. As in a compressor's match finder, a chain ends
 * where it leaves the window, so removing mutations costs nothing. Not thread-safe.
 */
final class MutationIndex {
  private static final int MIN_CAPACITY = 16;

  private static final int FILTER_WORD_COUNT = 32;

  // The fields of a record.
  private static final int HASH = 0;
  private static final int CHAIN_LINK = 1;
  private static final int BATCH = 2;
  private static final int KEY_OFFSET = 3;
  private static final int KEY_LENGTH_AND_TYPE = 4;
  private static final int VALUE_LENGTH = 5;
  private static final int FIELD_COUNT = 6;

  /** A ring of records. */
  private int[] records = new int[MIN_CAPACITY * FIELD_COUNT];

  /** The low 32 bits of each bucket's newest position. A chain link has the same form. */
  private int[] buckets = new int[2 * MIN_CAPACITY];

  /**
   * One bit for the hash of each unlinked record. Linking many at once overlaps their cache misses.
   */
  private final long[] unlinkedFilter = new long[FILTER_WORD_COUNT];

  private int capacity = MIN_CAPACITY;
  private int peakCount;
  private long firstPosition = 1;
  private long firstUnlinkedPosition = 1;
  private long nextPosition = 1;

  long getNextPosition() {
    return nextPosition;
  }

  boolean containsPosition(long position) {
    return position >= firstPosition && position < nextPosition;
  }

  long addMutation(
      int hash, int batch, MutationType type, int keyOffset, int keyLength, int valueLength) {
    if (getCount() == capacity) {
      resizeRing(2 * capacity);
    }
    int start = getRecordStart(nextPosition);
    records[start + HASH] = hash;
    records[start + BATCH] = batch;
    records[start + KEY_OFFSET] = keyOffset;
    records[start + KEY_LENGTH_AND_TYPE] = keyLength << Byte.SIZE | type.getCode();
    records[start + VALUE_LENGTH] = valueLength;
    unlinkedFilter[getFilterIndex(hash)] |= 1L << hash;
    return nextPosition++;
  }

  void removeBefore(long position) {
    peakCount = Math.max(peakCount, getCount());
    firstPosition = position;
    firstUnlinkedPosition = Math.max(firstUnlinkedPosition, position);
  }

  /** Halves the capacity if little of it has been used since the previous call. */
  void trimCapacity() {
    if (capacity > MIN_CAPACITY && Math.max(peakCount, getCount()) < capacity / 8) {
      resizeRing(capacity / 2);
    }
    peakCount = 0;
  }

  /** Returns the newest position with {@code hash}, or {@link RowStore#NO_POSITION}. */
  long findNewest(int hash) {
    if ((unlinkedFilter[getFilterIndex(hash)] & 1L << hash) != 0) {
      linkRecords();
    }
    return followChain(firstUnlinkedPosition, buckets[hash & (buckets.length - 1)], hash);
  }

  /** Adds the newest mutations to their chains, which {@link #findOlder} needs. */
  void linkRecords() {
    for (long position = firstUnlinkedPosition; position < nextPosition; position++) {
      linkRecord(position);
    }
    firstUnlinkedPosition = nextPosition;
    Arrays.fill(unlinkedFilter, 0);
  }

  /** Returns the next older position with the same hash, or {@link RowStore#NO_POSITION}. */
  long findOlder(long position) {
    int start = getRecordStart(position);
    return followChain(position, records[start + CHAIN_LINK], records[start + HASH]);
  }

  /** Returns the low 32 bits of the number of the mutation's batch. */
  int getBatch(long position) {
    return records[getRecordStart(position) + BATCH];
  }

  MutationType getType(long position) {
    return MutationType.fromCode((byte) records[getRecordStart(position) + KEY_LENGTH_AND_TYPE]);
  }

  int getKeyOffset(long position) {
    return records[getRecordStart(position) + KEY_OFFSET];
  }

  int getKeyLength(long position) {
    return records[getRecordStart(position) + KEY_LENGTH_AND_TYPE] >>> Byte.SIZE;
  }

  int getValueLength(long position) {
    return records[getRecordStart(position) + VALUE_LENGTH];
  }

  /** A link that is 2^32 positions old leads into another bucket's chain, where no hash matches. */
  private long followChain(long startPosition, int firstLink, int hash) {
    long position = startPosition;
    int link = firstLink;
    while (true) {
      int distance = (int) position - link;
      position -= distance;
      if (distance <= 0 || position < firstPosition) {
        return RowStore.NO_POSITION;
      }
      int start = getRecordStart(position);
      if (records[start + HASH] == hash) {
        return position;
      }
      link = records[start + CHAIN_LINK];
    }
  }

  private void linkRecord(long position) {
    int start = getRecordStart(position);
    int bucketIndex = records[start + HASH] & (buckets.length - 1);
    records[start + CHAIN_LINK] = buckets[bucketIndex];
    buckets[bucketIndex] = (int) position;
  }

  private void resizeRing(int newCapacity) {
    int[] oldRecords = records;
    int oldMask = capacity - 1;
    capacity = newCapacity;
    records = new int[newCapacity * FIELD_COUNT];
    buckets = new int[2 * newCapacity];
    for (long position = firstPosition; position < nextPosition; position++) {
      int oldStart = ((int) position & oldMask) * FIELD_COUNT;
      System.arraycopy(oldRecords, oldStart, records, getRecordStart(position), FIELD_COUNT);
    }
    firstUnlinkedPosition = firstPosition;
    linkRecords();
  }

  private int getCount() {
    return (int) (nextPosition - firstPosition);
  }

  private int getRecordStart(long position) {
    return ((int) position & (capacity - 1)) * FIELD_COUNT;
  }

  private static int getFilterIndex(int hash) {
    return (hash >>> Byte.SIZE) & (FILTER_WORD_COUNT - 1);
  }
}
