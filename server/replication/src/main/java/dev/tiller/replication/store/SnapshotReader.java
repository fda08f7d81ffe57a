package dev.tiller.replication.store;

import com.google.protobuf.ByteString;
import dev.tiller.raft.Entry;
import dev.tiller.replication.format.ShardCheckpoint;
import dev.tiller.replication.format.SnapshotChunk;
import dev.tiller.replication.format.SnapshotRow;
import dev.tiller.replication.rows.WriteBuffer;
import dev.tiller.shard.KeyRange;
import dev.tiller.shard.RowKey;
import dev.tiller.shard.mutation.MutationDecoder;
import dev.tiller.shard.mutation.RowKeys;
import dev.tiller.storage.checkpoint.CheckpointBatch;
import dev.tiller.storage.checkpoint.CheckpointSnapshot;
import dev.tiller.storage.checkpoint.KeyValue;
import dev.tiller.storage.checkpoint.ScanResult;
import dev.tiller.storage.checkpoint.SnapshotExpiredException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Divides one shard's rows into chunks, in key order, from a succession of store snapshots. Methods
 * block, and may be called from any thread.
 */
public final class SnapshotReader implements AutoCloseable {
  private final KeyRange range;
  private final int chunkBytes;
  private final long hashSeed;
  private @Nullable CheckpointSnapshot snapshot;
  private ShardCheckpoint checkpoint = ShardCheckpoint.getDefaultInstance();
  private WriteBuffer changes;
  private int table = 1;
  private ByteString nextKey;
  private boolean isClosed;

  /** Creates a reader that needs {@link #replaceSnapshot} before its first read. */
  public SnapshotReader(KeyRange range, int chunkBytes, long hashSeed) {
    this.range = range;
    this.chunkBytes = chunkBytes;
    this.hashSeed = hashSeed;
    changes = new WriteBuffer(hashSeed);
    nextKey = RowKeys.encodeBound(table, range.start());
  }

  /**
   * Takes ownership of {@code newSnapshot}, which must show the state of {@code newCheckpoint}. The
   * caller passes the entries since the previous one to {@link #convertChanges} before it reads on.
   */
  public synchronized void replaceSnapshot(
      CheckpointSnapshot newSnapshot, ShardCheckpoint newCheckpoint) {
    closeSnapshot();
    snapshot = newSnapshot;
    checkpoint = newCheckpoint;
    if (isClosed) {
      closeSnapshot();
    }
  }

  /**
   * Buffers the net effect of {@code entries} on the rows that have been read, and returns it as
   * chunks once the buffer has {@code maxBufferedBytes}.
   */
  public synchronized List<SnapshotChunk.Builder> convertChanges(
      List<Entry> entries, long maxBufferedBytes) {
    byte[] endKey = nextKey.toByteArray();
    for (Entry entry : entries) {
      if (entry.hasPayload()) {
        changes.applyMutationsBefore(new MutationDecoder().reset(entry.payload()), endKey);
      }
    }
    return changes.getSizeBytes() < maxBufferedBytes ? List.of() : takeChanges();
  }

  private List<SnapshotChunk.Builder> takeChanges() {
    CheckpointBatch batch = new CheckpointBatch();
    changes.addToBatch(batch);
    changes = new WriteBuffer(hashSeed);
    List<SnapshotChunk.Builder> chunks = new ArrayList<>();
    long remainingBytes = 0;
    for (CheckpointBatch.Operation operation : batch.getOperations()) {
      if (remainingBytes <= 0) {
        chunks.add(createChunk().setUpdate(true));
        remainingBytes = chunkBytes;
      }
      SnapshotRow.Builder row = SnapshotRow.newBuilder();
      if (operation instanceof CheckpointBatch.Put put) {
        row.setKey(put.key()).setValue(put.value());
      } else {
        row.setKey(((CheckpointBatch.Delete) operation).key()).setDeleted(true);
      }
      chunks.get(chunks.size() - 1).addRows(row);
      remainingBytes -= row.getKey().size() + row.getValue().size();
    }
    return chunks;
  }

  /**
   * Returns up to {@code maxCount} chunks, and none once closed or expired. The snapshot's last
   * chunk has the checkpoint.
   */
  public synchronized List<SnapshotChunk.Builder> readChunks(long maxCount) {
    List<SnapshotChunk.Builder> chunks = new ArrayList<>();
    boolean hasMore = !isClosed;
    try {
      while (hasMore && chunks.size() < maxCount) {
        SnapshotChunk.Builder chunk = readChunk();
        chunks.add(chunk);
        hasMore = !chunk.hasCheckpoint();
      }
    } catch (SnapshotExpiredException e) {
      return List.of();
    }
    return chunks;
  }

  private SnapshotChunk.Builder createChunk() {
    return SnapshotChunk.newBuilder().setStateIndex(checkpoint.getApplied().getIndex());
  }

  private SnapshotChunk.Builder readChunk() {
    SnapshotChunk.Builder chunk = createChunk();
    long remainingBytes = chunkBytes;
    while (remainingBytes > 0) {
      ByteString endKey = RowKeys.encodeBound(table, range.end());
      ScanResult page =
          Objects.requireNonNull(snapshot).scan(nextKey, endKey, Integer.MAX_VALUE, remainingBytes);
      for (KeyValue row : page.rows()) {
        chunk.addRows(SnapshotRow.newBuilder().setKey(row.key()).setValue(row.value()));
        remainingBytes -= row.key().size() + row.value().size();
      }
      if (page.limitReached()) {
        nextKey = page.getResumeKey();
      } else if (table < RowKey.MAX_TABLE) {
        table++;
        nextKey = RowKeys.encodeBound(table, range.start());
      } else {
        return chunk.setCheckpoint(checkpoint);
      }
    }
    return chunk;
  }

  @Override
  public synchronized void close() {
    isClosed = true;
    closeSnapshot();
  }

  private void closeSnapshot() {
    if (snapshot != null) {
      snapshot.close();
      snapshot = null;
    }
  }
}
