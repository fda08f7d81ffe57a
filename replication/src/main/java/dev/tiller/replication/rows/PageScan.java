package dev.tiller.replication.rows;

import com.google.protobuf.ByteString;
import dev.tiller.shard.Row;
import dev.tiller.shard.RowKey;
import dev.tiller.shard.ScanResult;
import dev.tiller.storage.checkpoint.CheckpointReader;
import dev.tiller.storage.checkpoint.KeyValue;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;

/**
 * Reads one page of rows in two steps: the loop copies the buffered rows, and then another thread
 * merges them with the checkpoint store. In the opposite order, a checkpoint between the steps
 * would hide rows from both.
 */
public final class PageScan {
  /** Bounds the work on the loop when a range holds little but deletions. */
  private static final int MAX_DELETIONS_PER_BUFFER = 4096;

  private final ByteString startKey;
  private final int maxRows;
  private final int maxBytes;
  private final NavigableMap<ByteString, BufferedRow> rows = new TreeMap<>(RowKeys.ORDER);

  /** Every source has been read completely below this key. */
  private ByteString endKey;

  private boolean isTruncated;

  PageScan(RowKey from, RowKey to, int maxRows, int maxBytes) {
    if (maxRows < 1 || maxBytes < 1) {
      throw new IllegalArgumentException(
          "maxRows " + maxRows + " and maxBytes " + maxBytes + " must be positive");
    }
    this.startKey = RowKeys.encodeKey(from);
    this.endKey = RowKeys.encodeKey(to);
    this.maxRows = maxRows;
    this.maxBytes = maxBytes;
  }

  /** Completes the page. It blocks. */
  public ScanResult readPage(CheckpointReader store) {
    var stored = store.scan(startKey, endKey, maxRows, maxBytes);
    for (KeyValue row : stored.rows()) {
      rows.putIfAbsent(row.key(), new BufferedRow(row.value()));
    }
    if (stored.limitReached()) {
      truncateAt(stored.getResumeKey());
    }
    List<Row> page = new ArrayList<>();
    long pageBytes = 0;
    for (Map.Entry<ByteString, BufferedRow> row : rows.headMap(endKey).entrySet()) {
      ByteString value = row.getValue().value();
      if (value == null) {
        continue;
      }
      RowKey key = RowKeys.decodeKey(row.getKey());
      if (isFull(page.size(), pageBytes)) {
        return new ScanResult(page, key);
      }
      page.add(new Row(key, value));
      pageBytes += row.getKey().size() + value.size();
    }
    return new ScanResult(page, isTruncated ? RowKeys.decodeKey(endKey) : null);
  }

  void addOlderBuffer(WriteBuffer buffer) {
    int rowCount = 0;
    int deletionCount = 0;
    long sizeBytes = 0;
    for (ByteString key : buffer.listKeys(startKey, endKey)) {
      if (isFull(rowCount, sizeBytes) || deletionCount == MAX_DELETIONS_PER_BUFFER) {
        truncateAt(key);
        return;
      }
      BufferedRow row = Objects.requireNonNull(buffer.findRow(key.toByteArray()));
      rows.putIfAbsent(key, row);
      ByteString value = row.value();
      if (value == null) {
        deletionCount++;
      } else {
        rowCount++;
        sizeBytes += key.size() + value.size();
      }
    }
  }

  private boolean isFull(int rowCount, long sizeBytes) {
    return rowCount >= maxRows || sizeBytes >= maxBytes;
  }

  private void truncateAt(ByteString key) {
    endKey = key;
    isTruncated = true;
  }
}
