package dev.tiller.replication.store;

import com.google.protobuf.ByteString;
import dev.tiller.replication.format.RouteRange;
import dev.tiller.replication.format.ShardCheckpoint;
import dev.tiller.shard.KeyRange;
import dev.tiller.storage.CorruptionException;
import dev.tiller.storage.checkpoint.CheckpointBatch;
import dev.tiller.storage.checkpoint.CheckpointReader;
import dev.tiller.storage.checkpoint.KeyValue;
import dev.tiller.storage.checkpoint.ScanResult;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps two more copies of the store's {@link MetadataKind} records, which all shards depend on and
 * no peer has. One is in memory, for the replacement of a damaged store. The other is at the far
 * end of the store's keys, and so in other blocks, for a start with damaged records. Not
 * thread-safe.
 */
public final class MetadataMirror implements CheckpointReader {
  private static final Logger LOG = LoggerFactory.getLogger(MetadataMirror.class);

  /** Precedes the key of each duplicate. As a key, it marks that every record has a duplicate. */
  private static final ByteString DUPLICATE_PREFIX = ByteString.fromHex("fe");

  private final NavigableMap<ByteString, ByteString> records =
      new TreeMap<>(ByteString.unsignedLexicographicalComparator());
  private boolean hasDuplicates;

  /** Reads the records, which blocks. */
  public MetadataMirror(CheckpointReader store) {
    try {
      loadRecords(store, ByteString.EMPTY);
    } catch (CorruptionException damage) {
      if (store.multiGet(List.of(DUPLICATE_PREFIX)).get(0) == null) {
        throw damage;
      }
      LOG.error(
          "Reading the duplicates of the checkpoint store's damaged metadata: {}",
          damage.getMessage());
      loadRecords(store, DUPLICATE_PREFIX);
    }
  }

  @Override
  public List<@Nullable ByteString> multiGet(List<ByteString> keys) {
    return keys.stream().map(records::get).toList();
  }

  /** Ignores the limits, because the records are in memory already. */
  @Override
  public ScanResult scan(ByteString startKey, ByteString endKey, int maxRows, long maxBytes) {
    List<KeyValue> rows = new ArrayList<>();
    records.subMap(startKey, endKey).forEach((key, value) -> rows.add(new KeyValue(key, value)));
    return new ScanResult(rows, false);
  }

  /**
   * Makes {@code batch} update the duplicates too. The first batch of a process writes them all.
   */
  void addDuplicates(CheckpointBatch batch) {
    Map<ByteString, @Nullable ByteString> changes = new LinkedHashMap<>();
    if (!hasDuplicates) {
      changes.put(ByteString.EMPTY, ByteString.EMPTY);
      changes.putAll(records);
    }
    visitChanges(batch, changes::put, key -> changes.put(key, null));
    changes.forEach(
        (key, value) -> {
          if (value == null) {
            batch.delete(DUPLICATE_PREFIX.concat(key));
          } else {
            batch.put(DUPLICATE_PREFIX.concat(key), value);
          }
        });
  }

  /** Records that {@code batch} was written with its duplicates. */
  void applyBatch(CheckpointBatch batch) {
    hasDuplicates = true;
    visitChanges(batch, records::put, records::remove);
  }

  /** Returns the batch that gives an empty store the records and their duplicates. */
  CheckpointBatch createBatch() {
    CheckpointBatch batch = new CheckpointBatch();
    records.forEach(batch::put);
    batch.put(DUPLICATE_PREFIX, ByteString.EMPTY);
    records.forEach((key, value) -> batch.put(DUPLICATE_PREFIX.concat(key), value));
    return batch;
  }

  /** Returns the range of each shard that has rows, or part of a snapshot, by shard ID. */
  Map<Integer, KeyRange> listShardRanges() {
    Map<Integer, KeyRange> ranges = new TreeMap<>();
    records.forEach(
        (key, value) -> {
          if (MetadataKind.CHECKPOINT.matchesKey(key)) {
            RouteRange range = Records.parseRecord(ShardCheckpoint.parser(), value).getRange();
            ranges.put(MetadataKind.parseShardId(key), Records.toKeyRange(range));
          } else if (MetadataKind.PARTIAL_SNAPSHOT.matchesKey(key)) {
            RouteRange range = Records.parseRecord(RouteRange.parser(), value);
            ranges.put(MetadataKind.parseShardId(key), Records.toKeyRange(range));
          }
        });
    return ranges;
  }

  private void loadRecords(CheckpointReader store, ByteString prefix) {
    ByteString startKey = prefix.concat(ByteString.fromHex("00"));
    ByteString endKey = prefix.concat(ByteString.fromHex("01"));
    for (KeyValue row : store.scan(startKey, endKey, Integer.MAX_VALUE, Long.MAX_VALUE).rows()) {
      records.put(row.key().substring(prefix.size()), row.value());
    }
  }

  private static void visitChanges(
      CheckpointBatch batch,
      BiConsumer<ByteString, ByteString> onPut,
      Consumer<ByteString> onDelete) {
    for (CheckpointBatch.Operation operation :
        batch.selectOperations(MetadataKind.FIRST_KEY_BYTE)) {
      if (operation instanceof CheckpointBatch.Put put) {
        onPut.accept(put.key(), put.value());
      } else if (operation instanceof CheckpointBatch.Delete delete) {
        onDelete.accept(delete.key());
      }
    }
  }
}
