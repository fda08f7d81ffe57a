package dev.tiller.replication.rows;

import dev.tiller.shard.RowKey;
import dev.tiller.shard.mutation.BufferedRow;
import dev.tiller.shard.mutation.MutationDecoder;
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

  public BufferStack(BufferMemory memory) {
    this.memory = memory;
    buffers.add(memory.createBuffer());
  }

  /** Applies the remaining mutations of {@code decoder}. */
  public void applyMutations(MutationDecoder decoder) {
    WriteBuffer active = buffers.get(0);
    long previousBytes = active.getSizeBytes();
    active.applyMutations(decoder);
    if (active.getSizeBytes() != previousBytes) {
      memory.onBufferGrown(active.getSizeBytes() - previousBytes);
    }
  }

  /** Returns a row's buffered state, or null if the checkpoint store determines it. */
  public @Nullable BufferedRow findRow(SharedBuffer encodedKey) {
    for (int index = 0; index < buffers.size(); index++) {
      BufferedRow row = buffers.get(index).findRow(encodedKey);
      if (row != null) {
        return row;
      }
    }
    return null;
  }

  /** Returns a payload that the active buffer has applied, without the values of deleted rows. */
  public SharedBuffer compactPayload(SharedBuffer payload) {
    return PayloadCompactor.compactPayload(payload, buffers.get(0));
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
    return frozen;
  }

  /** Drops a frozen buffer whose content the checkpoint store shows, or that is not needed. */
  public void releaseBuffer(WriteBuffer frozen) {
    buffers.remove(frozen);
    memory.onBufferReleased(frozen);
  }
}
