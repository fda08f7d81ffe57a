package dev.tiller.storage.checkpoint;

import com.google.protobuf.ByteString;

/**
 * A large batch of new rows, which is prepared without delaying other users of its {@link
 * CheckpointStore}. Methods block and throw like the store's. Not thread-safe.
 */
public interface BulkBatch extends AutoCloseable {
  /** Adds a row whose key is above all earlier ones and is not in the store. */
  void put(ByteString key, ByteString value);

  /** Ends the preparation, after at least one row. */
  void finish();

  /** Applies the finished batch, like {@link CheckpointStore#write}. */
  void write();

  /** Frees what the preparation has used. */
  @Override
  void close();
}
