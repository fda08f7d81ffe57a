package dev.tiller.replication;

import com.google.protobuf.ByteString;
import dev.tiller.raft.Memberships;
import dev.tiller.replication.format.ShardCheckpoint;
import dev.tiller.replication.store.CheckpointWriter;
import dev.tiller.replication.store.MetadataKind;
import dev.tiller.replication.store.Records;
import dev.tiller.replication.store.StoredRanges;
import dev.tiller.shard.KeyRange;
import dev.tiller.shard.Row;
import dev.tiller.shard.mutation.RowKeys;
import dev.tiller.shard.replica.ReplicaStaging;
import dev.tiller.storage.checkpoint.CheckpointBatch;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Writes staged rows to their final keys, marked like those of a partial snapshot. Thread-safe. */
final class StagedReplicas implements ReplicaStaging {
  private final HostContext host;
  private final CheckpointWriter writer;

  StagedReplicas(HostContext host) {
    this.host = host;
    writer = host.storage.getWriter();
  }

  @Override
  public @Nullable StagedReplica stageReplica(int shardId, KeyRange range) {
    if (!host.directory.reserveRange(range)) {
      return null;
    }
    StagedRows rows = new StagedRows(shardId, range);
    CheckpointBatch batch = new CheckpointBatch();
    batch.put(rows.markerKey, Records.toRouteRange(range).toByteString());
    writer.writeBatch(batch);
    return rows;
  }

  @Override
  public long getCapacityBytes() {
    return host.disk.getBytesAboveReserve() + host.storage.getStore().getUsage().fileBytes();
  }

  private final class StagedRows implements StagedReplica {
    private final int shardId;
    private final KeyRange range;
    private final ByteString markerKey;
    private long sizeBytes;
    private boolean isClosed;

    StagedRows(int shardId, KeyRange range) {
      this.shardId = shardId;
      this.range = range;
      markerKey = MetadataKind.PARTIAL_SNAPSHOT.createKey(shardId);
    }

    @Override
    public CompletableFuture<Void> writeRows(List<Row> rows) {
      if (host.disk.isFull()) {
        return CompletableFuture.failedFuture(new IOException("the broker's disk is full"));
      }
      CheckpointBatch batch = new CheckpointBatch();
      rows.forEach(row -> batch.put(RowKeys.encodeKey(row.key()), row.value()));
      synchronized (this) {
        if (!isClosed) {
          sizeBytes += batch.getSizeBytes();
          writer.writeBatch(batch);
        }
      }
      CompletableFuture<Void> result = new CompletableFuture<>();
      writer.submitTask(() -> result.complete(null));
      return result;
    }

    @Override
    public synchronized CompletableFuture<Void> createReplica(List<Integer> voterIds) {
      if (isClosed) {
        return CompletableFuture.completedFuture(null);
      }
      isClosed = true;
      ShardCheckpoint checkpoint =
          Records.createFirstCheckpoint(range, Memberships.ofVoters(voterIds), voterIds.get(0));
      CompletableFuture<Void> result = new CompletableFuture<>();
      host.executeOnShardLoop(
          shardId,
          checkpoint.getLeaderId(),
          loop -> {
            LocalShard shard = loop.shards.getOrAddShard(shardId);
            if (shard.hasHistory()) {
              deleteRows();
              result.complete(null);
            } else {
              CheckpointBatch batch = new CheckpointBatch();
              batch.delete(markerKey);
              shard.createFirstReplica(checkpoint, batch, () -> result.complete(null));
            }
          });
      return result;
    }

    @Override
    public synchronized void discardRows() {
      if (!isClosed) {
        isClosed = true;
        deleteRows();
      }
    }

    private synchronized void deleteRows() {
      CheckpointBatch batch = new CheckpointBatch();
      StoredRanges.deleteRows(batch, range);
      batch.delete(markerKey);
      writer.writeBatch(batch);
      long deletedBytes = sizeBytes;
      writer.submitTask(() -> host.disk.reclaimRange(range, deletedBytes));
      host.directory.releaseRange(range);
    }
  }
}
