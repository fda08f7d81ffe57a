package dev.tiller.storage.checkpoint;

import java.nio.ByteBuffer;
import org.rocksdb.RocksDBException;
import org.rocksdb.WriteBatch;

/**
 * Copies operations into a native batch. Rows pass through one direct buffer, because the binding
 * allocates and frees a native copy of every array that it is passed. Not thread-safe.
 */
final class WriteBatchEncoder {
  private static final int MAX_BUFFERED_ROW_BYTES = 64 << 10;

  /** Covers an operation's tag and two varint lengths, or the header of a batch. */
  private static final int OPERATION_OVERHEAD_BYTES = 12;

  private final ByteBuffer key = ByteBuffer.allocateDirect(MAX_BUFFERED_ROW_BYTES);
  private final ByteBuffer value = key.duplicate();

  /** Reserving this size saves the copies and page faults of a growing native buffer. */
  static long estimateEncodedBytes(CheckpointBatch batch) {
    return batch.getSizeBytes() + (batch.getOperationCount() + 1L) * OPERATION_OVERHEAD_BYTES;
  }

  void addOperations(CheckpointBatch batch, WriteBatch target) throws RocksDBException {
    for (int index = 0; index < batch.getOperationCount(); index++) {
      CheckpointBatch.Type type = batch.getType(index);
      int keyLength = batch.getKeyLength(index);
      int rowLength = keyLength + batch.getValueLength(index);
      if (type == CheckpointBatch.Type.DELETE_RANGE || rowLength > MAX_BUFFERED_ROW_BYTES) {
        addArrays(
            type, batch.viewKey(index).toByteArray(), batch.viewValue(index).toByteArray(), target);
        continue;
      }
      key.clear()
          .put(0, batch.getArray(index), batch.getKeyOffset(index), rowLength)
          .limit(keyLength);
      if (type == CheckpointBatch.Type.PUT) {
        target.put(key, value.limit(rowLength).position(keyLength));
      } else {
        target.delete(key);
      }
    }
  }

  private static void addArrays(
      CheckpointBatch.Type type, byte[] key, byte[] value, WriteBatch target)
      throws RocksDBException {
    switch (type) {
      case PUT -> target.put(key, value);
      case DELETE -> target.delete(key);
      case DELETE_RANGE -> target.deleteRange(key, value);
    }
  }
}
