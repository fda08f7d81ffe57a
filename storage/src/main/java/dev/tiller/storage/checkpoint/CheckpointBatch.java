package dev.tiller.storage.checkpoint;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** Operations that a {@link CheckpointStore} applies atomically and in order. Not thread-safe. */
public final class CheckpointBatch {
  /** One change to the store. */
  public sealed interface Operation {}

  /** Inserts or replaces a row. */
  public record Put(ByteString key, ByteString value) implements Operation {}

  /** Deletes a row if it exists. */
  public record Delete(ByteString key) implements Operation {}

  /** Deletes the rows from {@code startKey}, inclusive, to {@code endKey}, exclusive. */
  public record DeleteRange(ByteString startKey, ByteString endKey) implements Operation {}

  private final List<Operation> operations = new ArrayList<>();
  private long sizeBytes;

  public void put(ByteString key, ByteString value) {
    operations.add(new Put(key, value));
    sizeBytes += key.size() + value.size();
  }

  public void delete(ByteString key) {
    operations.add(new Delete(key));
    sizeBytes += key.size();
  }

  public void deleteRange(ByteString startKey, ByteString endKey) {
    operations.add(new DeleteRange(startKey, endKey));
    sizeBytes += startKey.size() + endKey.size();
  }

  public List<Operation> getOperations() {
    return Collections.unmodifiableList(operations);
  }

  /** Returns the total size of the keys and values. */
  public long getSizeBytes() {
    return sizeBytes;
  }

  public boolean isEmpty() {
    return operations.isEmpty();
  }

  void clear() {
    operations.clear();
    sizeBytes = 0;
  }
}
