package dev.tiller.replication.store;

import com.google.common.collect.ImmutableRangeSet;
import com.google.protobuf.ByteString;
import dev.tiller.storage.checkpoint.CheckpointReader;
import dev.tiller.storage.checkpoint.ScanResult;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads from a damaged store only the keys that its replacement may lack. A rebuilt replica needs
 * this, because a damaged block also fails the scans of newer rows in its key range.
 */
record RoutingReader(
    CheckpointReader damaged, CheckpointReader replacement, ImmutableRangeSet<StoreKey> pendingKeys)
    implements CheckpointReader {
  @Override
  public List<@Nullable ByteString> multiGet(List<ByteString> keys) {
    List<@Nullable ByteString> values = new ArrayList<>(keys.size());
    for (ByteString key : keys) {
      CheckpointReader source = pendingKeys.contains(new StoreKey(key)) ? damaged : replacement;
      values.addAll(source.multiGet(List.of(key)));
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
    boolean isPending = pendingKeys.intersects(StoreKey.createRange(startKey, endKey));
    return (isPending ? damaged : replacement)
        .scan(startKey, endKey, maxRows, maxBytes, onProgress);
  }
}
