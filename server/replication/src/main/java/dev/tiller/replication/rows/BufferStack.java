package dev.tiller.replication.rows;

import dev.tiller.shard.RowKey;
import dev.tiller.shard.mutation.BufferedRow;
import dev.tiller.shard.mutation.MutationDecoder;
import dev.tiller.shard.mutation.MutationType;
import dev.tiller.transport.buffer.SharedBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One replica's applied mutations that the checkpoint store may still lack: an active write buffer
 * above the frozen ones that are being written. Owned by the shard's loop.
 */
public final class BufferStack {
  private final BufferMemory memory;

  /** Newest first. The first buffer is the active one. */
  private final List<WriteBuffer> buffers = new ArrayList<>();

  private long reportedBytes;

  public BufferStack(BufferMemory memory) {
    this.memory = memory;
    buffers.add(memory.createBuffer());
  }

  /** Applies the current mutation as {@code type}. A series must end with {@link #reportGrowth}. */
  void applyMutation(MutationType type, MutationDecoder mutation) {
    buffers.get(0).applyMutation(type, mutation);
  }

  /** Does the same for a list. A value of {@code minReferencedBytes} stays at {@code location}. */
  void applyListMutation(
      MutationDecoder mutation, PayloadLocation location, int minReferencedBytes) {
    buffers.get(0).applyListMutation(mutation, location, minReferencedBytes);
  }

  /** Adds what the active buffer has allocated to the broker's total. */
  void reportGrowth() {
    long sizeBytes = buffers.get(0).getSizeBytes();
    if (sizeBytes != reportedBytes) {
      memory.onBufferGrown(sizeBytes - reportedBytes);
      reportedBytes = sizeBytes;
    }
  }

  /**
   * Returns a row's buffered state, or null if it is in a list or the checkpoint store determines
   * it.
   */
  public @Nullable BufferedRow findRow(SharedBuffer encodedKey) {
    for (int index = 0; index < buffers.size(); index++) {
      BufferedRow row = buffers.get(index).findRow(encodedKey);
      if (row != null) {
        return row;
      }
    }
    return null;
  }

  /** Starts a scan of a non-empty range of one table by copying the buffered part of its page. */
  public PageScan startScan(RowKey from, RowKey to, int maxRows, int maxBytes) {
    PageScan scan = new PageScan(from, to, maxRows, maxBytes);
    buffers.forEach(scan::addOlderBuffer);
    return scan;
  }

  /** Ends the active buffer and returns it. It stays readable until {@link #releaseBuffer}. */
  public WriteBuffer freezeBuffer() {
    WriteBuffer frozen = buffers.get(0);
    memory.onBufferFrozen(frozen);
    buffers.add(0, memory.createBuffer());
    reportedBytes = 0;
    return frozen;
  }

  /** Drops a frozen buffer whose content the checkpoint store shows, or that is not needed. */
  public void releaseBuffer(WriteBuffer frozen) {
    buffers.remove(frozen);
    memory.onBufferReleased(frozen);
  }
}
