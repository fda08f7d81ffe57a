package dev.tiller.replication.list;

import com.google.protobuf.ByteString;
import dev.tiller.storage.checkpoint.CheckpointBatch;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** The net effect of mutations of one list: a trim, and then appends. Not thread-safe. */
public final class ListBuffer {
  /** About the heap memory of a list or a chunk, without its rows. */
  private static final int OVERHEAD_BYTES = 128;

  private final ByteString prefix;
  private final ArrayDeque<ListChunk> chunks = new ArrayDeque<>(1);
  private long trimEndPosition;
  private long sizeBytes = OVERHEAD_BYTES;

  public ListBuffer(ByteString prefix) {
    this.prefix = prefix;
  }

  public ByteString getPrefix() {
    return prefix;
  }

  /** Returns the position below which the rows of older buffers and of the store are deleted. */
  public long getTrimEndPosition() {
    return trimEndPosition;
  }

  /** Returns the memory that this buffer has allocated. It never decreases. */
  public long getSizeBytes() {
    return sizeBytes;
  }

  public void appendRow(ListRow row) {
    ListChunk chunk = chunks.peekLast();
    if (chunk != null && row.position() < chunk.getEndPosition()) {
      throw new IllegalStateException(
          "position " + row.position() + " precedes the list's end " + chunk.getEndPosition());
    }
    if (chunk == null || !chunk.canAppend(row.position())) {
      chunk = new ListChunk(row.position());
      chunks.add(chunk);
      sizeBytes += OVERHEAD_BYTES;
    }
    sizeBytes -= chunk.getCapacityBytes();
    chunk.appendRow(row);
    sizeBytes += chunk.getCapacityBytes();
  }

  /** Deletes the rows below {@code endPosition}. */
  public void trimRows(long endPosition) {
    trimEndPosition = Math.max(trimEndPosition, endPosition);
    while (!chunks.isEmpty() && chunks.getFirst().getEndPosition() <= endPosition) {
      chunks.removeFirst();
    }
    if (!chunks.isEmpty()) {
      chunks.getFirst().removeBefore(endPosition);
    }
  }

  /** Returns up to {@code maxCount} appended rows from {@code start} to {@code end}, exclusive. */
  public List<ListRow> listRows(long start, long end, int maxCount) {
    List<ListRow> rows = new ArrayList<>();
    for (ListChunk chunk : chunks) {
      if (chunk.getFirstPosition() >= end || rows.size() == maxCount) {
        break;
      }
      if (chunk.getEndPosition() > start) {
        rows.addAll(chunk.listRows(start, end, maxCount - rows.size()));
      }
    }
    return rows;
  }

  /**
   * Adds the changes to a batch for a {@link ListStore}. Without references they are a deletion and
   * ordinary rows, which other brokers understand too.
   */
  public void addToBatch(CheckpointBatch batch) {
    if (trimEndPosition > 0) {
      batch.delete(ListKeys.createKey(prefix, trimEndPosition - 1));
    }
    for (ListChunk chunk : chunks) {
      if (chunk.hasReferences()) {
        ByteString key = ListKeys.createKey(prefix, chunk.getEndPosition() - 1);
        batch.put(ListKeys.toSummaryKey(key), chunk.encode());
      } else {
        for (ListRow row : chunk.listRows()) {
          batch.put(
              ListKeys.createKey(prefix, row.position()), Objects.requireNonNull(row.value()));
        }
      }
    }
  }

  Iterable<ListChunk> getChunks() {
    return chunks;
  }
}
