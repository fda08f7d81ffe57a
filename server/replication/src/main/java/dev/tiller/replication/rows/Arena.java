package dev.tiller.replication.rows;

import dev.tiller.shard.mutation.ByteArrays;
import dev.tiller.transport.buffer.SharedBuffer;
import java.util.Arrays;

/**
 * Allocates blocks inside a few byte arrays, so that the garbage collector traces no object per
 * row. A freed block is reused for the next one of its size class, which keeps short-lived rows in
 * the CPU cache. An address is a positive int. Not thread-safe.
 */
final class Arena {
  private static final int UNIT_SHIFT = 4;
  private static final int OFFSET_BITS = 14;
  private static final int MIN_CHUNK_BYTES = 256;
  private static final int MAX_CHUNK_BYTES = 1 << (OFFSET_BITS + UNIT_SHIFT);
  private static final int MAX_CHUNK_COUNT = 1 << (Integer.SIZE - 1 - OFFSET_BITS);

  /** A block of at least this size gets a chunk of its own. */
  private static final int LARGE_BLOCK_BYTES = MAX_CHUNK_BYTES / 8;

  /** Eight size classes per doubling waste at most an eighth of a block. */
  private static final int CLASS_BITS = 3;

  private static final int NO_ADDRESS = 0;

  /** Index 0 stays unused, so that no address is zero. */
  private byte[][] chunks = new byte[4][];

  private SharedBuffer[] chunkViews = new SharedBuffer[4];
  private int chunkCount = 1;
  private int[] freeListHeads = {};
  private int nextAddress;
  private int remainingBytes;
  private long sizeBytes;

  /** Returns the size of the block that holds {@code byteCount} bytes. */
  static int getBlockBytes(int byteCount) {
    int shift = getClassShift(byteCount);
    return (((byteCount - 1) >> shift) + 1) << shift;
  }

  static int getOffset(int address) {
    return (address & ((1 << OFFSET_BITS) - 1)) << UNIT_SHIFT;
  }

  byte[] getChunk(int address) {
    return chunks[address >>> OFFSET_BITS];
  }

  SharedBuffer getChunkView(int address) {
    return chunkViews[address >>> OFFSET_BITS];
  }

  /** Returns the size of all chunks, including their free blocks. */
  long getSizeBytes() {
    return sizeBytes;
  }

  int allocateBlock(int byteCount) {
    int sizeClass = getSizeClass(byteCount);
    if (sizeClass < freeListHeads.length && freeListHeads[sizeClass] != NO_ADDRESS) {
      int address = freeListHeads[sizeClass];
      freeListHeads[sizeClass] = ByteArrays.getInt(getChunk(address), getOffset(address));
      return address;
    }
    int blockBytes = getBlockBytes(byteCount);
    if (blockBytes >= LARGE_BLOCK_BYTES) {
      return addChunk(blockBytes);
    }
    if (blockBytes > remainingBytes) {
      long grownBytes = Math.max(sizeBytes / 2, Math.max(MIN_CHUNK_BYTES, blockBytes));
      remainingBytes = (int) Math.min(MAX_CHUNK_BYTES, grownBytes);
      nextAddress = addChunk(remainingBytes);
    }
    int address = nextAddress;
    nextAddress += blockBytes >> UNIT_SHIFT;
    remainingBytes -= blockBytes;
    return address;
  }

  /** Frees a block that was allocated for {@code byteCount} bytes, overwriting its first four. */
  void freeBlock(int address, int byteCount) {
    int sizeClass = getSizeClass(byteCount);
    if (sizeClass >= freeListHeads.length) {
      freeListHeads = Arrays.copyOf(freeListHeads, sizeClass + 1);
    }
    ByteArrays.putInt(getChunk(address), getOffset(address), freeListHeads[sizeClass]);
    freeListHeads[sizeClass] = address;
  }

  private int addChunk(int chunkBytes) {
    if (chunkCount == MAX_CHUNK_COUNT) {
      throw new IllegalStateException("arena of " + sizeBytes + " bytes has no addresses left");
    }
    if (chunkCount == chunks.length) {
      chunks = Arrays.copyOf(chunks, 2 * chunkCount);
      chunkViews = Arrays.copyOf(chunkViews, 2 * chunkCount);
    }
    chunks[chunkCount] = new byte[chunkBytes];
    chunkViews[chunkCount] = SharedBuffer.wrap(chunks[chunkCount]);
    sizeBytes += chunkBytes;
    return chunkCount++ << OFFSET_BITS;
  }

  private static int getSizeClass(int byteCount) {
    int shift = getClassShift(byteCount);
    return ((shift - UNIT_SHIFT) << CLASS_BITS) + ((byteCount - 1) >> shift);
  }

  /** Returns the base-2 logarithm of the distance between size classes near {@code byteCount}. */
  private static int getClassShift(int byteCount) {
    int highestBit = Integer.SIZE - 1 - Integer.numberOfLeadingZeros(byteCount - 1);
    return Math.max(UNIT_SHIFT, highestBit - CLASS_BITS);
  }
}
