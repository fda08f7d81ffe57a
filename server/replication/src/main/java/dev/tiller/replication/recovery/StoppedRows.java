package dev.tiller.replication.recovery;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Iterables;
import dev.tiller.raft.Entry;
import dev.tiller.replication.rows.BufferMemory;
import dev.tiller.replication.rows.BufferStack;
import dev.tiller.replication.rows.CommittedEntryBuffer;
import dev.tiller.shard.KeyRange;
import dev.tiller.shard.Row;
import dev.tiller.shard.RowKey;
import dev.tiller.shard.ScanResult;
import dev.tiller.shard.mutation.Merge;
import dev.tiller.shard.mutation.RangeChange;
import dev.tiller.shard.mutation.RowKeys;
import dev.tiller.shard.mutation.Split;
import dev.tiller.storage.CorruptionException;
import dev.tiller.storage.checkpoint.CheckpointReader;
import dev.tiller.transport.buffer.SharedBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The rows of a replica on a {@link StoppedBroker}: its checkpoint, below the net effect of its
 * later entries. Only that effect is in memory. Not thread-safe.
 */
public final class StoppedRows {
  private static final int PAGE_ROW_COUNT = 1024;
  private static final int PAGE_BYTES = 1 << 20;

  private final CheckpointReader store;
  private final long storedEndKey;
  private final BufferStack buffers;
  private final CommittedEntryBuffer entries;
  private final List<Split> splits = new ArrayList<>();

  private @Nullable Merge lastMerge;

  StoppedRows(CheckpointReader store, long storedEndKey, long hashSeed) {
    this.storedEndKey = storedEndKey;
    this.store = store;
    BufferMemory memory = new BufferMemory(hashSeed);
    buffers = new BufferStack(memory);
    entries = new CommittedEntryBuffer(buffers, memory);
  }

  /** Returns the splits after the checkpoint. The rows include those of their children. */
  public List<Split> getSplits() {
    return splits;
  }

  /** Returns the last merge after the checkpoint, or null. */
  public @Nullable Merge getLastMerge() {
    return lastMerge;
  }

  /** Returns a table's rows in key order. Its iterators throw {@code CorruptionException}. */
  public Iterable<Row> scanTable(int table, KeyRange range) {
    // In an absorbed range, the store may still have the rows of a retired replica.
    return Iterables.filter(
        scanStoreAndBuffers(table, range),
        row ->
            row.key().routeKey() < storedEndKey
                || buffers.findRow(SharedBuffer.wrap(RowKeys.encodeToArray(row.key()))) != null);
  }

  private Iterable<Row> scanStoreAndBuffers(int table, KeyRange range) {
    RowKey endKey = RowKey.of(table, range.end());
    return () ->
        new AbstractIterator<>() {
          private Iterator<Row> pageRows = Collections.emptyIterator();
          private @Nullable RowKey nextKey = RowKey.of(table, range.start());

          @Override
          protected @Nullable Row computeNext() {
            while (!pageRows.hasNext() && nextKey != null) {
              ScanResult page = readPage(nextKey, endKey);
              pageRows = page.rows().iterator();
              nextKey = page.nextKey();
            }
            return pageRows.hasNext() ? pageRows.next() : endOfData();
          }
        };
  }

  void applyEntry(Entry entry) {
    if (entry.hasPayload()) {
      RangeChange change = entries.addEntry(entry.index(), entry.payload(), 0);
      entries.applyEntries();
      entries.discardEntries();
      if (change instanceof Split split) {
        splits.add(split);
      } else if (change instanceof Merge merge) {
        if (!splits.isEmpty()) {
          throw new CorruptionException("its checkpoint precedes a split whose parts were merged");
        }
        lastMerge = merge;
      }
    }
  }

  private ScanResult readPage(RowKey startKey, RowKey endKey) {
    return buffers
        .startScan(startKey, endKey, PAGE_ROW_COUNT, PAGE_BYTES)
        .readPage(store, () -> {});
  }
}
