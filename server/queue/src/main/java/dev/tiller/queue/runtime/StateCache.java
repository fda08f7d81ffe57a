package dev.tiller.queue.runtime;

import static java.util.Objects.requireNonNull;

import dev.tiller.shard.RowLookup;
import dev.tiller.transport.buffer.SharedBuffer;
import it.unimi.dsi.fastutil.HashCommon;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Caches key states, and their absence, without an object per entry: records are appended to a ring
 * of byte arrays, which overwrites the oldest, and a set-associative index holds their positions.
 * Memory is allocated on first use. Small records are stored in groups, so that their misses in the
 * CPU's cache overlap. Owned by one loop.
 *
 * <pre>record = routeKey:8 namespace:4 lengths:4 key state</pre>
 */
public final class StateCache {
  private static final VarHandle INTS =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final int NAMESPACE_OFFSET = Long.BYTES;
  private static final int LENGTHS_OFFSET = NAMESPACE_OFFSET + Integer.BYTES;
  private static final int HEADER_BYTES = LENGTHS_OFFSET + Integer.BYTES;

  /**
   * The lengths field holds the signed length of the state above a key length of this many bits.
   */
  private static final int KEY_LENGTH_BITS = 13;

  private static final int KEY_LENGTH_MASK = (1 << KEY_LENGTH_BITS) - 1;
  private static final int ABSENT_LENGTH = -1;
  private static final int MAX_CHUNK_BYTES = 256 << 10;
  private static final int MIN_CHUNK_COUNT = 4;
  private static final int BYTES_PER_SLOT = 80;
  private static final int SLOTS_PER_BUCKET = 8;

  /** A slot holds a ring position above a hash tag of this many bits. 0 is an empty slot. */
  private static final int TAG_BITS = 12;

  private static final long TAG_MASK = (1L << TAG_BITS) - 1;

  private static final int MAX_PENDING_RECORDS = 32;
  private static final int MAX_PENDING_RECORD_BYTES = 256;

  /** A prefetch loads a record's start and this offset, where a small record ends. */
  private static final int PREFETCH_OFFSET = 80;

  private final int bucketCount;

  /** A power of two. */
  private final int chunkBytes;

  private final byte[] @Nullable [] chunks;
  private final @Nullable SharedBuffer[] chunkViews;
  private final long ringBytes;
  private long[] slots = {};

  /** The records that wait to be stored, at multiples of {@link #MAX_PENDING_RECORD_BYTES}. */
  private byte[] pendingRecords = {};

  private final long[] pendingHashes = new long[MAX_PENDING_RECORDS];
  private int pendingCount;

  @SuppressWarnings("unused") // It keeps the compiler from removing the loads that prefetch.
  private long prefetchSum;

  private long writePosition;
  private long foundPosition;
  private int foundLength;
  private int namespaceCount;

  StateCache(long capacityBytes) {
    bucketCount = (int) Math.max(1, capacityBytes / BYTES_PER_SLOT / SLOTS_PER_BUCKET);
    long dataBytes = capacityBytes - (long) bucketCount * SLOTS_PER_BUCKET * Long.BYTES;
    chunkBytes =
        (int)
            Long.highestOneBit(Math.max(1, Math.min(MAX_CHUNK_BYTES, dataBytes / MIN_CHUNK_COUNT)));
    chunks = new byte[(int) Math.max(MIN_CHUNK_COUNT, dataBytes / chunkBytes)][];
    chunkViews = new SharedBuffer[chunks.length];
    ringBytes = (long) chunks.length * chunkBytes;
    // Position 0, which an empty slot has, is then always overwritten.
    writePosition = 2 * ringBytes;
  }

  /** Returns an unused namespace, so that a new leader sees nothing that an earlier one cached. */
  public int createNamespace() {
    return ++namespaceCount;
  }

