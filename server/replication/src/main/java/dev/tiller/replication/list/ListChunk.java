package dev.tiller.replication.list;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.tiller.shard.mutation.ByteArrays;
import dev.tiller.storage.checkpoint.KeyValue;
import dev.tiller.storage.wal.PayloadRange;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;

/**
 * Rows of one list with consecutive positions, in the encoding that the checkpoint store holds.
 * Written bytes never change, so the returned views may pass to other threads. Not thread-safe.
 *
 * <pre>
 * chunk = (length:4 value | ~length:4 recordPosition:8 offset:4 checksum:4)*
 * </pre>
 */
final class ListChunk {
  static final int REFERENCE_BYTES = 3 * Integer.BYTES + Long.BYTES;

  /** A read of one row decodes its whole chunk, and a trim rewrites one. */
  private static final int MAX_ROW_COUNT = 256;

  private static final int MAX_ENCODED_BYTES = 64 << 10;

  /** Bounds the values that are in memory while a chunk's survivors are copied. */
  private static final int MAX_VALUE_BYTES = 2 << 20;

  private static final int RECORD_POSITION_OFFSET = Integer.BYTES;
  private static final int PAYLOAD_OFFSET_OFFSET = RECORD_POSITION_OFFSET + Long.BYTES;
  private static final int CHECKSUM_OFFSET = PAYLOAD_OFFSET_OFFSET + Integer.BYTES;

  private byte[] data = {};
  private int startOffset;
  private int endOffset;
  private long firstPosition;
  private int rowCount;
  private int referenceCount;
  private long valueBytes;

  ListChunk(long firstPosition) {
    this.firstPosition = firstPosition;
  }

  /** Decodes a stored chunk, whose key has the position of its last row. */
  static ListChunk decode(KeyValue stored) {
    ListChunk chunk = new ListChunk(0);
    chunk.data = stored.value().toByteArray();
    while (chunk.endOffset < chunk.data.length) {
      chunk.countLastRow();
    }
    chunk.firstPosition = ListKeys.getPosition(stored.key()) + 1 - chunk.rowCount;
    return chunk;
  }

  ByteString encode() {
    return UnsafeByteOperations.unsafeWrap(data, startOffset, endOffset - startOffset);
  }

  long getFirstPosition() {
    return firstPosition;
  }

  long getEndPosition() {
    return firstPosition + rowCount;
  }

  boolean hasReferences() {
    return referenceCount > 0;
  }

  /** Returns the size of the values, including those in the WAL. */
  long getValueBytes() {
    return valueBytes;
  }

  int getCapacityBytes() {
    return data.length;
  }

  boolean canAppend(long position) {
    return position == getEndPosition()
        && rowCount < MAX_ROW_COUNT
        && endOffset < MAX_ENCODED_BYTES
        && valueBytes < MAX_VALUE_BYTES;
  }

  void appendRow(ListRow row) {
    ByteString value = row.value();
    int requiredBytes =
        endOffset + (value == null ? REFERENCE_BYTES : Integer.BYTES + value.size());
    if (requiredBytes > data.length) {
      int grownBytes = Math.min(2 * data.length, MAX_ENCODED_BYTES);
      data = Arrays.copyOf(data, Math.max(requiredBytes, grownBytes));
    }
    if (value == null) {
      ValueReference reference = Objects.requireNonNull(row.reference());
      ByteArrays.putInt(data, endOffset, ~reference.range().length());
      ByteArrays.putLong(
          data, endOffset + RECORD_POSITION_OFFSET, reference.range().recordPosition());
      ByteArrays.putInt(data, endOffset + PAYLOAD_OFFSET_OFFSET, reference.range().offset());
      ByteArrays.putInt(data, endOffset + CHECKSUM_OFFSET, reference.checksum());
    } else {
      ByteArrays.putInt(data, endOffset, value.size());
      value.copyTo(data, endOffset + Integer.BYTES);
    }
    countLastRow();
  }

  void removeBefore(long position) {
    for (; firstPosition < position && rowCount > 0; firstPosition++, rowCount--) {
      int header = ByteArrays.getInt(data, startOffset);
      referenceCount -= header < 0 ? 1 : 0;
      valueBytes -= header < 0 ? ~header : header;
      startOffset = skipRow(startOffset);
    }
  }

  List<ListRow> listRows() {
    return listRows(firstPosition, getEndPosition(), rowCount);
  }

  /** Returns up to {@code maxCount} rows from {@code start} to {@code end}, exclusive. */
  List<ListRow> listRows(long start, long end, int maxCount) {
    List<ListRow> rows = new ArrayList<>();
    long endPosition = start < getEndPosition() ? Math.min(end, getEndPosition()) : firstPosition;
    int offset = startOffset;
    for (long position = firstPosition;
        position < endPosition && rows.size() < maxCount;
        position++) {
      if (position >= start) {
        rows.add(decodeRow(position, offset));
      }
      offset = skipRow(offset);
    }
    return rows;
  }

  private ListRow decodeRow(long position, int offset) {
    int header = ByteArrays.getInt(data, offset);
    if (header >= 0) {
      return new ListRow(
          position, UnsafeByteOperations.unsafeWrap(data, offset + Integer.BYTES, header), null);
    }
    PayloadRange range =
        new PayloadRange(
            ByteArrays.getLong(data, offset + RECORD_POSITION_OFFSET),
            ByteArrays.getInt(data, offset + PAYLOAD_OFFSET_OFFSET),
            ~header);
    return new ListRow(
        position,
        null,
        new ValueReference(range, ByteArrays.getInt(data, offset + CHECKSUM_OFFSET)));
  }

  private void countLastRow() {
    int header = ByteArrays.getInt(data, endOffset);
    rowCount++;
    referenceCount += header < 0 ? 1 : 0;
    valueBytes += header < 0 ? ~header : header;
    endOffset = skipRow(endOffset);
  }

  private int skipRow(int offset) {
    int header = ByteArrays.getInt(data, offset);
    return offset + (header < 0 ? REFERENCE_BYTES : Integer.BYTES + header);
  }
}
