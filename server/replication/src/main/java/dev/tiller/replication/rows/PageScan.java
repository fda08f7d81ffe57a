package dev.tiller.replication.rows;

import com.google.common.math.IntMath;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.tiller.replication.list.ListBuffer;
import dev.tiller.replication.list.ListKeys;
import dev.tiller.replication.list.ListRow;
import dev.tiller.replication.list.ValueReader;
import dev.tiller.shard.Row;
import dev.tiller.shard.RowKey;
import dev.tiller.shard.ScanResult;
import dev.tiller.shard.mutation.RowKeys;
import dev.tiller.storage.checkpoint.CheckpointReader;
import dev.tiller.transport.buffer.SharedBuffer;
import it.unimi.dsi.fastutil.objects.Object2LongMap;
import it.unimi.dsi.fastutil.objects.Object2LongOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Reads one page of rows in two steps: the loop copies the buffered rows, and then another thread
 * merges them with the checkpoint store. In the opposite order, a checkpoint between the steps
 * would hide rows from both.
 */
public final class PageScan {
  /**
   * Bounds the work on the loop. More would be wasted: the rows that they hide also count towards
   * the store's part of the page.
   */
  private static final int MAX_DELETIONS_PER_BUFFER = 256;

  /** A row, or a deletion if both {@code value} and {@code loggedRow} are null. */
  @SuppressWarnings("ArrayRecordComponent") // Arrays compare several times faster.
  private record Version(byte[] key, @Nullable ByteString value, @Nullable ListRow loggedRow) {
    Version(byte[] key, @Nullable ByteString value) {
      this(key, value, null);
    }

    boolean isDeletion() {
      return value == null && loggedRow == null;
    }

    long getSizeBytes() {
      return (long) key.length
          + (value != null ? value.size() : Objects.requireNonNull(loggedRow).getValueBytes());
    }
  }

  private final byte[] startKey;
  private final int maxRows;
  private final int maxBytes;

  /** The newest version of each key, in key order. */
  private List<Version> versions = List.of();

  /** Every source has been read completely below this key. */
  private byte[] endKey;

  private boolean isTruncated;

  /** By the prefix of a list, the position below which the buffers so far have deleted its rows. */
  private final Object2LongMap<ByteString> trimEndPositions = new Object2LongOpenHashMap<>(0);

  PageScan(RowKey from, RowKey to, int maxRows, int maxBytes) {
    if (maxRows < 1 || maxBytes < 1) {
      throw new IllegalArgumentException(
          "maxRows " + maxRows + " and maxBytes " + maxBytes + " must be positive");
    }
    this.startKey = RowKeys.encodeToArray(from);
    this.endKey = RowKeys.encodeToArray(to);
    this.maxRows = maxRows;
    this.maxBytes = maxBytes;
  }

  /** Completes the page from buffers that refer to no value in the WAL. */
  public ScanResult readPage(CheckpointReader store, Runnable onProgress) {
    return readPage(store, ValueReader.NONE, onProgress);
  }

  /** Completes the page. It blocks, and runs {@code onProgress} after each row that it reads. */
  public ScanResult readPage(CheckpointReader store, ValueReader valueReader, Runnable onProgress) {
    addStoredRows(store, onProgress);
    List<Version> page = new ArrayList<>();
    long pageBytes = 0;
    byte[] nextKey = isTruncated ? endKey : null;
    for (Version version : versions) {
      if (version.isDeletion() || Arrays.compareUnsigned(version.key(), endKey) >= 0) {
        continue;
      }
      if (isFull(page.size(), pageBytes)) {
        nextKey = version.key();
        break;
      }
      page.add(version);
      pageBytes += version.getSizeBytes();
    }
    return new ScanResult(
        readRows(page, store, valueReader, onProgress),
        nextKey == null ? null : decodeKey(nextKey));
  }

  private static List<Row> readRows(
      List<Version> page, CheckpointReader store, ValueReader valueReader, Runnable onProgress) {
    List<ListRow> loggedRows =
        page.stream().map(Version::loggedRow).filter(Objects::nonNull).toList();
    Iterator<@Nullable ByteString> loggedValues =
        valueReader.readValues(loggedRows, onProgress).iterator();
    List<Row> rows = new ArrayList<>(page.size());
    for (Version version : page) {
      ByteString value = version.loggedRow() == null ? version.value() : loggedValues.next();
      if (value == null) {
        // The segment has been reused, so the store shows the buffer by now.
        value = store.multiGet(List.of(UnsafeByteOperations.unsafeWrap(version.key()))).get(0);
      }
      if (value != null) {
        rows.add(new Row(decodeKey(version.key()), value));
      }
    }
    return rows;
  }

