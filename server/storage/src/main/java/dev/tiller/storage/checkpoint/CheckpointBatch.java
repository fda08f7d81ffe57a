package dev.tiller.storage.checkpoint;

import static com.google.protobuf.UnsafeByteOperations.unsafeWrap;

import com.google.protobuf.ByteString;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntPredicate;

/**
 * Operations that a {@link CheckpointStore} applies atomically and in order. An operation refers to
 * a key that is followed by its value in a byte array, and needs no object. Not thread-safe.
 */
public final class CheckpointBatch {
  /** One change to the store. */
  public sealed interface Operation {}

  /** Inserts or replaces a row. */
  public record Put(ByteString key, ByteString value) implements Operation {}

  /** Deletes a row if it exists. */
  public record Delete(ByteString key) implements Operation {}

  /** Deletes the rows from {@code startKey}, inclusive, to {@code endKey}, exclusive. */
  public record DeleteRange(ByteString startKey, ByteString endKey) implements Operation {}

  /** The value of a range deletion is its end key. */
  enum Type {
    PUT,
    DELETE,
    DELETE_RANGE
  }

  private final ArrayList<Type> types = new ArrayList<>();
  private final ArrayList<byte[]> arrays = new ArrayList<>();
  private final IntArrayList keyOffsets = new IntArrayList();
  private final IntArrayList keyLengths = new IntArrayList();
  private final IntArrayList valueLengths = new IntArrayList();
  private final Int2LongMap weightsByIndex = new Int2LongOpenHashMap(0);
  private long sizeBytes;

  public void put(ByteString key, ByteString value) {
    addCopy(Type.PUT, key, value);
  }

  /** Puts a value that counts as {@code weightBytes} in the store's estimates of sizes. */
  public void putWeighted(ByteString key, ByteString value, long weightBytes) {
    weightsByIndex.put(arrays.size(), weightBytes);
    put(key, value);
  }

  public void delete(ByteString key) {
    addCopy(Type.DELETE, key, ByteString.EMPTY);
  }

  public void deleteRange(ByteString startKey, ByteString endKey) {
    addCopy(Type.DELETE_RANGE, startKey, endKey);
  }

  /** Puts the row whose key and value are adjacent in {@code array}, which must not change. */
  public void putShared(byte[] array, int keyOffset, int keyLength, int valueLength) {
    addOperation(Type.PUT, array, keyOffset, keyLength, valueLength);
  }

  /** Deletes the row whose key is in {@code array}, which must not change. */
  public void deleteShared(byte[] array, int keyOffset, int keyLength) {
    addOperation(Type.DELETE, array, keyOffset, keyLength, 0);
  }

  /** Allocates the capacity for {@code operationCount} more operations. */
  public void reserveOperations(int operationCount) {
    int capacity = arrays.size() + operationCount;
    types.ensureCapacity(capacity);
    arrays.ensureCapacity(capacity);
    keyOffsets.ensureCapacity(capacity);
    keyLengths.ensureCapacity(capacity);
    valueLengths.ensureCapacity(capacity);
  }

  /** Returns a view of each operation. */
  public List<Operation> getOperations() {
    List<Operation> operations = new ArrayList<>(arrays.size());
    for (int index = 0; index < arrays.size(); index++) {
      operations.add(getOperation(index));
    }
    return operations;
  }

  /** Returns a view of each operation whose key starts with {@code firstKeyByte}. */
  public List<Operation> selectOperations(byte firstKeyByte) {
    List<Operation> operations = new ArrayList<>();
    for (int index = 0; index < arrays.size(); index++) {
      if (getKeyLength(index) > 0 && getArray(index)[getKeyOffset(index)] == firstKeyByte) {
        operations.add(getOperation(index));
      }
    }
    return operations;
  }

  /**
   * Returns a batch that shares this one's memory and has no weights. An operation whose first key
   * byte passes {@code filter} goes to {@code onExcluded} instead.
   */
  public CheckpointBatch copyExcept(IntPredicate filter, Consumer<Operation> onExcluded) {
    CheckpointBatch copy = new CheckpointBatch();
    copy.reserveOperations(arrays.size());
    for (int index = 0; index < arrays.size(); index++) {
      if (getKeyLength(index) > 0 && filter.test(getArray(index)[getKeyOffset(index)])) {
        onExcluded.accept(getOperation(index));
      } else {
        copy.addOperation(
            getType(index),
            getArray(index),
            getKeyOffset(index),
            getKeyLength(index),
            getValueLength(index));
      }
    }
    return copy;
  }

  public int getOperationCount() {
    return arrays.size();
  }

  /** Returns the total size of the keys and values. */
  public long getSizeBytes() {
    return sizeBytes;
  }

  public boolean isEmpty() {
    return arrays.isEmpty();
  }

  Type getType(int index) {
    return types.get(index);
  }

  byte[] getArray(int index) {
    return arrays.get(index);
  }

  int getKeyOffset(int index) {
    return keyOffsets.getInt(index);
  }

  int getKeyLength(int index) {
    return keyLengths.getInt(index);
  }

  int getValueLength(int index) {
    return valueLengths.getInt(index);
  }

  long getValueWeight(int index) {
    return weightsByIndex.getOrDefault(index, getValueLength(index));
  }

  ByteString viewKey(int index) {
    return unsafeWrap(getArray(index), getKeyOffset(index), getKeyLength(index));
  }

  ByteString viewValue(int index) {
    return unsafeWrap(
        getArray(index), getKeyOffset(index) + getKeyLength(index), getValueLength(index));
  }

  private Operation getOperation(int index) {
    return switch (getType(index)) {
      case PUT -> new Put(viewKey(index), viewValue(index));
      case DELETE -> new Delete(viewKey(index));
      case DELETE_RANGE -> new DeleteRange(viewKey(index), viewValue(index));
    };
  }

  private void addCopy(Type type, ByteString key, ByteString value) {
    byte[] array = new byte[key.size() + value.size()];
    key.copyTo(array, 0);
    value.copyTo(array, key.size());
    addOperation(type, array, 0, key.size(), value.size());
  }

  private void addOperation(
      Type type, byte[] array, int keyOffset, int keyLength, int valueLength) {
    types.add(type);
    arrays.add(array);
    keyOffsets.add(keyOffset);
    keyLengths.add(keyLength);
    valueLengths.add(valueLength);
    sizeBytes += (long) keyLength + valueLength;
  }
}
