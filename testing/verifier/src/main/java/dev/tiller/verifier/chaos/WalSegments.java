package dev.tiller.verifier.chaos;

import com.google.protobuf.CodedInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * Finds the records of a shard in a WAL segment, whose format docs/internals/storage.md specifies.
 */
final class WalSegments {
  private static final int BLOCK_BYTES = 4096;
  private static final int SECTOR_BYTES = 512;
  private static final int STAMP_BYTES = Long.BYTES;
  private static final int SECTOR_DATA_BYTES = SECTOR_BYTES - STAMP_BYTES;
  private static final int BATCH_HEADER_BYTES = 2 * Integer.BYTES;
  private static final int SHARD_ID_TAG = 8;

  /** Damage within a record's header can make recovery suspect every shard of the broker. */
  private static final int MAX_RECORD_HEADER_BYTES = 99;

  private WalSegments() {}

  /** Returns the offset of one byte in the body of each entry of {@code shardId}. */
  static List<Integer> findEntryOffsets(ByteBuffer segment, int shardId) throws IOException {
    List<Integer> offsets = new ArrayList<>();
    int endOffset = 0;
    while (endOffset + SECTOR_BYTES <= segment.limit()) {
      int startOffset = endOffset;
      while (endOffset + SECTOR_BYTES <= segment.limit()
          && segment.getLong(endOffset) == segment.getLong(startOffset)) {
        endOffset += SECTOR_BYTES;
      }
      int batchBytes = segment.getInt(startOffset + STAMP_BYTES);
      long paddingBytes = (long) endOffset - startOffset - batchBytes;
      // This skips unused space, and batches that are torn or span two segments.
      if (batchBytes > 0 && paddingBytes >= 0 && paddingBytes < BLOCK_BYTES) {
        ByteBuffer data = removeStamps(segment.slice(startOffset, endOffset - startOffset));
        findBatchOffsets(data, batchBytes, shardId)
            .forEach(offset -> offsets.add(startOffset + offset));
      }
    }
    return offsets;
  }

  private static List<Integer> findBatchOffsets(ByteBuffer data, int batchBytes, int shardId)
      throws IOException {
    List<Integer> offsets = new ArrayList<>();
    int payloadIndex = BATCH_HEADER_BYTES + Integer.BYTES;
    while (toBatchOffset(payloadIndex) < batchBytes) {
      int payloadBytes = data.getInt(payloadIndex - Integer.BYTES);
      if (payloadBytes < 0 || payloadBytes > data.limit() - payloadIndex) {
        // An earlier fault has damaged this size.
        break;
      }
      if (payloadBytes > MAX_RECORD_HEADER_BYTES) {
        CodedInputStream input =
            CodedInputStream.newInstance(data.slice(payloadIndex, payloadBytes));
        if (input.readRawByte() == SHARD_ID_TAG && input.readInt32() == shardId) {
          offsets.add(toBatchOffset(payloadIndex + (MAX_RECORD_HEADER_BYTES + payloadBytes) / 2));
        }
      }
      payloadIndex += payloadBytes + 2 * Integer.BYTES;
    }
    return offsets;
  }

  private static ByteBuffer removeStamps(ByteBuffer sectors) {
    ByteBuffer data = ByteBuffer.allocate(sectors.limit() / SECTOR_BYTES * SECTOR_DATA_BYTES);
    for (int offset = 0; offset < sectors.limit(); offset += SECTOR_BYTES) {
      data.put(sectors.slice(offset + STAMP_BYTES, SECTOR_DATA_BYTES));
    }
    return data;
  }

  /** Converts an index in a batch's data to an offset that includes the stamps. */
  private static int toBatchOffset(int dataIndex) {
    return dataIndex + (dataIndex / SECTOR_DATA_BYTES + 1) * STAMP_BYTES;
  }
}
