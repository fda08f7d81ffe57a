package dev.tiller.replication.store;

import com.google.protobuf.ByteString;
import dev.tiller.replication.format.ShardCheckpoint;
import dev.tiller.replication.format.SnapshotChunk;
import dev.tiller.replication.format.SnapshotRow;
import dev.tiller.replication.rows.RowKeys;
import dev.tiller.shard.RowKey;
import dev.tiller.storage.checkpoint.CheckpointSnapshot;
import dev.tiller.storage.checkpoint.KeyValue;
import dev.tiller.storage.checkpoint.ScanResult;
import java.util.ArrayList;
import java.util.List;

/**
 * Divides one shard's rows in a store snapshot into chunks. Methods block, and may be called from
 * any thread.
 */
public final class SnapshotReader implements AutoCloseable {
  private final CheckpointSnapshot snapshot;
  private final ShardCheckpoint checkpoint;
  private int table = 1;
  private ByteString nextKey;
  private boolean isClosed;

  /** Takes ownership of {@code snapshot}, which must show the state of {@code checkpoint}. */
  public SnapshotReader(CheckpointSnapshot snapshot, ShardCheckpoint checkpoint) {
    this.snapshot = snapshot;
    this.checkpoint = checkpoint;
    nextKey = RowKeys.encodeBound(table, checkpoint.getRange().getStartKey());
  }

  /**
   * Returns up to {@code maxCount} chunks, and none once closed. The snapshot's last chunk has the
   * checkpoint.
   */
  public synchronized List<SnapshotChunk.Builder> readChunks(long maxCount, int chunkBytes) {
    List<SnapshotChunk.Builder> chunks = new ArrayList<>();
    boolean hasMore = !isClosed;
    while (hasMore && chunks.size() < maxCount) {
      SnapshotChunk.Builder chunk = readChunk(chunkBytes);
      chunks.add(chunk);
      hasMore = !chunk.hasCheckpoint();
    }
    return chunks;
  }

  private SnapshotChunk.Builder readChunk(int chunkBytes) {
    SnapshotChunk.Builder chunk = SnapshotChunk.newBuilder();
    long remainingBytes = chunkBytes;
    while (remainingBytes > 0) {
      ByteString endKey = RowKeys.encodeBound(table, checkpoint.getRange().getEndKey());
      ScanResult page = snapshot.scan(nextKey, endKey, Integer.MAX_VALUE, remainingBytes);
      for (KeyValue row : page.rows()) {
        chunk.addRows(SnapshotRow.newBuilder().setKey(row.key()).setValue(row.value()));
        remainingBytes -= row.key().size() + row.value().size();
      }
      if (page.limitReached()) {
        nextKey = page.getResumeKey();
      } else if (table < RowKey.MAX_TABLE) {
        table++;
        nextKey = RowKeys.encodeBound(table, checkpoint.getRange().getStartKey());
      } else {
        return chunk.setCheckpoint(checkpoint);
      }
    }
    return chunk;
  }

  @Override
  public synchronized void close() {
    isClosed = true;
    snapshot.close();
  }
}
