package dev.tiller.replication.rows;

import dev.tiller.replication.list.ListBuffer;
import dev.tiller.replication.list.ListKeys;
import dev.tiller.shard.RowKey;
import dev.tiller.shard.mutation.BufferedRow;
import dev.tiller.shard.mutation.MutationDecoder;
import dev.tiller.shard.mutation.MutationType;
import dev.tiller.storage.checkpoint.CheckpointBatch;
import dev.tiller.transport.buffer.SharedBuffer;
import it.unimi.dsi.fastutil.ints.Int2ObjectArrayMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.util.Arrays;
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
  private final long hashSeed;
  private final @Nullable TableBuffer[] tables = new TableBuffer[RowKey.MAX_TABLE + 1];
  private final Int2ObjectMap<ListTableBuffer> listTables = new Int2ObjectArrayMap<>();
  private long sizeBytes;

  /** Creates an empty buffer. Clients choose keys, so they must not know {@code hashSeed}. */
  public WriteBuffer(long hashSeed) {
    this.hashSeed = hashSeed;
  }

  /** Adds the rows and deletions to {@code batch}, which then shares this buffer's memory. */
  public void addToBatch(CheckpointBatch batch) {
    for (TableBuffer table : tables) {
      if (table != null) {
        table.addToBatch(batch);
      }
    }
    listTables.values().forEach(table -> table.addToBatch(batch));
  }

  /** Returns the memory that mutations have made this buffer allocate. It never decreases. */
  public long getSizeBytes() {
    return sizeBytes;
  }

  /** Applies those mutations of {@code decoder} whose keys precede {@code endKey}. */
  public void applyMutationsBefore(MutationDecoder decoder, byte[] endKey) {
    while (decoder.readMutation()) {
      byte[] key = decoder.getPayload().copyToArray(decoder.getKeyOffset(), decoder.getKeyLength());
      boolean isListMutation = decoder.isListMutation();
      // A trim also deletes lower keys of its list.
      boolean isTrim = isListMutation && decoder.getType() == MutationType.DELETE;
      int keyLength = isTrim ? ListKeys.PREFIX_BYTES : key.length;
      if (decoder.isOmitted()
          || Arrays.compareUnsigned(key, 0, keyLength, endKey, 0, endKey.length) >= 0) {
        continue;
      }
      if (isListMutation) {
        applyListMutation(decoder, PayloadLocation.UNKNOWN, Integer.MAX_VALUE);
      } else {
        applyMutation(decoder.getType(), decoder);
      }
    }
  }

  void applyListMutation(
      MutationDecoder mutation, PayloadLocation location, int minReferencedBytes) {
    sizeBytes +=
        listTables
            .computeIfAbsent(mutation.readTable(), table -> new ListTableBuffer())
            .applyMutation(mutation, location, minReferencedBytes);
  }

  /** Returns the changed lists of {@code key}'s table, in order, from the one of that key. */
  Iterable<ListBuffer> getListsFrom(byte[] key) {
    ListTableBuffer table = listTables.get(key[0]);
    return table == null ? List.of() : table.getListsFrom(key);
  }

  void applyMutation(MutationType type, MutationDecoder mutation) {
    int tableNumber = mutation.readTable();
    TableBuffer table = tables[tableNumber];
    if (table == null) {
      table = new TableBuffer(hashSeed);
      tables[tableNumber] = table;
    }
    sizeBytes -= table.getSizeBytes();
    table.applyMutation(type, mutation);
    sizeBytes += table.getSizeBytes();
  }

  /** Returns a view of a row, or null if this buffer does not determine it. */
  @Nullable BufferedRow findRow(SharedBuffer key) {
    TableBuffer table = tables[key.getByte(0)];
    return table == null ? null : table.findRow(key);
  }

  /** Returns the keys of rows and deletions in a range of {@code fromKey}'s table, in order. */
  Iterable<byte[]> listKeys(byte[] fromKey, byte[] toKey) {
    TableBuffer table = tables[fromKey[0]];
    return table == null ? List.of() : table.listKeys(fromKey, toKey);
  }
}
