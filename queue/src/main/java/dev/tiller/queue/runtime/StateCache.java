package dev.tiller.queue.runtime;

import com.google.protobuf.ByteString;
import dev.tiller.shard.RowKey;
import dev.tiller.shard.RowStore;
import it.unimi.dsi.fastutil.HashCommon;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Caches key states, and their absence, without an object per entry: records are appended to a ring
 * of byte arrays, which overwrites the oldest, and a set-associative index holds their positions.
 * Memory is allocated on first use. Owned by one loop.
 *
 * <pre>record = namespace:4 routeKey:8 keyLength:4 stateLength:4 key state</pre>
 */
public final class StateCache {
  private static final int HEADER_BYTES = 20;
  private static final int KEY_LENGTH_OFFSET = Integer.BYTES + Long.BYTES;
  private static final int ABSENT_LENGTH = -1;
  private static final int MAX_CHUNK_BYTES = 256 << 10;
  private static final int MIN_CHUNK_COUNT = 4;
  private static final int BYTES_PER_SLOT = 80;
  private static final int SLOTS_PER_BUCKET = 8;

  /** A slot holds a ring position above a hash tag of this many bits. 0 is an empty slot. */
  private static final int TAG_BITS = 12;

  private static final long TAG_MASK = (1L << TAG_BITS) - 1;

  private final int bucketCount;
  private final int chunkBytes;
  private final @Nullable ByteBuffer[] chunks;
  private final long ringBytes;
  private long[] slots = {};
  private long writePosition;
  private int namespaceCount;

  StateCache(long capacityBytes) {
    bucketCount = (int) Math.max(1, capacityBytes / BYTES_PER_SLOT / SLOTS_PER_BUCKET);
    long dataBytes = capacityBytes - (long) bucketCount * SLOTS_PER_BUCKET * Long.BYTES;
    chunkBytes = (int) Math.max(1, Math.min(MAX_CHUNK_BYTES, dataBytes / MIN_CHUNK_COUNT));
    chunks = new ByteBuffer[(int) Math.max(MIN_CHUNK_COUNT, dataBytes / chunkBytes)];
    ringBytes = (long) chunks.length * chunkBytes;
    // Position 0, which an empty slot has, is then always overwritten.
    writePosition = 2 * ringBytes;
  }

  /** Returns an unused namespace, so that a new leader sees nothing that an earlier one cached. */
  public int createNamespace() {
    return ++namespaceCount;
  }

  /** Passes the cached state of {@code key} to {@code callback}, or returns false. */
  public boolean readState(int namespace, RowKey key, RowStore.ReadCallback callback) {
    long hash = computeHash(namespace, key);
    int firstSlot = getFirstSlot(hash);
    for (int slot = firstSlot;
        slot < Math.min(slots.length, firstSlot + SLOTS_PER_BUCKET);
        slot++) {
      if (hasTag(slots[slot], hash)) {
        return readRecord(slots[slot] >>> TAG_BITS, namespace, key, callback);
      }
    }
    return false;
  }

  /** Replaces the cached state of {@code key}. Null records that the key has no state. */
  public void putState(int namespace, RowKey key, @Nullable ByteString state) {
    if (slots.length == 0) {
      slots = new long[bucketCount * SLOTS_PER_BUCKET];
    }
    long hash = computeHash(namespace, key);
    int recordBytes = HEADER_BYTES + key.suffix().size() + (state == null ? 0 : state.size());
    int slot = chooseSlot(hash);
    long position = hasTag(slots[slot], hash) ? slots[slot] >>> TAG_BITS : 0;
    if (!canOverwrite(position, recordBytes)) {
      position = recordBytes > chunkBytes ? 0 : allocateRecord(recordBytes);
    }
    if (position != 0) {
      writeRecord(position, namespace, key, state);
    }
    slots[slot] = (position << TAG_BITS) | (hash & TAG_MASK);
  }

  /**
   * Reusing a recent record keeps a busy key from filling the ring with its old states. An older
   * record is replaced at the end of the ring, which approximates LRU eviction.
   */
  private boolean canOverwrite(long position, int recordBytes) {
    if (writePosition - position > ringBytes / 4 * 3) {
      return false;
    }
    ByteBuffer chunk = seekChunk(position + KEY_LENGTH_OFFSET);
    int keyLength = chunk.getInt();
    return HEADER_BYTES + keyLength + Math.max(0, chunk.getInt()) >= recordBytes;
  }

  /** Returns the first slot with the same tag, which a lookup would use, or else the oldest. */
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
    long freeBytes = chunkBytes - writePosition % chunkBytes;
    long position = recordBytes <= freeBytes ? writePosition : writePosition + freeBytes;
    writePosition = position + recordBytes;
    return position;
  }

  private void writeRecord(long position, int namespace, RowKey key, @Nullable ByteString state) {
    ByteBuffer chunk = seekChunk(position);
    chunk.putInt(namespace).putLong(key.routeKey()).putInt(key.suffix().size());
    chunk.putInt(state == null ? ABSENT_LENGTH : state.size());
    key.suffix().copyTo(chunk);
    if (state != null) {
      state.copyTo(chunk);
    }
  }

  private boolean readRecord(
      long position, int namespace, RowKey key, RowStore.ReadCallback callback) {
    if (writePosition - position > ringBytes) {
      return false;
    }
    ByteBuffer chunk = seekChunk(position);
    if (chunk.getInt() != namespace || chunk.getLong() != key.routeKey()) {
      return false;
    }
    int keyLength = chunk.getInt();
    int stateLength = chunk.getInt();
    if (!ByteString.copyFrom(chunk, keyLength).equals(key.suffix())) {
      return false;
    }
    callback.onRead(stateLength == ABSENT_LENGTH ? null : ByteString.copyFrom(chunk, stateLength));
    return true;
  }

  private ByteBuffer seekChunk(long position) {
    int index = (int) (position / chunkBytes % chunks.length);
    ByteBuffer chunk = chunks[index];
    if (chunk == null) {
      chunk = ByteBuffer.allocate(chunkBytes);
      chunks[index] = chunk;
    }
    return chunk.position((int) (position % chunkBytes));
  }

  private int getFirstSlot(long hash) {
    return (int) (((hash >>> Integer.SIZE) * bucketCount) >>> Integer.SIZE) * SLOTS_PER_BUCKET;
  }

  private static boolean hasTag(long slotValue, long hash) {
    return ((slotValue ^ hash) & TAG_MASK) == 0;
  }

  private static long computeHash(int namespace, RowKey key) {
    return HashCommon.murmurHash3(key.routeKey() + namespace);
  }
}
