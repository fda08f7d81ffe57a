package dev.tiller.replication.rows;

import dev.tiller.shard.mutation.BufferedRow;
import dev.tiller.shard.mutation.MutationDecoder;
import dev.tiller.shard.mutation.MutationType;
import dev.tiller.shard.mutation.RowKeys;
import dev.tiller.storage.checkpoint.CheckpointBatch;
import dev.tiller.transport.buffer.SharedBuffer;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * One table's part of a {@link WriteBuffer}: a linear-probing hash table over copies of the rows,
 * so it retains no frame. A row that is inserted and then deleted leaves nothing.
 */
final class TableBuffer {
  private static final int INITIAL_SLOT_COUNT = 8;
  private static final long EMPTY_SLOT = 0;

  private final long hashSeed;
  private final RowRecords records = new RowRecords();

  /**
   * Built by the first scan, so that only scanned tables pay for ordering. Its few bytes per row
   * are not counted.
   */
  private @Nullable OrderedIndex orderedIndex;

  /** Each slot holds a key's hash above its record's address. At most half are in use. */
  private long[] slots = new long[INITIAL_SLOT_COUNT];

  private int rowCount;

  TableBuffer(long hashSeed) {
    this.hashSeed = hashSeed;
  }

  /**
   * Adds the rows and deletions to {@code batch}, which then shares this buffer's memory. They are
   * ordered by their first eight bytes, because the store inserts neighbouring keys much faster.
   * Rows of one route key follow in order of allocation, which is close to sequence order.
   */
  void addToBatch(CheckpointBatch batch) {
    batch.reserveOperations(rowCount);
    visitRecordsByKeyPrefix(address -> records.addToBatch(address, batch));
  }

  private void visitRecordsByKeyPrefix(IntConsumer visitor) {
    long[] keyPrefixes = new long[rowCount];
    long[] addresses = new long[rowCount];
    int count = 0;
    for (long slot : slots) {
      if (slot != EMPTY_SLOT) {
        keyPrefixes[count] = records.getKeyPrefix((int) slot);
        addresses[count++] = (int) slot;
      }
    }
    LongArrays.radixSort(keyPrefixes, addresses);
    for (int index = 0; index < count; index++) {
      visitor.accept((int) addresses[index]);
    }
  }

  long getSizeBytes() {
    return records.getSizeBytes() + (long) (slots.length - INITIAL_SLOT_COUNT) * Long.BYTES;
  }

  @Nullable BufferedRow findRow(SharedBuffer key) {
    long slot =
        slots[
            findSlotIndex(
                RowKeys.computeHash(hashSeed, key, 0, key.getLength()), key, 0, key.getLength())];
    if (slot == EMPTY_SLOT) {
      return null;
    }
    int address = (int) slot;
    boolean isDeleted = records.hasType(address, MutationType.DELETE);
    return new BufferedRow(isDeleted ? null : records.sliceValue(address));
  }

  Iterable<byte[]> listKeys(byte[] fromKey, byte[] toKey) {
    if (orderedIndex == null) {
      orderedIndex = new OrderedIndex(records);
      visitRecordsByKeyPrefix(orderedIndex::addAddress);
    }
    OrderedIndex index = orderedIndex;
    return () -> index.iterateKeys(fromKey, toKey);
  }

  /** A record keeps the type INSERT for as long as no older version of its row exists anywhere. */
  void applyMutation(MutationType mutationType, MutationDecoder mutation) {
    SharedBuffer payload = mutation.getPayload();
    int hash =
        RowKeys.computeHash(hashSeed, payload, mutation.getKeyOffset(), mutation.getKeyLength());
    int slotIndex = findSlotIndex(hash, payload, mutation.getKeyOffset(), mutation.getKeyLength());
    if (slots[slotIndex] == EMPTY_SLOT) {
      addRow(slotIndex, hash, mutationType, mutation);
      return;
    }
    int address = (int) slots[slotIndex];
    boolean wasInserted = records.hasType(address, MutationType.INSERT);
    boolean isDeletion = mutationType == MutationType.DELETE;
    if (wasInserted && isDeletion) {
      removeRow(slotIndex);
      return;
    }
    MutationType writeType = wasInserted ? MutationType.INSERT : MutationType.PUT;
    MutationType type = isDeletion ? MutationType.DELETE : writeType;
    if (records.canOverwriteRecord(address, mutation)) {
      records.overwriteRecord(address, type, mutation);
    } else {
      removeRecord(address);
      slots[slotIndex] = createSlot(hash, addRecord(type, mutation));
    }
  }

  private int addRecord(MutationType type, MutationDecoder mutation) {
    int address = records.addRecord(type, mutation);
    if (orderedIndex != null) {
      orderedIndex.addAddress(address);
    }
    return address;
  }

  private void removeRecord(int address) {
    if (orderedIndex != null) {
      orderedIndex.removeAddress(address);
    }
    records.removeRecord(address);
  }

  private void addRow(int slotIndex, int hash, MutationType type, MutationDecoder mutation) {
    slots[slotIndex] = createSlot(hash, addRecord(type, mutation));
    if (++rowCount > slots.length / 2) {
      growSlots();
    }
  }

  /** Shifts later slots of the probe sequence back, so that the table needs no tombstones. */
  private void removeRow(int slotIndex) {
    removeRecord((int) slots[slotIndex]);
    rowCount--;
    int mask = slots.length - 1;
    int gapIndex = slotIndex;
    for (int index = (gapIndex + 1) & mask;
        slots[index] != EMPTY_SLOT;
        index = (index + 1) & mask) {
      int probeDistance = (index - getHash(slots[index])) & mask;
      if (probeDistance >= ((index - gapIndex) & mask)) {
        slots[gapIndex] = slots[index];
        gapIndex = index;
      }
    }
    slots[gapIndex] = EMPTY_SLOT;
  }

  /** Returns the index of the key's slot, or of the empty slot at which the key belongs. */
  private int findSlotIndex(int hash, SharedBuffer key, int keyOffset, int keyLength) {
    int mask = slots.length - 1;
    for (int index = hash & mask; ; index = (index + 1) & mask) {
      long slot = slots[index];
      if (slot == EMPTY_SLOT
          || (getHash(slot) == hash && records.hasKey((int) slot, key, keyOffset, keyLength))) {
        return index;
      }
    }
  }

  private void growSlots() {
    long[] grown = new long[2 * slots.length];
    int mask = grown.length - 1;
    for (long slot : slots) {
      if (slot != EMPTY_SLOT) {
        int index = getHash(slot) & mask;
        while (grown[index] != EMPTY_SLOT) {
          index = (index + 1) & mask;
        }
        grown[index] = slot;
      }
    }
    slots = grown;
  }

  private static long createSlot(int hash, int address) {
    return ((long) hash << Integer.SIZE) | address;
  }

  private static int getHash(long slot) {
    return (int) (slot >>> Integer.SIZE);
  }
}
