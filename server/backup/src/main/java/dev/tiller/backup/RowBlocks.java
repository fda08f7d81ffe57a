package dev.tiller.backup;

import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/**
 * The format of a row file. Numbers are big-endian, and rows are in ascending order of their keys.
 *
 * <pre>
 * file  = block*
 * block = size:int32 checksum:int32 row+
 * row   = table:int8 route_key:int64 suffix_size:uint16 value_size:int32 suffix value
 * </pre>
 *
 * A block's checksum is the CRC32C of the previous block's checksum (0 for the first) and its rows,
 * so the last one identifies the file.
 */
final class RowBlocks {
  static final int BLOCK_HEADER_BYTES = 2 * Integer.BYTES;
  static final int ROW_HEADER_BYTES = 1 + Long.BYTES + Short.BYTES + Integer.BYTES;

  /** Only a block with a single row is larger. Below the size of a humongous object in G1. */
  static final int TARGET_BLOCK_BYTES = 256 << 10;

  /** Twice the largest request. A damaged size must not exhaust the heap. */
  static final int MAX_BLOCK_BYTES = 32 << 20;

  static final int MAX_SUFFIX_BYTES = 0xffff;

  private RowBlocks() {}

  static int computeChecksum(int previousChecksum, byte[] bytes, int offset, int length) {
    CRC32C checksum = new CRC32C();
    checksum.update(ByteBuffer.allocate(Integer.BYTES).putInt(previousChecksum).array());
    checksum.update(bytes, offset, length);
    return (int) checksum.getValue();
  }
}
