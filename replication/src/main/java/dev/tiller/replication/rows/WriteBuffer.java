package dev.tiller.replication.rows;

import dev.tiller.shard.RowKey;
import dev.tiller.storage.checkpoint.CheckpointBatch;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The net effect of a run of one shard's mutations. Each table has its own part, so that a table of
 * short-lived rows stays small and in the CPU cache beside one that grows until the checkpoint.
 *
 * <p>One loop owns a buffer. Once mutations have ended, another thread may call {@link #addToBatch}
 * while that loop reads.
 */
public final class WriteBuffer {
  private static final int GROUP_SIZE = 64;

  private final long hashSeed;
  private final @Nullable TableBuffer[] tables = new TableBuffer[RowKey.MAX_TABLE + 1];
  private final TableBuffer[] groupTables = new TableBuffer[GROUP_SIZE];
  private final int[] groupHashes = new int[GROUP_SIZE];
  private long sizeBytes;

  @SuppressWarnings("UnusedVariable") // Keeps the compiler from removing the prefetching loads.
  private long prefetchedBits;

  /** Creates an empty buffer. Clients choose keys, so they must not know {@code hashSeed}. */
  WriteBuffer(long hashSeed) {
    this.hashSeed = hashSeed;
  }

  /** Adds the rows and deletions to {@code batch}, which then shares this buffer's memory. */
  public void addToBatch(CheckpointBatch batch) {
    for (TableBuffer table : tables) {
      if (table != null) {
        table.addToBatch(batch);
      }
    }
  }

  /** Returns the memory that mutations have made this buffer allocate. It never decreases. */
  long getSizeBytes() {
    return sizeBytes;
  }

  /** Works in groups whose slots and records are loaded first, so that the cache misses overlap. */
  void applyMutations(MutationDecoder decoder) {
    MutationDecoder lookahead = new MutationDecoder(decoder);
    int count;
    do {
      count = prefetchGroup(lookahead);
      for (int index = 0; index < count && decoder.readMutation(); index++) {
        TableBuffer table = groupTables[index];
        sizeBytes -= table.getSizeBytes();
        table.applyMutation(decoder, groupHashes[index]);
        sizeBytes += table.getSizeBytes();
      }
    } while (count == GROUP_SIZE);
  }

  /** Returns a copy of a row, or null if this buffer does not determine it. */
  @Nullable BufferedRow findRow(byte[] key) {
    TableBuffer table = tables[key[0]];
    return table == null ? null : table.findRow(key);
  }

  /** Returns whether this buffer holds a value for the key of the decoder's current mutation. */
  boolean containsRow(MutationDecoder mutation) {
    TableBuffer table = tables[mutation.getArray()[mutation.getKeyOffset()]];
    return table != null && table.containsRow(mutation);
  }

  /** Returns the keys of rows and deletions in a range of {@code fromKey}'s table, in order. */
  Iterable<byte[]> listKeys(byte[] fromKey, byte[] toKey) {
    TableBuffer table = tables[fromKey[0]];
    return table == null ? List.of() : table.listKeys(fromKey, toKey);
  }

  /** Reads the tables and hashes of the next group of mutations, and returns its size. */
  private int prefetchGroup(MutationDecoder lookahead) {
    int count = 0;
    for (; count < GROUP_SIZE && lookahead.readMutation(); count++) {
      TableBuffer table = getOrAddTable(lookahead.getArray()[lookahead.getKeyOffset()]);
      groupTables[count] = table;
      groupHashes[count] = table.hashKey(lookahead);
    }
    long bits = 0;
    for (int index = 0; index < count; index++) {
      bits += groupTables[index].prefetchSlot(groupHashes[index]);
    }
    for (int index = 0; index < count; index++) {
      bits += groupTables[index].prefetchRecord(groupHashes[index]);
    }
    prefetchedBits = bits;
    return count;
  }

  private TableBuffer getOrAddTable(int tableNumber) {
    TableBuffer table = tables[tableNumber];
    if (table == null) {
      table = new TableBuffer(hashSeed);
      tables[tableNumber] = table;
    }
    return table;
  }
}
