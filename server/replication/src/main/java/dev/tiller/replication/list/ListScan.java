package dev.tiller.replication.list;

import com.google.protobuf.ByteString;
import dev.tiller.shard.mutation.RowKeys;
import dev.tiller.storage.checkpoint.KeyValue;
import dev.tiller.storage.checkpoint.ScanResult;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One scan of a store, which returns rows in place of chunks. It pins no segment: if one has been
 * reused, the chunk has changed since, and is read again. It blocks.
 */
final class ListScan {
  /** A scan of the rows as they are stored. It may ignore the limits. */
  @FunctionalInterface
  interface StoredScan {
    ScanResult scan(ByteString startKey, ByteString endKey, int maxRows, long maxBytes);
  }

  /** Stored chunks can stand for far more bytes than the caller wants; the rest is discarded. */
  private static final int MAX_STORED_PAGE_BYTES = 16 << 10;

  private final StoredScan store;
  private final ValueReader valueReader;
  private final Runnable onProgress;
  private final List<KeyValue> rows = new ArrayList<>();
  private int remainingRowCount;
  private long remainingBytes;
  private @Nullable ValueReference missingReference;

  ListScan(StoredScan store, ValueReader valueReader, Runnable onProgress) {
    this.store = store;
    this.valueReader = valueReader;
    this.onProgress = onProgress;
  }

  ScanResult readRows(ByteString startKey, ByteString endKey, int maxRows, long maxBytes) {
    if (!isBelow(startKey, ListKeys.END_KEY) || !isBelow(ListKeys.START_KEY, endKey)) {
      return store.scan(startKey, endKey, maxRows, maxBytes);
    }
    remainingRowCount = maxRows;
    remainingBytes = maxBytes;
    readOrdinaryRows(startKey, ListKeys.START_KEY);
    ByteString listEndKey = ListKeys.selectLower(endKey, ListKeys.END_KEY);
    ByteString nextKey = ListKeys.selectHigher(startKey, ListKeys.START_KEY);
    while (!isFull() && isBelow(nextKey, listEndKey)) {
      nextKey = readChunks(nextKey, listEndKey);
    }
    readOrdinaryRows(ListKeys.END_KEY, endKey);
    return new ScanResult(rows, isFull());
  }

  private void readOrdinaryRows(ByteString startKey, ByteString endKey) {
    if (!isFull() && isBelow(startKey, endKey)) {
      store.scan(startKey, endKey, remainingRowCount, remainingBytes).rows().forEach(this::addRow);
    }
  }

  /** Adds the rows of the next chunks, and returns the key at which to continue. */
  private ByteString readChunks(ByteString startKey, ByteString endKey) {
    long storedBytes =
        Math.min(remainingBytes, (long) remainingRowCount * ListChunk.REFERENCE_BYTES);
    ScanResult page =
        store.scan(
            startKey,
            ListKeys.getChunkEndKey(endKey),
            remainingRowCount,
            Math.min(storedBytes, MAX_STORED_PAGE_BYTES));
    List<ByteString> keys = new ArrayList<>();
    List<ListRow> selected = new ArrayList<>();
    long selectedBytes = 0;
    ByteString nextKey = startKey;
    for (KeyValue stored : page.rows()) {
      if (selected.size() == remainingRowCount || selectedBytes >= remainingBytes) {
        break;
      }
      ByteString prefix = ListKeys.getPrefix(stored.key());
      for (ListRow row :
          ListChunk.decode(stored)
              .listRows(
                  ListKeys.findFirstPosition(prefix, nextKey),
                  ListKeys.findFirstPosition(prefix, endKey),
                  remainingRowCount - selected.size())) {
        if (selectedBytes < remainingBytes) {
          keys.add(ListKeys.createKey(prefix, row.position()));
          selected.add(row);
          selectedBytes += (long) RowKeys.LIST_KEY_BYTES + row.getValueBytes();
        }
      }
      nextKey = ListKeys.createKey(prefix, ListKeys.getPosition(stored.key()) + 1);
    }
    ByteString missingKey = addValues(keys, selected);
    if (missingKey != null) {
      return missingKey;
    }
    return page.limitReached() ? nextKey : endKey;
  }

  /** Adds rows up to the first whose segment is gone, and returns that row's key or null. */
  private @Nullable ByteString addValues(List<ByteString> keys, List<ListRow> selected) {
    List<@Nullable ByteString> values = valueReader.readValues(selected, onProgress);
    for (int index = 0; index < keys.size(); index++) {
      ByteString value = values.get(index);
      if (value == null) {
        ValueReference reference = Objects.requireNonNull(selected.get(index).reference());
        if (reference.equals(missingReference)) {
          throw valueReader.reportDamage(reference, "is in no segment");
        }
        missingReference = reference;
        return keys.get(index);
      }
      addRow(new KeyValue(keys.get(index), value));
    }
    return null;
  }

  private void addRow(KeyValue row) {
    rows.add(row);
    remainingRowCount--;
    remainingBytes -= (long) row.key().size() + row.value().size();
  }

  private boolean isFull() {
    return remainingRowCount <= 0 || remainingBytes <= 0;
  }

  private static boolean isBelow(ByteString key, ByteString bound) {
    return ListKeys.ORDER.compare(key, bound) < 0;
  }
}
