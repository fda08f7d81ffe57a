package dev.tiller.storage.checkpoint;

import static com.google.protobuf.UnsafeByteOperations.unsafeWrap;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rocksdb.Range;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.SizeApproximationFlag;
import org.rocksdb.Slice;
import org.rocksdb.Snapshot;

/** The reads of a {@link CheckpointReader}, on an open database. */
final class RocksDbReads {
  private RocksDbReads() {}

  /** Reads keys singly, because the Java binding's list multi-get reports an error as null. */
  static List<@Nullable ByteString> readValues(
      RocksDB database, @Nullable Snapshot snapshot, List<ByteString> keys)
      throws RocksDBException {
    try (ReadOptions readOptions = new ReadOptions()) {
      readOptions.setSnapshot(snapshot);
      List<@Nullable ByteString> values = new ArrayList<>(keys.size());
      for (ByteString key : keys) {
        byte[] value = database.get(readOptions, key.toByteArray());
        values.add(value == null ? null : unsafeWrap(value));
      }
      return values;
    }
  }

  static ScanResult readRange(
      RocksDB database,
      @Nullable Snapshot snapshot,
      ByteString startKey,
      ByteString endKey,
      int maxRows,
      long maxBytes,
      boolean fillCache,
      Runnable onProgress)
      throws RocksDBException {
    try (Slice upperBound = new Slice(endKey.toByteArray());
        ReadOptions readOptions = new ReadOptions();
        RocksIterator iterator =
            database.newIterator(
                readOptions
                    .setSnapshot(snapshot)
                    .setFillCache(fillCache)
                    .setIterateUpperBound(upperBound))) {
      List<KeyValue> rows = new ArrayList<>();
      long sizeBytes = 0;
      for (iterator.seek(startKey.toByteArray()); iterator.isValid(); iterator.next()) {
        KeyValue row = new KeyValue(unsafeWrap(iterator.key()), unsafeWrap(iterator.value()));
        rows.add(row);
        onProgress.run();
        sizeBytes += row.key().size() + row.value().size();
        if (rows.size() >= maxRows || sizeBytes >= maxBytes) {
          return new ScanResult(rows, true);
        }
      }
      iterator.status();
      return new ScanResult(rows, false);
    }
  }

  /** Returns the size of a range in the table files, deleted rows included and blobs excluded. */
  static long estimateTableFileBytes(RocksDB database, ByteString startKey, ByteString endKey) {
    try (Slice start = new Slice(startKey.toByteArray());
        Slice end = new Slice(endKey.toByteArray())) {
      return database
          .getApproximateSizes(List.of(new Range(start, end)), SizeApproximationFlag.INCLUDE_FILES)[
          0];
    }
  }
}
