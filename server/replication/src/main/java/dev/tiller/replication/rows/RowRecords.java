package dev.tiller.replication.rows;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.tiller.shard.mutation.ByteArrays;
import dev.tiller.shard.mutation.MutationDecoder;
import dev.tiller.shard.mutation.MutationType;
import dev.tiller.storage.checkpoint.CheckpointBatch;
import dev.tiller.transport.buffer.SharedBuffer;
import java.util.Arrays;

/**
 * The rows of one {@link TableBuffer}, each in an {@link Arena} block with the layout {@code
 * valueLength:4 keyLength:2 type:1 key value}. Not thread-safe.
 */
final class RowRecords {
  private static final int KEY_LENGTH_OFFSET = Integer.BYTES;
  private static final int TYPE_OFFSET = KEY_LENGTH_OFFSET + Short.BYTES;
  private static final int HEADER_BYTES = TYPE_OFFSET + 1;

  private final Arena arena = new Arena();

  long getSizeBytes() {
    return arena.getSizeBytes();
  }

  /** Copies the key and value of the decoder's current mutation, and returns their address. */
  int addRecord(MutationType type, MutationDecoder mutation) {
    int address =
        arena.allocateBlock(HEADER_BYTES + mutation.getKeyLength() + mutation.getValueLength());
    overwriteRecord(address, type, mutation);
    return address;
  }

  void overwriteRecord(int address, MutationType type, MutationDecoder mutation) {
    int keyLength = mutation.getKeyLength();
    int valueLength = mutation.getValueLength();
    byte[] chunk = arena.getChunk(address);
    int offset = Arena.getOffset(address);
    ByteArrays.putInt(chunk, offset, valueLength);
    ByteArrays.putUnsignedShort(chunk, offset + KEY_LENGTH_OFFSET, keyLength);
    chunk[offset + TYPE_OFFSET] = type.getCode();
    int keyOffset = offset + HEADER_BYTES;
    SharedBuffer payload = mutation.getPayload();
    payload.getBytes(mutation.getKeyOffset(), chunk, keyOffset, keyLength);
    payload.getBytes(mutation.getValueOffset(), chunk, keyOffset + keyLength, valueLength);
  }

  /** Returns whether {@link #overwriteRecord} may put the current mutation into this record. */
  boolean canOverwriteRecord(int address, MutationDecoder mutation) {
    int prefixBytes = HEADER_BYTES + mutation.getKeyLength();
    return Arena.getBlockBytes(prefixBytes + getValueLength(address))
        == Arena.getBlockBytes(prefixBytes + mutation.getValueLength());
  }

  void removeRecord(int address) {
    arena.freeBlock(address, HEADER_BYTES + getKeyLength(address) + getValueLength(address));
  }

  boolean hasType(int address, MutationType type) {
    return arena.getChunk(address)[Arena.getOffset(address) + TYPE_OFFSET] == type.getCode();
  }

  boolean hasKey(int address, SharedBuffer key, int keyOffset, int keyLength) {
    int offset = Arena.getOffset(address) + HEADER_BYTES;
    return getKeyLength(address) == keyLength
        && arena.getChunkView(address).rangeEquals(offset, key, keyOffset, keyLength);
  }

  int compareKeys(int address, int otherAddress) {
    int otherOffset = Arena.getOffset(otherAddress) + HEADER_BYTES;
    return compareKey(
        address, arena.getChunk(otherAddress), otherOffset, getKeyLength(otherAddress));
  }

  int compareKey(int address, byte[] key) {
    return compareKey(address, key, 0, key.length);
  }

  private int compareKey(int address, byte[] key, int keyOffset, int keyLength) {
    int offset = Arena.getOffset(address) + HEADER_BYTES;
    int endOffset = offset + getKeyLength(address);
    return Arrays.compareUnsigned(
        arena.getChunk(address), offset, endOffset, key, keyOffset, keyOffset + keyLength);
  }

  long getKeyPrefix(int address) {
    return ByteArrays.getLong(arena.getChunk(address), Arena.getOffset(address) + HEADER_BYTES);
  }

  /** Returns a view of the key that is valid until the record is removed. */
  ByteString viewKey(int address) {
    return UnsafeByteOperations.unsafeWrap(
        arena.getChunk(address), Arena.getOffset(address) + HEADER_BYTES, getKeyLength(address));
  }

  /** Adds a record to {@code batch}, which then shares its memory. */
  void addToBatch(int address, CheckpointBatch batch) {
    byte[] chunk = arena.getChunk(address);
    int keyOffset = Arena.getOffset(address) + HEADER_BYTES;
    if (hasType(address, MutationType.DELETE)) {
      batch.deleteShared(chunk, keyOffset, getKeyLength(address));
    } else {
      batch.putShared(chunk, keyOffset, getKeyLength(address), getValueLength(address));
    }
  }

  /** Returns a view of the value that is valid until the record changes. */
  SharedBuffer sliceValue(int address) {
    int offset = Arena.getOffset(address) + HEADER_BYTES + getKeyLength(address);
    return arena.getChunkView(address).slice(offset, getValueLength(address));
  }

  private int getKeyLength(int address) {
    return ByteArrays.getUnsignedShort(
        arena.getChunk(address), Arena.getOffset(address) + KEY_LENGTH_OFFSET);
  }

  private int getValueLength(int address) {
    return ByteArrays.getInt(arena.getChunk(address), Arena.getOffset(address));
  }
}
