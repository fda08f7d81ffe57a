package dev.tiller.replication.rows;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.tiller.shard.Row;
import dev.tiller.shard.RowKey;
import dev.tiller.shard.ScanResult;
import dev.tiller.shard.mutation.RowKeys;
import dev.tiller.storage.checkpoint.CheckpointReader;
import dev.tiller.transport.buffer.SharedBuffer;
import java.util.ArrayList;
import java.util.Arrays;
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

  /** A row, or a deletion if {@code value} is null. */
  @SuppressWarnings("ArrayRecordComponent") // Arrays compare several times faster.
  private record Version(byte[] key, @Nullable ByteString value) {}

  private final byte[] startKey;
  private final int maxRows;
  private final int maxBytes;

  /** The newest version of each key, in key order. */
  private List<Version> versions = List.of();

  /** Every source has been read completely below this key. */
  private byte[] endKey;

  private boolean isTruncated;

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

  /** Completes the page. It blocks, and runs {@code onProgress} after each stored row. */
  public ScanResult readPage(CheckpointReader store, Runnable onProgress) {
    addStoredRows(store, onProgress);
    List<Row> page = new ArrayList<>();
    long pageBytes = 0;
    for (Version version : versions) {
      ByteString value = version.value();
      if (value == null || Arrays.compareUnsigned(version.key(), endKey) >= 0) {
        continue;
      }
      RowKey key = decodeKey(version.key());
      if (isFull(page.size(), pageBytes)) {
        return new ScanResult(page, key);
      }
      page.add(new Row(key, value));
      pageBytes += version.key().length + value.size();
    }
    return new ScanResult(page, isTruncated ? decodeKey(endKey) : null);
  }

  void addOlderBuffer(WriteBuffer buffer) {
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
            UnsafeByteOperations.unsafeWrap(startKey),
            UnsafeByteOperations.unsafeWrap(endKey),
            maxRows,
            maxBytes,
            onProgress);
    mergeOlderVersions(
        stored.rows().stream()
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