  /** Looks up the state of {@code key}. {@link #getFoundState} returns one that was found. */
  public RowLookup findState(int namespace, long routeKey, byte[] key) {
    if (pendingCount > 0) {
      storePendingRecords();
    }
    long hash = computeHash(namespace, routeKey);
    long position = slots.length == 0 ? 0 : getPosition(slots[chooseSlot(hash)], hash);
    if (writePosition - position > ringBytes) {
      return RowLookup.NOT_IN_MEMORY;
    }
    byte[] chunk = getChunk(position);
    int offset = getOffset(position);
    int lengths = (int) INTS.get(chunk, offset + LENGTHS_OFFSET);
    int keyOffset = offset + HEADER_BYTES;
    int stateOffset = keyOffset + (lengths & KEY_LENGTH_MASK);
    if ((long) LONGS.get(chunk, offset) != routeKey
        || (int) INTS.get(chunk, offset + NAMESPACE_OFFSET) != namespace
        || !Arrays.equals(chunk, keyOffset, stateOffset, key, 0, key.length)) {
      return RowLookup.NOT_IN_MEMORY;
    }
    foundPosition = position + HEADER_BYTES + key.length;
    foundLength = lengths >> KEY_LENGTH_BITS;
    return foundLength == ABSENT_LENGTH ? RowLookup.ABSENT : RowLookup.FOUND;
  }

  /** Returns a view of the state that was last found, valid until the next put or lookup. */
  public SharedBuffer getFoundState() {
    // An empty state at the end of a chunk has the position of the next chunk.
    return foundLength == 0
        ? SharedBuffer.EMPTY
        : requireNonNull(chunkViews[getChunkIndex(foundPosition)])
            .slice(getOffset(foundPosition), foundLength);
  }

  /** Replaces the cached state of {@code key}. Null records that the key has no state. */
  public void putState(int namespace, long routeKey, byte[] key, @Nullable SharedBuffer state) {
    if (slots.length == 0) {
      slots = new long[bucketCount * SLOTS_PER_BUCKET];
      pendingRecords = new byte[MAX_PENDING_RECORDS * MAX_PENDING_RECORD_BYTES];
    }
    long hash = computeHash(namespace, routeKey);
    int recordBytes = HEADER_BYTES + key.length + (state == null ? 0 : state.getLength());
    if (recordBytes <= Math.min(MAX_PENDING_RECORD_BYTES, chunkBytes)) {
      int offset = pendingCount * MAX_PENDING_RECORD_BYTES;
      writeRecord(pendingRecords, offset, namespace, routeKey, key, state);
      pendingHashes[pendingCount++] = hash;
      if (pendingCount == MAX_PENDING_RECORDS) {
        storePendingRecords();
      }
      return;
    }
    storePendingRecords();
    if (recordBytes > chunkBytes || key.length > KEY_LENGTH_MASK) {
      slots[chooseSlot(hash)] = hash & TAG_MASK;
    } else {
      long position = assignPosition(hash, recordBytes);
      writeRecord(getChunk(position), getOffset(position), namespace, routeKey, key, state);
    }
  }

  /** Loads the slots and then the records of {@code count} keys into the CPU's cache. */
  public void prefetchRecords(long[] hashes, int count) {
    if (slots.length == 0) {
      return;
    }
    long sum = 0;
    for (int index = 0; index < count; index++) {
      int firstSlot = getFirstSlot(hashes[index]);
      sum += slots[firstSlot] + slots[firstSlot + SLOTS_PER_BUCKET - 1];
    }
    for (int index = 0; index < count; index++) {
      long position = getPosition(slots[chooseSlot(hashes[index])], hashes[index]);
      if (writePosition - position <= ringBytes) {
        byte[] chunk = getChunk(position);
        int offset = getOffset(position);
        sum += chunk[offset] + chunk[Math.min(offset + PREFETCH_OFFSET, chunkBytes - 1)];
      }
    }
    prefetchSum = sum;
  }

  private void storePendingRecords() {
    prefetchRecords(pendingHashes, pendingCount);
    for (int index = 0; index < pendingCount; index++) {
      int offset = index * MAX_PENDING_RECORD_BYTES;
      int recordBytes = getRecordBytes(pendingRecords, offset);
      long position = assignPosition(pendingHashes[index], recordBytes);
      System.arraycopy(
          pendingRecords, offset, getChunk(position), getOffset(position), recordBytes);
    }
    pendingCount = 0;
  }

