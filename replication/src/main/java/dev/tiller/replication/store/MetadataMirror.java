package dev.tiller.replication.store;

import com.google.protobuf.ByteString;
import dev.tiller.replication.format.RouteRange;
import dev.tiller.replication.format.ShardCheckpoint;
import dev.tiller.shard.KeyRange;
import dev.tiller.storage.checkpoint.CheckpointBatch;
import dev.tiller.storage.checkpoint.CheckpointReader;
import java.util.Map;
import java.util.TreeMap;

/**
 * A copy in memory of the store's {@link MetadataKind} records. All shards depend on them and no
 * peer has them, so a damaged store is replaced without reading them again. Not thread-safe.
 */
final class MetadataMirror {
  private final Map<ByteString, ByteString> records =
      new TreeMap<>(ByteString.unsignedLexicographicalComparator());

  /** Reads the records, which blocks. */
  MetadataMirror(CheckpointReader store) {
    for (MetadataKind kind : MetadataKind.values()) {
      kind.readRecords(store, (name, value) -> records.put(kind.createKey(name), value));
    }
  }

  void applyBatch(CheckpointBatch batch) {
    for (CheckpointBatch.Operation operation : batch.getOperations()) {
      if (operation instanceof CheckpointBatch.Put put && MetadataKind.isMetadataKey(put.key())) {
        records.put(put.key(), put.value());
      } else if (operation instanceof CheckpointBatch.Delete delete
          && MetadataKind.isMetadataKey(delete.key())) {
        records.remove(delete.key());
      }
    }
  }

  CheckpointBatch createBatch() {
    CheckpointBatch batch = new CheckpointBatch();
    records.forEach(batch::put);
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
}
