package dev.tiller.replication.recovery;

import static com.google.common.base.Preconditions.checkState;

import com.google.protobuf.ByteString;
import dev.tiller.raft.Memberships;
import dev.tiller.replication.format.HardState;
import dev.tiller.replication.format.ShardCheckpoint;
import dev.tiller.replication.store.HostStorage;
import dev.tiller.replication.store.MetadataKind;
import dev.tiller.replication.store.OfflineSweep;
import dev.tiller.replication.store.Records;
import dev.tiller.replication.store.RepairableStore;
import dev.tiller.replication.store.StoredRanges;
import dev.tiller.shard.KeyRange;
import dev.tiller.shard.Row;
import dev.tiller.shard.mutation.RowKeys;
import dev.tiller.storage.CorruptionException;
import dev.tiller.storage.checkpoint.BulkBatch;
import dev.tiller.storage.checkpoint.CheckpointBatch;
import java.io.IOException;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Replaces some replicas of a stopped broker by the first replicas of new Raft groups. It writes no
 * WAL record, and can be repeated after an interruption. Its methods block. Not thread-safe.
 */
public final class ReplicaReplacement implements AutoCloseable {
  /** The size of the files of a compaction. */
  private static final long MAX_BATCH_BYTES = 64 << 20;

  private static final long MAX_MEMORY_BATCH_BYTES = 1 << 20;

  private final Recovery.Result recovered;
  private final RepairableStore store;
  private final CheckpointBatch completion = new CheckpointBatch();

  /** Gives the rows of one replica in key order, and then null. */
  public interface RowSource {
    @Nullable Row readRow() throws IOException;
  }

  /** Opens the data as a broker's start does, which deletes the rows of an interrupted attempt. */
  public ReplicaReplacement(HostStorage storage) {
    recovered =
        Recovery.recoverData(
            storage, new SecureRandom().nextLong(), /* maxUnappliedBytes= */ -1, records -> {});
    store = recovered.storage().store();
  }

  /** Returns about the bytes that {@link #deleteReplicas} would return to the volume. */
  public long estimateFreedBytes(Set<Integer> keptShardIds) {
    List<KeyRange> ranges = new ArrayList<>();
    for (RecoveredShard shard : recovered.shards()) {
      ShardCheckpoint checkpoint = shard.getCheckpoint();
      if (checkpoint != null && !keptShardIds.contains(shard.getShardId())) {
        ranges.add(Records.toKeyRange(checkpoint.getRange()));
      }
    }
    return OfflineSweep.estimateFreedBytes(recovered.storage(), ranges);
  }

  /**
   * Durably deletes all replicas but {@code keptShardIds}, together with writing a local record.
   */
  public void deleteReplicas(Set<Integer> keptShardIds, String recordName, ByteString record) {
    CheckpointBatch batch = new CheckpointBatch();
    batch.put(createRecordKey(recordName), record);
    List<KeyRange> keptRanges = new ArrayList<>();
    List<KeyRange> deletedRanges = new ArrayList<>();
    for (RecoveredShard shard : recovered.shards()) {
      int shardId = shard.getShardId();
      ShardCheckpoint checkpoint = shard.getCheckpoint();
      if (checkpoint != null) {
        (keptShardIds.contains(shardId) ? keptRanges : deletedRanges)
            .add(Records.toKeyRange(checkpoint.getRange()));
      }
      if (keptShardIds.contains(shardId)) {
        if (checkpoint != null && checkpoint.getAncestorsCount() > 0) {
          // A rebuilt ancestor starts at range version 0, so a snapshot would wait for its split.
          batch.put(
              MetadataKind.CHECKPOINT.createKey(shardId),
              checkpoint.toBuilder().clearAncestors().build().toByteString());
        }
        continue;
      }
      // The generation hides the old entries in the WAL. A tombstone would refuse the new group.
      HardState hardState =
          HardState.newBuilder().setGeneration(shard.getHardState().getGeneration() + 1).build();
      batch.put(MetadataKind.HARD_STATE.createKey(shardId), hardState.toByteString());
      batch.delete(MetadataKind.CHECKPOINT.createKey(shardId));
      batch.delete(MetadataKind.SKIPPED_SPLIT.createKey(shardId));
      batch.delete(MetadataKind.EMPTY_REPLICA.createKey(shardId));
    }
    checkState(
        deletedRanges.stream().noneMatch(range -> keptRanges.stream().anyMatch(range::overlaps)),
        "a kept replica overlaps another one");
    deletedRanges.forEach(range -> StoredRanges.deleteRows(batch, range));
    store.write(batch);
    store.flush();
    OfflineSweep.freeSegments(recovered.storage());
    deletedRanges.forEach(range -> StoredRanges.reclaimSpace(store, range));
  }

  /**
   * Stages a replica, which exists once {@link #finish} has returned.
   *
   * @param voterIds as for {@code ReplicaManager.createReplica}
   */
  public void addReplica(int shardId, KeyRange range, List<Integer> voterIds, RowSource rows)
      throws IOException {
    // An interrupted attempt may have staged rows.
    StoredRanges.reclaimSpace(store, range);
    ByteString markerKey = MetadataKind.PARTIAL_SNAPSHOT.createKey(shardId);
    CheckpointBatch marker = new CheckpointBatch();
    marker.put(markerKey, Records.toRouteRange(range).toByteString());
    store.write(marker);
    for (Row row = rows.readRow(); row != null; ) {
      row = store.isDamaged() ? writeMemoryBatch(row, rows) : writeBatch(row, rows);
    }
    completion.delete(markerKey);
    completion.put(
        MetadataKind.CHECKPOINT.createKey(shardId),
        Records.createFirstCheckpoint(range, Memberships.ofVoters(voterIds), voterIds.get(0))
            .toByteString());
  }

  /** Durably creates the staged replicas, together with writing a local record. */
  public void finish(String recordName, ByteString record) {
    completion.put(createRecordKey(recordName), record);
    store.write(completion);
    store.flush();
  }

  @Override
  public void close() {
    recovered.storage().wal().close();
    store.close();
  }

  /** Writes rows of {@code firstRow}'s table, and returns the next unwritten row or null. */
  private @Nullable Row writeBatch(Row firstRow, RowSource rows) throws IOException {
    try (BulkBatch batch = store.createBulkBatch()) {
      Row row = firstRow;
      long batchBytes = 0;
      while (row != null
          && row.key().table() == firstRow.key().table()
          && batchBytes < MAX_BATCH_BYTES) {
        ByteString key = RowKeys.encodeKey(row.key());
        batch.put(key, row.value());
        batchBytes += key.size() + row.value().size();
        row = rows.readRow();
      }
      batch.finish();
      batch.write();
      return row;
    } catch (CorruptionException damage) {
      throw new IOException(
          "found damage in the broker's store; repeat the command, which then avoids it", damage);
    }
  }

  /** Unlike a bulk batch, it reads no table file. The started broker repairs the damaged store. */
  private @Nullable Row writeMemoryBatch(Row firstRow, RowSource rows) throws IOException {
    CheckpointBatch batch = new CheckpointBatch();
    Row row = firstRow;
    while (row != null && batch.getSizeBytes() < MAX_MEMORY_BATCH_BYTES) {
      batch.put(RowKeys.encodeKey(row.key()), row.value());
      row = rows.readRow();
    }
    store.writeWithoutCopy(batch);
    return row;
  }

  private static ByteString createRecordKey(String name) {
    return MetadataKind.LOCAL_RECORD.createKey(ByteString.copyFromUtf8(name));
  }
}