  /** Returns the position for a key's record, to which its slot then refers. */
  private long assignPosition(long hash, int recordBytes) {
    int slot = chooseSlot(hash);
    long position = getPosition(slots[slot], hash);
    position = canOverwrite(position, recordBytes) ? position : allocateRecord(recordBytes);
    slots[slot] = (position << TAG_BITS) | (hash & TAG_MASK);
    return position;
  }

  /**
   * Reusing a recent record keeps a busy key from filling the ring with its old states. An older
   * record is replaced at the end of the ring, which approximates LRU eviction.
   */
  private boolean canOverwrite(long position, int recordBytes) {
    return writePosition - position <= ringBytes / 4 * 3
        && getRecordBytes(getChunk(position), getOffset(position)) >= recordBytes;
  }

  private static int getRecordBytes(byte[] array, int offset) {
    int lengths = (int) INTS.get(array, offset + LENGTHS_OFFSET);
    return HEADER_BYTES + (lengths & KEY_LENGTH_MASK) + Math.max(0, lengths >> KEY_LENGTH_BITS);
  }

  private int getFirstSlot(long hash) {
    return (int) (((hash >>> Integer.SIZE) * bucketCount) >>> Integer.SIZE) * SLOTS_PER_BUCKET;
  }

  /** Returns the slot with the same tag, or else the oldest. */
  private int chooseSlot(long hash) {
    int firstSlot = getFirstSlot(hash);
    int oldestSlot = firstSlot;
    for (int slot = firstSlot; slot < firstSlot + SLOTS_PER_BUCKET; slot++) {
      if (hasTag(slots[slot], hash)) {
        return slot;
      }
      if (slots[slot] < slots[oldestSlot]) {
        oldestSlot = slot;
      }
    }
    return oldestSlot;
  }

  private long allocateRecord(int recordBytes) {
    long freeBytes = (long) chunkBytes - getOffset(writePosition);
    long position = recordBytes <= freeBytes ? writePosition : writePosition + freeBytes;
    writePosition = position + recordBytes;
    return position;
  }

  private static void writeRecord(
      byte[] chunk,
      int offset,
      int namespace,
      long routeKey,
      byte[] key,
      @Nullable SharedBuffer state) {
    int stateLength = state == null ? ABSENT_LENGTH : state.getLength();
    LONGS.set(chunk, offset, routeKey);
    INTS.set(chunk, offset + NAMESPACE_OFFSET, namespace);
    INTS.set(chunk, offset + LENGTHS_OFFSET, (stateLength << KEY_LENGTH_BITS) | key.length);
    System.arraycopy(key, 0, chunk, offset + HEADER_BYTES, key.length);
    if (state != null) {
      state.getBytes(0, chunk, offset + HEADER_BYTES + key.length, stateLength);
    }
  }

  private byte[] getChunk(long position) {
    int index = getChunkIndex(position);
    byte[] chunk = chunks[index];
    if (chunk == null) {
      chunk = new byte[chunkBytes];
      chunks[index] = chunk;
      chunkViews[index] = SharedBuffer.wrap(chunk);
    }
    return chunk;
  }

  private int getChunkIndex(long position) {
    return (int) ((position >>> Integer.numberOfTrailingZeros(chunkBytes)) % chunks.length);
  }

  private int getOffset(long position) {
    return (int) position & (chunkBytes - 1);
  }

  /** Returns the position in {@code slotValue}, or 0 if its tag is not that of {@code hash}. */
  private static long getPosition(long slotValue, long hash) {
    return hasTag(slotValue, hash) ? slotValue >>> TAG_BITS : 0;
  }

  private static boolean hasTag(long slotValue, long hash) {
    return ((slotValue ^ hash) & TAG_MASK) == 0;
  }

  /** Returns a key's hash, for {@link #prefetchRecords}. */
  public static long computeHash(int namespace, long routeKey) {
    return HashCommon.murmurHash3(routeKey + namespace);
  }
}
