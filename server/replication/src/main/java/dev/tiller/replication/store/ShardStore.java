package dev.tiller.replication.store;

import dev.tiller.replication.format.ShardCheckpoint;
import dev.tiller.shard.KeyRange;
import dev.tiller.storage.checkpoint.CheckpointBatch;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Adds shard checkpoints to batches and keeps the {@link SoleCopyMarker} and the WAL's rule for
 * durability consistent with their memberships. Thread-safe.
 */
public final class ShardStore {
  private final OpenStorage storage;
  private final Set<Integer> soleCopyShardIds = ConcurrentHashMap.newKeySet();

  /** Reads the stored checkpoints, which blocks. */
  public ShardStore(OpenStorage storage) {
    this.storage = storage;
    MetadataKind.CHECKPOINT.readShardRecords(
        storage.getStore().getMetadata(),
        (shardId, value) -> {
          if (hasOneVoter(Records.parseRecord(ShardCheckpoint.parser(), value))) {
            soleCopyShardIds.add(shardId);
          }
        });
    storage.getWal().setEndMarkerRequired(!soleCopyShardIds.isEmpty());
  }

  /** Adds a checkpoint to the batch that completes the rows it describes. */
  public void putCheckpoint(CheckpointBatch batch, int shardId, ShardCheckpoint checkpoint) {
    batch.put(MetadataKind.CHECKPOINT.createKey(shardId), checkpoint.toByteString());
    updateMarker(shardId, hasOneVoter(checkpoint));
  }

  /** Adds the deletion of a shard's checkpoint and rows to {@code batch}. */
  public void deleteShard(CheckpointBatch batch, int shardId, KeyRange range) {
    batch.delete(MetadataKind.CHECKPOINT.createKey(shardId));
    StoredRanges.deleteRows(batch, range);
    updateMarker(shardId, false);
  }

  private synchronized void updateMarker(int shardId, boolean isSoleCopy) {
    if (isSoleCopy ? soleCopyShardIds.add(shardId) : soleCopyShardIds.remove(shardId)) {
      // No other replica would restore a last batch that recovery takes for a torn write.
      storage.getWal().setEndMarkerRequired(!soleCopyShardIds.isEmpty());
      storage
          .getWriter()
          .submitTask(() -> storage.getSoleCopyMarker().setPresent(!soleCopyShardIds.isEmpty()));
    }
  }

  private static boolean hasOneVoter(ShardCheckpoint checkpoint) {
    return checkpoint.getApplied().getMembership().getVotersCount() == 1;
  }
}
