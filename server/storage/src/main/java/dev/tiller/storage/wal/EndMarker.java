package dev.tiller.storage.wal;

import dev.tiller.storage.CorruptionException;
import dev.tiller.storage.file.BlockFile;
import dev.tiller.storage.file.FileSystem;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A file with a position up to which the log was synced, which makes a lost end of the log
 * detectable. Writes alternate between its two blocks, so damage to one leaves the other.
 * Thread-safe; methods block.
 */
final class EndMarker implements AutoCloseable {
  static final String FILE_NAME = "end-marker";

  private static final Logger LOG = LoggerFactory.getLogger(EndMarker.class);
  private static final int BLOCK_COUNT = 2;

  private final FileSystem fileSystem;
  private final int blockBytes;
  private final ByteBuffer block;
  private final PositionedChecksum checksum = new PositionedChecksum();
  private @Nullable BlockFile file;
  private boolean isPresent;
  private boolean isClosed;
  private int latestBlockIndex;

  EndMarker(FileSystem fileSystem, int blockBytes) {
    this.fileSystem = fileSystem;
    this.blockBytes = blockBytes;
    this.block = fileSystem.allocateBuffer(blockBytes);
  }

  /** Reports a marker that is damaged or beyond {@code endPosition}, and then deletes it. */
  synchronized void verifyEnd(long endPosition, RecordHandler handler) throws IOException {
    if (!checkEnd(endPosition, handler)) {
      fileSystem.deleteFile(FILE_NAME);
      fileSystem.syncDirectory();
    }
  }

  /** Reports a marker that is damaged or beyond {@code endPosition}, and then returns false. */
  synchronized boolean checkEnd(long endPosition, RecordHandler handler) throws IOException {
    if (!fileSystem.listFiles().contains(FILE_NAME)) {
      return true;
    }
    long markedPosition = readPosition();
    isPresent = markedPosition > 0 && markedPosition <= endPosition;
    if (!isPresent) {
      String finding = markedPosition == 0 ? "is damaged" : "has position " + markedPosition;
      handler.onEndUnconfirmed(
          new CorruptionException(
              "WAL ends at position %d, but its file %s %s"
                  .formatted(endPosition, FILE_NAME, finding)));
    }
    return isPresent;
  }

  /** Durably stores {@code position}, up to which the segments must be synced. */
  synchronized void writePosition(long position) throws IOException {
    if (isClosed) {
      throw new ClosedChannelException();
    }
    block.clear().putLong(0, position).putInt(Long.BYTES, computeChecksum(position));
    if (!isPresent) {
      byte[] content = new byte[BLOCK_COUNT * blockBytes];
      block.get(0, content, latestBlockIndex * blockBytes, blockBytes);
      fileSystem.replaceFile(FILE_NAME, content);
      isPresent = true;
    }
    if (file == null) {
      file = fileSystem.openFile(FILE_NAME);
    }
    int blockIndex = (latestBlockIndex + 1) % BLOCK_COUNT;
    file.write(block, (long) blockIndex * blockBytes);
    file.sync();
    latestBlockIndex = blockIndex;
  }

  /** Returns the highest intact position, or 0. */
  private long readPosition() throws IOException {
    try (BlockFile source = fileSystem.openFile(FILE_NAME)) {
      if (source.getSizeBytes() != (long) BLOCK_COUNT * blockBytes) {
        return 0;
      }
      long latestPosition = 0;
      for (int blockIndex = 0; blockIndex < BLOCK_COUNT; blockIndex++) {
        long position = readBlockPosition(source, blockIndex);
        if (position > latestPosition) {
          latestPosition = position;
          latestBlockIndex = blockIndex;
        }
      }
      return latestPosition;
    }
  }

  /** Returns the position in one block, or 0 if that block is damaged or unreadable. */
  private long readBlockPosition(BlockFile source, int blockIndex) throws IOException {
    ByteBuffer content = fileSystem.allocateBuffer(blockBytes);
    try {
      source.read(content, (long) blockIndex * blockBytes);
    } catch (IOException e) {
      if (!CorruptionException.isUnreadable(e)) {
        throw e;
      }
      LOG.warn("Cannot read block {} of WAL file {}", blockIndex, FILE_NAME, e);
      return 0;
    }
    long position = content.getLong(0);
    return content.getInt(Long.BYTES) == computeChecksum(position) ? position : 0;
  }

  private int computeChecksum(long position) {
    checksum.reset(position, 0);
    return checksum.getValue();
  }

  @Override
  public synchronized void close() {
    isClosed = true;
    if (file != null) {
      try {
        file.close();
      } catch (IOException e) {
        LOG.warn("Cannot close WAL file {}", FILE_NAME, e);
      }
    }
  }
}
