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
import dev.tiller.storage.checkpoint.BulkBatch;
import dev.tiller.storage.checkpoint.CheckpointBatch;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Writes staged rows to their final keys, marked like those of a partial snapshot. Thread-safe. */
final class StagedReplicas implements ReplicaStaging {
  /** The size of the files of a compaction. */
  private static final long MAX_BATCH_BYTES = 64 << 20;

  private final HostContext host;
  private final ReplicaLoops loops;
  private final CheckpointWriter writer;

  StagedReplicas(ReplicaLoops loops) {
    this.loops = loops;
    host = loops.host;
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
    // Over the deleted rows of an interrupted load, compactions would rewrite all of the new ones.
    writer.submitTask(() -> StoredRanges.reclaimSpace(host.storage.getStore(), range));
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
    public RowWriter createWriter() {
      return new BulkWriter(this);
    }

    /** Takes ownership of a finished batch. */
    synchronized CompletableFuture<Void> writeBatch(BulkBatch batch, long batchBytes) {
      if (isClosed) {
        batch.close();
        return CompletableFuture.completedFuture(null);
      }
      sizeBytes += batchBytes;
      CompletableFuture<Void> result = new CompletableFuture<>();
      writer.submitTask(
          () -> {
            if (host.storage.getStore().isDamaged()) {
              result.completeExceptionally(new IOException("the broker's store is damaged"));
            } else {
              batch.write();
              result.complete(null);
            }
            batch.close();
          });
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
      loops.executeOnShardLoop(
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

  /** Ends a batch with each table, so that it overlaps no other shard's. */
  private final class BulkWriter implements RowWriter {
    private final StagedRows target;
    private CompletableFuture<Void> writes = CompletableFuture.completedFuture(null);
    private @Nullable BulkBatch batch;
    private int table;
    private long batchBytes;

    BulkWriter(StagedRows target) {
      this.target = target;
    }

    @Override
    public void writeRow(Row row) throws IOException {
      if (row.key().table() != table || batchBytes >= MAX_BATCH_BYTES) {
        submitBatch();
      }
      if (batch == null) {
        if (host.disk.isFull()) {
          throw new IOException("the broker's disk is full");
        }
        batch = host.storage.getStore().createBulkBatch();
        table = row.key().table();
      }
      ByteString key = RowKeys.encodeKey(row.key());
      batch.put(key, row.value());
      batchBytes += key.size() + row.value().size();
    }

    @Override
    public CompletableFuture<Void> finish() {
      submitBatch();
      return writes;
    }

    @Override
    public void close() {
      if (batch != null) {
        batch.close();
        batch = null;
      }
    }

    private void submitBatch() {
      BulkBatch finished = batch;
      if (finished != null) {
        finished.finish();
        batch = null;
        writes = CompletableFuture.allOf(writes, target.writeBatch(finished, batchBytes));
        batchBytes = 0;
      }
    }
  }
}
