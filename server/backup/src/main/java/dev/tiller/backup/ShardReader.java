package dev.tiller.backup;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.tiller.backup.format.RowFile;
import dev.tiller.backup.format.ShardBackup;
import dev.tiller.shard.KeyRange;
import dev.tiller.shard.Row;
import dev.tiller.shard.RowKey;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Streams one shard's rows in key order. The rows are known to be those of the manifest only once
 * {@link #readRow} has returned null. Not thread-safe.
 */
public final class ShardReader implements Closeable {
  private final RowFile file;
  private final KeyRange range;
  private final String fileName;
  private final InputStream input;
  private ByteBuffer block = ByteBuffer.allocate(0);
  private long readBytes;
  private long rowCount;
  private int checksum;
  private @Nullable RowKey lastKey;
  private byte[] lastBlock = {};
  private int lastSuffixOffset;

  ShardReader(BackupLocation location, ShardBackup shard) throws IOException {
    file = shard.getFiles(0);
    range = new KeyRange(shard.getStartKey(), shard.getEndKey());
    fileName = location + "/" + file.getPath();
    try {
      input = location.openFile(file.getPath());
    } catch (NoSuchFileException e) {
      throw new InvalidBackupException(fileName + " is missing");
    }
  }

  /**
   * Returns the next row, or null after the last. A row keeps its whole block in memory.
   *
   * @throws InvalidBackupException if the file is damaged
   */
  public @Nullable Row readRow() throws IOException {
    if (!block.hasRemaining()) {
      if (readBytes == file.getSizeBytes()) {
        checkIntact(
            checksum == file.getChecksum() && rowCount == file.getRowCount() && input.read() < 0,
            "it is not the file that the manifest describes");
        return null;
      }
      readBlock();
    }
    checkIntact(block.remaining() >= RowBlocks.ROW_HEADER_BYTES, "a row is truncated");
    int table = block.get();
    long routeKey = block.getLong();
    int suffixBytes = Short.toUnsignedInt(block.getShort());
    int valueBytes = block.getInt();
    int suffixOffset = block.position();
    RowKey key = new RowKey(table, routeKey, readSlice(suffixBytes));
    checkIntact(table >= 1 && range.contains(routeKey), "a row is outside its shard");
    checkIntact(isAboveLastKey(key, suffixOffset), "its rows are not in order");
    lastKey = key;
    lastBlock = block.array();
    lastSuffixOffset = suffixOffset;
    rowCount++;
    return new Row(key, readSlice(valueBytes));
  }

  /** Returns the bytes that have been read from the location. */
  public long getReadBytes() {
    return readBytes;
  }

  @Override
  public void close() throws IOException {
    input.close();
  }

  /** Neighbours share long prefixes, which arrays compare faster than slices do. */
  private boolean isAboveLastKey(RowKey key, int suffixOffset) {
    if (lastKey == null || lastKey.table() != key.table() || lastKey.routeKey() != key.routeKey()) {
      return lastKey == null || lastKey.compareTo(key) < 0;
    }
    int lastEndOffset = lastSuffixOffset + lastKey.suffix().size();
    int endOffset = suffixOffset + key.suffix().size();
    return Arrays.compareUnsigned(
            lastBlock, lastSuffixOffset, lastEndOffset, block.array(), suffixOffset, endOffset)
        < 0;
  }

  private void readBlock() throws IOException {
    ByteBuffer header = readFully(RowBlocks.BLOCK_HEADER_BYTES);
    int rowBytes = header.getInt();
    long remainingBytes = file.getSizeBytes() - readBytes - RowBlocks.BLOCK_HEADER_BYTES;
    checkIntact(
        rowBytes > 0 && rowBytes <= Math.min(remainingBytes, RowBlocks.MAX_BLOCK_BYTES),
        "a block has an invalid size");
    block = readFully(rowBytes);
    checksum = RowBlocks.computeChecksum(checksum, block.array(), 0, rowBytes);
    checkIntact(checksum == header.getInt(), "a block fails its checksum");
    readBytes += RowBlocks.BLOCK_HEADER_BYTES + rowBytes;
  }

  private ByteBuffer readFully(int length) throws IOException {
    byte[] bytes = new byte[length];
    checkIntact(input.readNBytes(bytes, 0, length) == length, "it is truncated");
    return ByteBuffer.wrap(bytes);
  }

  private ByteString readSlice(int length) throws InvalidBackupException {
    checkIntact(length >= 0 && length <= block.remaining(), "a row is truncated");
    int offset = block.position();
    block.position(offset + length);
    return UnsafeByteOperations.unsafeWrap(block.array(), offset, length);
  }

  private void checkIntact(boolean condition, String reason) throws InvalidBackupException {
    if (!condition) {
      throw new InvalidBackupException(
          fileName + " is damaged near offset " + readBytes + ": " + reason);
    }
  }
}
