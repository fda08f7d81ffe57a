package dev.tiller.replication.list;

import com.google.protobuf.ByteString;
import dev.tiller.storage.checkpoint.BulkBatch;
import dev.tiller.storage.checkpoint.CheckpointStore;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A bulk batch within one table. It packs the rows of a list table into chunks that hold their
 * values, and writes those and their summaries as two bulk batches. Not thread-safe.
 */
final class ListBulkBatch implements BulkBatch {
  private final CheckpointStore store;
  private final Runnable onChunksWritten;
  private final BulkBatch rows;
  private @Nullable BulkBatch summaries;
  private @Nullable ListChunk openChunk;
  private ByteString openPrefix = ByteString.EMPTY;

  ListBulkBatch(CheckpointStore store, Runnable onChunksWritten) {
    this.onChunksWritten = onChunksWritten;
    this.store = store;
    rows = store.createBulkBatch();
  }

  @Override
  public void put(ByteString key, ByteString value) {
    if (!ListKeys.isListKey(key)) {
      rows.put(key, value);
      return;
    }
    long position = ListKeys.getPosition(key);
    if (openChunk == null || !openChunk.canAppend(position) || !key.startsWith(openPrefix)) {
      putOpenChunk();
      openChunk = new ListChunk(position);
      openPrefix = ListKeys.getPrefix(key);
    }
    openChunk.appendRow(new ListRow(position, value, null));
  }

  @Override
  public void finish() {
    putOpenChunk();
    rows.finish();
    if (summaries != null) {
      summaries.finish();
    }
  }

  /** Is not atomic. Callers mark the range as partial, so that a restart deletes it. */
  @Override
  public void write() {
    rows.write();
    if (summaries != null) {
      summaries.write();
      onChunksWritten.run();
    }
  }

  @Override
  public void close() {
    rows.close();
    if (summaries != null) {
      summaries.close();
    }
  }

  private void putOpenChunk() {
    if (openChunk != null) {
      if (summaries == null) {
        summaries = store.createBulkBatch();
      }
      ByteString key = ListKeys.createKey(openPrefix, openChunk.getEndPosition() - 1);
      rows.put(key, openChunk.encode());
      summaries.put(ListKeys.toSummaryKey(key), ChunkSummary.encode(List.of()));
    }
  }
}
