package dev.tiller.replication.store;

import com.google.common.collect.ImmutableRangeSet;
import com.google.common.collect.Iterables;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import com.google.protobuf.ByteString;
import dev.tiller.replication.list.ListKeys;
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
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Fills the replacement of a damaged store while both take every write. A key range is complete in
 * the replacement once it has been copied or deleted. Unreadable rows therefore keep the copy
 * incomplete until their replica is discarded, or another one supplies them.
 *
 * <p>Methods block. Only the checkpoint writer may call them, unless they say otherwise.
 */
public final class StoreCopy {
  private static final Logger LOG = LoggerFactory.getLogger(StoreCopy.class);
  private static final StoreKey FIRST_KEY = new StoreKey(ByteString.EMPTY);

  /** Adjacent pending keys of one shard and table. */
  private record PendingRange(int shardId, Range<StoreKey> keys) {}

  private final CheckpointStore damaged;
  private final CheckpointStore replacement;
  private final MetadataMirror metadata;
  private volatile ImmutableRangeSet<StoreKey> pendingKeys;

  /** The pending ranges whose last scan failed. */
  private volatile ImmutableRangeSet<StoreKey> unreadableKeys = ImmutableRangeSet.of();

  private StoreKey cursor = FIRST_KEY;
  private StoreKey verificationCursor = FIRST_KEY;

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
    PendingRange pending = findPendingRange(cursor);
    if (pending == null) {
      cursor = FIRST_KEY;
      return OptionalLong.empty();
    }
    ByteString startKey = pending.keys().lowerEndpoint().bytes();
    cursor = pending.keys().upperEndpoint();
    ScanResult page;
    try {
      page = readPage(pending.keys(), maxBytes);
    } catch (CorruptionException damage) {
      onUnreadable.accept(pending.shardId(), damage);
      return OptionalLong.of(0);
    }
    CheckpointBatch batch = new CheckpointBatch();
    if (page.limitReached()) {
      cursor = new StoreKey(page.getResumeKey());
    }
    if (ListKeys.isListKey(startKey)) {
      // The replacement already has the rows that were appended since the copy began.
      batch.deleteRange(startKey, cursor.bytes());
    }
    page.rows().forEach(row -> batch.put(row.key(), row.value()));
    replacement.write(batch);
    markComplete(startKey, cursor.bytes());
    return OptionalLong.of(batch.getSizeBytes());
  }

  /**
   * Reads the next pending rows without copying them, which updates {@link #hasUnreadableRows}.
   * Returns the bytes read, or nothing at the end of a pass over the pending keys.
   */
  public OptionalLong verifyNextPage(int maxBytes) {
    PendingRange pending = findPendingRange(verificationCursor);
    if (pending == null) {
      verificationCursor = FIRST_KEY;
      return OptionalLong.empty();
    }
    verificationCursor = pending.keys().upperEndpoint();
    ScanResult page;
    try {
      page = readPage(pending.keys(), maxBytes);
    } catch (CorruptionException damage) {
      LOG.error(
          "Shard {} has unreadable rows; its repair needs disk space", pending.shardId(), damage);
      return OptionalLong.of(0);
    }
    if (page.limitReached()) {
      verificationCursor = new StoreKey(page.getResumeKey());
    }
    return OptionalLong.of(
        page.rows().stream().mapToLong(row -> row.key().size() + row.value().size()).sum());
  }

  /** Returns whether the last scan of a part of {@code range} failed. Callable from any thread. */
  boolean hasUnreadableRows(KeyRange range) {
    return IntStream.rangeClosed(1, RowKey.MAX_TABLE)
        .anyMatch(table -> unreadableKeys.intersects(createTableRange(table, range)));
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

  private @Nullable PendingRange findPendingRange(StoreKey startKey) {
    Range<StoreKey> pending =
        Iterables.getFirst(pendingKeys.subRangeSet(Range.atLeast(startKey)).asRanges(), null);
    if (pending == null) {
      return null;
    }
    RowKey firstRow = RowKeys.decodeKey(pending.lowerEndpoint().bytes());
    Map.Entry<Integer, KeyRange> shard =
        metadata.listShardRanges().entrySet().stream()
            .filter(candidate -> candidate.getValue().contains(firstRow.routeKey()))
            .findFirst()
            .orElseThrow();
    return new PendingRange(
        shard.getKey(), pending.intersection(createTableRange(firstRow.table(), shard.getValue())));
  }

  /** Scans the first rows of {@code keys}, and records whether they are readable. */
  private ScanResult readPage(Range<StoreKey> keys, int maxBytes) {
    ByteString startKey = keys.lowerEndpoint().bytes();
    ByteString endKey = keys.upperEndpoint().bytes();
    try {
      ScanResult page = damaged.scanOnce(startKey, endKey, maxBytes);
      markReadable(startKey, page.limitReached() ? page.getResumeKey() : endKey);
      return page;
    } catch (CorruptionException damage) {
      unreadableKeys = unreadableKeys.union(ImmutableRangeSet.of(keys));
      throw damage;
    }
  }

  private void markReadable(ByteString startKey, ByteString endKey) {
    unreadableKeys =
        unreadableKeys.difference(ImmutableRangeSet.of(StoreKey.createRange(startKey, endKey)));
  }

  private void markComplete(ByteString startKey, ByteString endKey) {
    markReadable(startKey, endKey);
    RangeSet<StoreKey> keys = TreeRangeSet.create(pendingKeys);
    keys.remove(StoreKey.createRange(startKey, endKey));
    pendingKeys = ImmutableRangeSet.copyOf(keys);
  }

  private static Range<StoreKey> createTableRange(int table, KeyRange range) {
    return StoreKey.createRange(
        RowKeys.encodeBound(table, range.start()), RowKeys.encodeBound(table, range.end()));
  }
}
