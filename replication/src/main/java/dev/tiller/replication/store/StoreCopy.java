package dev.tiller.replication.store;

import com.google.common.collect.ImmutableRangeSet;
import com.google.common.collect.Iterables;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import com.google.protobuf.ByteString;
import dev.tiller.shard.KeyRange;
import dev.tiller.shard.RowKey;
import dev.tiller.shard.mutation.RowKeys;
import dev.tiller.storage.CorruptionException;
import dev.tiller.storage.checkpoint.CheckpointBatch;
import dev.tiller.storage.checkpoint.CheckpointStore;
import dev.tiller.storage.checkpoint.ScanResult;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Fills the replacement of a damaged store while both take every write. A key range is complete in
 * the replacement once it has been copied or deleted. Unreadable rows therefore keep the copy
 * incomplete until their replica is discarded, or another one supplies them.
 *
 * <p>Methods block. Only the checkpoint writer may call them, unless they say otherwise.
 */
public final class StoreCopy {
  private static final StoreKey FIRST_KEY = new StoreKey(ByteString.EMPTY);

  private final CheckpointStore damaged;
  private final CheckpointStore replacement;
  private final MetadataMirror metadata;
  private volatile ImmutableRangeSet<StoreKey> pendingKeys;
  private StoreKey cursor = FIRST_KEY;

  StoreCopy(CheckpointStore damaged, CheckpointStore replacement, MetadataMirror metadata) {
    this.damaged = damaged;
    this.replacement = replacement;
    this.metadata = metadata;
    replacement.write(metadata.createBatch());
    RangeSet<StoreKey> keys = TreeRangeSet.create();
    for (KeyRange range : metadata.listShardRanges().values()) {
      for (int table = 1; table <= RowKey.MAX_TABLE; table++) {
        keys.add(createTableRange(table, range));
      }
    }
    pendingKeys = ImmutableRangeSet.copyOf(keys);
  }

  /** Returns the approximate size of the rows that remain to be copied. */
  public long estimatePendingBytes() {
    return pendingKeys.asRanges().stream()
        .mapToLong(
            keys ->
                damaged.estimateRangeBytes(
                    keys.lowerEndpoint().bytes(), keys.upperEndpoint().bytes()))
        .sum();
  }

  /**
   * Copies the next rows of one shard and table, or skips them and passes the shard's ID to {@code
   * onUnreadable}. Returns the copied bytes, or nothing at the end of a pass over the pending keys.
   */
  public OptionalLong copyNextPage(
      int maxBytes, BiConsumer<Integer, CorruptionException> onUnreadable) {
    Range<StoreKey> pending =
        Iterables.getFirst(pendingKeys.subRangeSet(Range.atLeast(cursor)).asRanges(), null);
    if (pending == null) {
      cursor = FIRST_KEY;
      return OptionalLong.empty();
    }
    ByteString startKey = pending.lowerEndpoint().bytes();
    RowKey firstRow = RowKeys.decodeKey(startKey);
    Map.Entry<Integer, KeyRange> shard =
        metadata.listShardRanges().entrySet().stream()
            .filter(candidate -> candidate.getValue().contains(firstRow.routeKey()))
            .findFirst()
            .orElseThrow();
    cursor =
        pending.intersection(createTableRange(firstRow.table(), shard.getValue())).upperEndpoint();
    ScanResult page;
    try {
      page = damaged.scanOnce(startKey, cursor.bytes(), maxBytes);
    } catch (CorruptionException damage) {
      onUnreadable.accept(shard.getKey(), damage);
      return OptionalLong.of(0);
    }
    CheckpointBatch batch = new CheckpointBatch();
    page.rows().forEach(row -> batch.put(row.key(), row.value()));
    replacement.write(batch);
    if (page.limitReached()) {
      cursor = new StoreKey(page.getResumeKey());
    }
    markComplete(startKey, cursor.bytes());
    return OptionalLong.of(batch.getSizeBytes());
  }

  /** Returns the lowest key of {@code range} that the replacement may lack, or null. */
  public @Nullable ByteString findPendingKey(KeyRange range) {
    for (int table = 1; table <= RowKey.MAX_TABLE; table++) {
      RangeSet<StoreKey> keys = pendingKeys.subRangeSet(createTableRange(table, range));
      if (!keys.isEmpty()) {
        return keys.span().lowerEndpoint().bytes();
      }
    }
    return null;
  }

  /** Callable from any thread. */
  CheckpointStore getReplacement() {
    return replacement;
  }

  /** Returns the keys that the replacement may lack. Callable from any thread. */
  ImmutableRangeSet<StoreKey> getPendingKeys() {
    return pendingKeys;
  }

  void applyBatch(CheckpointBatch batch) {
    replacement.write(batch);
    for (CheckpointBatch.Operation operation : batch.getOperations()) {
      if (operation instanceof CheckpointBatch.DeleteRange range) {
        markComplete(range.startKey(), range.endKey());
      }
    }
  }

  private void markComplete(ByteString startKey, ByteString endKey) {
    RangeSet<StoreKey> keys = TreeRangeSet.create(pendingKeys);
    keys.remove(StoreKey.createRange(startKey, endKey));
    pendingKeys = ImmutableRangeSet.copyOf(keys);
  }

  private static Range<StoreKey> createTableRange(int table, KeyRange range) {
    return StoreKey.createRange(
        RowKeys.encodeBound(table, range.start()), RowKeys.encodeBound(table, range.end()));
  }
}