  void addOlderBuffer(WriteBuffer buffer) {
    if (RowKey.isListTable(startKey[0])) {
      addOlderLists(buffer.getListsFrom(startKey));
    } else {
      addOlderRows(buffer);
    }
  }

  private void addOlderLists(Iterable<ListBuffer> lists) {
    List<Version> olderVersions = new ArrayList<>();
    ByteString start = UnsafeByteOperations.unsafeWrap(startKey);
    ByteString end = UnsafeByteOperations.unsafeWrap(endKey);
    int listCount = 0;
    for (ListBuffer list : lists) {
      ByteString prefix = list.getPrefix();
      if (Arrays.compareUnsigned(prefix.toByteArray(), endKey) >= 0) {
        break;
      }
      if (++listCount > MAX_DELETIONS_PER_BUFFER) {
        truncateAt(prefix.toByteArray());
        break;
      }
      long trimEndPosition = trimEndPositions.getLong(prefix);
      for (ListRow row :
          list.listRows(
              Math.max(trimEndPosition, ListKeys.findFirstPosition(prefix, start)),
              ListKeys.findFirstPosition(prefix, end),
              IntMath.saturatedAdd(maxRows - olderVersions.size(), 1))) {
        byte[] key = ListKeys.createKey(prefix, row.position()).toByteArray();
        if (olderVersions.size() == maxRows) {
          truncateAt(key);
        } else {
          olderVersions.add(new Version(key, row.value(), row.value() == null ? row : null));
        }
      }
      trimEndPositions.put(prefix, Math.max(trimEndPosition, list.getTrimEndPosition()));
    }
    mergeOlderVersions(olderVersions);
  }

  private boolean isTrimmed(ByteString key) {
    return !trimEndPositions.isEmpty()
        && ListKeys.getPosition(key) < trimEndPositions.getLong(ListKeys.getPrefix(key));
  }

  /** Avoids reading the values of the first list's trimmed rows. */
  private ByteString findFirstStoredKey() {
    ByteString start = UnsafeByteOperations.unsafeWrap(startKey);
    if (!isTrimmed(start) || ListKeys.getPosition(start) < 0) {
      return start;
    }
    ByteString prefix = ListKeys.getPrefix(start);
    ByteString first = ListKeys.createKey(prefix, trimEndPositions.getLong(prefix));
    return ListKeys.selectLower(first, UnsafeByteOperations.unsafeWrap(endKey));
  }

  private void addOlderRows(WriteBuffer buffer) {
    List<Version> olderVersions = new ArrayList<>();
    int rowCount = 0;
    long sizeBytes = 0;
    for (byte[] key : buffer.listKeys(startKey, endKey)) {
      if (isFull(rowCount, sizeBytes)
          || olderVersions.size() - rowCount == MAX_DELETIONS_PER_BUFFER) {
        truncateAt(key);
        break;
      }
      ByteString value = Objects.requireNonNull(buffer.findRow(SharedBuffer.wrap(key))).copyValue();
      olderVersions.add(new Version(key, value));
      if (value != null) {
        rowCount++;
        sizeBytes += key.length + value.size();
      }
    }
    mergeOlderVersions(olderVersions);
  }

  private void addStoredRows(CheckpointReader store, Runnable onProgress) {
    var stored =
        store.scan(
            findFirstStoredKey(),
            UnsafeByteOperations.unsafeWrap(endKey),
            maxRows,
            maxBytes,
            onProgress);
    mergeOlderVersions(
        stored.rows().stream()
            .filter(row -> !isTrimmed(row.key()))
            .map(row -> new Version(row.key().toByteArray(), row.value()))
            .toList());
    if (stored.limitReached()) {
      truncateAt(stored.getResumeKey().toByteArray());
    }
  }

  private void mergeOlderVersions(List<Version> olderVersions) {
    List<Version> merged = new ArrayList<>(versions.size() + olderVersions.size());
    int olderIndex = 0;
    for (Version newer : versions) {
      while (olderIndex < olderVersions.size()) {
        Version older = olderVersions.get(olderIndex);
        int order = Arrays.compareUnsigned(older.key(), newer.key());
        if (order > 0) {
          break;
        }
        if (order < 0) {
          merged.add(older);
        }
        olderIndex++;
      }
      merged.add(newer);
    }
    merged.addAll(olderVersions.subList(olderIndex, olderVersions.size()));
    versions = merged;
  }

  private boolean isFull(int rowCount, long sizeBytes) {
    return rowCount >= maxRows || sizeBytes >= maxBytes;
  }

  private void truncateAt(byte[] key) {
    endKey = key;
    isTruncated = true;
  }

  private static RowKey decodeKey(byte[] key) {
    return RowKeys.decodeKey(UnsafeByteOperations.unsafeWrap(key));
  }
}
