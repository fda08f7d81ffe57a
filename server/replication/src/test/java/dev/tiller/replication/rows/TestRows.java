package dev.tiller.replication.rows;

import com.google.protobuf.ByteString;
import dev.tiller.replication.fixture.MemoryStore;
import dev.tiller.shard.RowKey;
import dev.tiller.shard.mutation.BufferedRow;
import dev.tiller.shard.mutation.RowKeys;
import dev.tiller.storage.checkpoint.CheckpointBatch;
import dev.tiller.transport.buffer.SharedBuffer;
import java.util.ArrayList;
import java.util.List;

/** One replica's log, held entries, write buffers and store. An entry's time is its index. */
final class TestRows {
  static final int UNOMITTED_TABLE = 9;

  final BufferMemory memory = new BufferMemory(1);
  final BufferStack buffers = new BufferStack(memory);
  final CommittedEntryBuffer held = new CommittedEntryBuffer(buffers, memory);
  final List<SharedBuffer> log = new ArrayList<>();
  private final MemoryStore store = new MemoryStore();
  private int checkpointIndex;

  void commitEntry(SharedBuffer payload) {
    log.add(SharedBuffer.copyOf(payload.copyToByteString()));
    held.addEntry(log.size(), payload, log.size());
  }

  /** Returns the indexes of the released entries. */
  List<Long> releaseEntries(long expiryIndex, long bufferBytes) {
    List<Long> indexes = new ArrayList<>();
    held.releaseEntries(expiryIndex, bufferBytes, indexes::add);
    return indexes;
  }

  /** Returns a copy on the heap, which is compacted if the entry is still held. */
  SharedBuffer compactEntry(int index) {
    SharedBuffer compacted = held.compactPayload(index, table -> table != UNOMITTED_TABLE);
    if (compacted == null) {
      return log.get(index - 1);
    }
    SharedBuffer copy = SharedBuffer.copyOf(compacted.copyToByteString());
    compacted.release();
    return copy;
  }

  void writeCheckpoint() {
    held.applyEntries();
    WriteBuffer frozen = buffers.freezeBuffer();
    CheckpointBatch batch = new CheckpointBatch();
    frozen.addToBatch(batch);
    store.write(batch);
    buffers.releaseBuffer(frozen);
    checkpointIndex = log.size();
  }

  /** Loses everything in memory, and replays the log after the checkpoint. */
  void restart() {
    held.discardEntries();
    buffers.releaseBuffer(buffers.freezeBuffer());
    for (int index = checkpointIndex + 1; index <= log.size(); index++) {
      held.addEntry(index, log.get(index - 1), index);
    }
  }

  /** Ignores the entries that are not applied. */
  ByteString readRow(RowKey key) {
    BufferedRow row = buffers.findRow(Payloads.encodeKey(key));
    return row != null ? row.copyValue() : store.multiGet(List.of(RowKeys.encodeKey(key))).get(0);
  }
}
