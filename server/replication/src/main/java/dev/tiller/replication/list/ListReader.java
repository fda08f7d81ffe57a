package dev.tiller.replication.list;

import com.google.protobuf.ByteString;
import dev.tiller.storage.checkpoint.CheckpointReader;
import dev.tiller.storage.checkpoint.KeyValue;
import dev.tiller.storage.checkpoint.ScanResult;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Shows the chunks that {@code stored} has as rows with whole values. Thread-safe. */
public record ListReader(CheckpointReader stored, ValueReader valueReader)
    implements CheckpointReader {
  @Override
  public List<@Nullable ByteString> multiGet(List<ByteString> keys) {
    if (keys.stream().noneMatch(ListKeys::isListKey)) {
      return stored.multiGet(keys);
    }
    List<@Nullable ByteString> values = new ArrayList<>(keys.size());
    for (ByteString key : keys) {
      List<KeyValue> rows = scan(key, key.concat(ByteString.fromHex("00")), 1, 1).rows();
      values.add(rows.isEmpty() ? null : rows.get(0).value());
    }
    return values;
  }

  @Override
  public ScanResult scan(ByteString startKey, ByteString endKey, int maxRows, long maxBytes) {
    return scan(startKey, endKey, maxRows, maxBytes, () -> {});
  }

  @Override
  public ScanResult scan(
      ByteString startKey, ByteString endKey, int maxRows, long maxBytes, Runnable onProgress) {
    return new ListScan(
            (start, end, rowCount, sizeBytes) ->
                stored.scan(start, end, rowCount, sizeBytes, onProgress),
            valueReader,
            onProgress)
        .readRows(startKey, endKey, maxRows, maxBytes);
  }
}
