package dev.tiller.backup;

import static com.google.common.base.Preconditions.checkArgument;

import dev.tiller.backup.format.RowFile;
import dev.tiller.backup.format.ShardBackup;
import dev.tiller.shard.KeyRange;
import dev.tiller.shard.Row;
import dev.tiller.shard.RowKey;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** Streams one shard's rows to a file in the format of {@link RowBlocks}. Not thread-safe. */
public final class ShardWriter implements Closeable {
  private final FileUpload upload;
  private final int shardId;
  private final KeyRange range;
  private final RowFile.Builder file;
  private ByteBuffer block = allocateBlock(RowBlocks.TARGET_BLOCK_BYTES);
  private @Nullable RowKey lastKey;

  ShardWriter(BackupLocation location, String path, int shardId, KeyRange range)
      throws IOException {
    this.shardId = shardId;
    this.range = range;
    file = RowFile.newBuilder().setPath(path);
    upload = location.createFile(path);
  }

  /** Appends a row, whose key must be in the shard's range and above all earlier ones. */
  public void writeRow(Row row) throws IOException {
    RowKey key = row.key();
    checkArgument(
        key.table() >= 1 && key.table() <= Byte.MAX_VALUE && range.contains(key.routeKey()),
        "row %s is outside shard %s",
        key,
        shardId);
    checkArgument(
        lastKey == null || lastKey.compareTo(key) < 0, "row %s is not above %s", key, lastKey);
    long rowBytes = (long) RowBlocks.ROW_HEADER_BYTES + key.suffix().size() + row.value().size();
    checkArgument(
        key.suffix().size() <= RowBlocks.MAX_SUFFIX_BYTES && rowBytes <= RowBlocks.MAX_BLOCK_BYTES,
        "row %s is too large",
        key);
    if (rowBytes > block.remaining()) {
      writeBlock();
      if (rowBytes > block.remaining()) {
        block = allocateBlock((int) rowBytes);
      }
    }
    block.put((byte) key.table()).putLong(key.routeKey());
    block.putShort((short) key.suffix().size()).putInt(row.value().size());
    key.suffix().copyTo(block);
    row.value().copyTo(block);
    file.setRowCount(file.getRowCount() + 1);
    lastKey = key;
  }

  /** Returns the bytes that have been passed to the location. */
  public long getWrittenBytes() {
    return file.getSizeBytes();
  }

  /** Makes the file durable, and returns the shard's entry for the manifest. */
  public ShardBackup commit() throws IOException {
    writeBlock();
    upload.commit();
    return ShardBackup.newBuilder()
        .setShardId(shardId)
        .setStartKey(range.start())
        .setEndKey(range.end())
        .addFiles(file)
        .build();
  }

  /** Discards the file, unless it was committed. */
  @Override
  public void close() throws IOException {
    upload.close();
  }

  @SuppressWarnings("ByteBufferBackingArray") // Every block comes from allocateBlock.
  private void writeBlock() throws IOException {
    int rowBytes = block.position() - RowBlocks.BLOCK_HEADER_BYTES;
    if (rowBytes == 0) {
      return;
    }
    int checksum =
        RowBlocks.computeChecksum(
            file.getChecksum(), block.array(), RowBlocks.BLOCK_HEADER_BYTES, rowBytes);
    block.putInt(0, rowBytes).putInt(Integer.BYTES, checksum);
    upload.write(block.array(), block.position());
    file.setChecksum(checksum).setSizeBytes(file.getSizeBytes() + block.position());
    if (rowBytes > RowBlocks.TARGET_BLOCK_BYTES) {
      block = allocateBlock(RowBlocks.TARGET_BLOCK_BYTES);
    }
    block.position(RowBlocks.BLOCK_HEADER_BYTES);
  }

  private static ByteBuffer allocateBlock(int rowBytes) {
    return ByteBuffer.allocate(RowBlocks.BLOCK_HEADER_BYTES + rowBytes)
        .position(RowBlocks.BLOCK_HEADER_BYTES);
  }
}
