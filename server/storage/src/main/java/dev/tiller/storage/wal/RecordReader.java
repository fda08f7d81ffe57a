package dev.tiller.storage.wal;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** A cursor that decodes the log through one window of blocks. Not thread-safe. */
final class RecordReader {
  /** {@code syndrome} is the XOR of the stored and the computed checksum. */
  record DecodedRecord(long position, ByteString payload, int syndrome) {
    boolean isIntact() {
      return syndrome == 0;
    }
  }

  /** The result of {@link #readBatchHeader} for a header that does not verify. */
  static final long INVALID_HEADER = -1;

  private final SegmentFiles files;
  private final Manifest manifest;
  private final ByteBuffer window;
  private final int readAheadBytes;
  private final PositionedChecksum checksum = new PositionedChecksum();
  private final byte[] intBytes = new byte[Integer.BYTES];
  private final ByteBuffer intView = ByteBuffer.wrap(intBytes);
  private long windowPosition;
  private long position;
  private long minReadEndPosition;
  private long[] invertedBits = {};

  RecordReader(SegmentFiles files, ByteBuffer window, int readAheadBytes) {
    this.files = files;
    this.manifest = files.getManifest();
    this.window = window.limit(0);
    this.readAheadBytes = readAheadBytes;
  }

  /** Returns the position after the header or record that was read last. */
  long getPosition() {
    return position;
  }

  /** Makes later reads invert the bits at {@code bitPositions}, counted from the log's start. */
  void setInvertedBits(long... bitPositions) {
    invertedBits = bitPositions;
  }

  long readStamp(long sectorPosition) throws IOException {
    return window.getLong(loadWindow(sectorPosition, WalFormat.STAMP_BYTES));
  }

  /** Returns the position after the batch's last record, or {@link #INVALID_HEADER}. */
  long readBatchHeader(long batchPosition) throws IOException {
    position = batchPosition;
    int sizeBytes = readInt();
    checksum.reset(batchPosition, sizeBytes);
    long endPosition = batchPosition + sizeBytes;
    boolean valid =
        readInt() == checksum.getValue()
            && endPosition >= position
            && endPosition <= manifest.getEndPosition();
    return valid ? endPosition : INVALID_HEADER;
  }

  /** Returns a record's payload, or null if it fails its checksum or passes {@code endPosition}. */
  @Nullable ByteString readRecord(long recordPosition, long endPosition) throws IOException {
    DecodedRecord record = decodeRecord(recordPosition, endPosition);
    return record != null && record.isIntact() ? record.payload() : null;
  }

  /** Returns a record even if it fails its checksum, or null if it passes {@code endPosition}. */
  @Nullable DecodedRecord decodeRecord(long recordPosition, long endPosition) throws IOException {
    position = recordPosition;
    if (getPositionAfter(Integer.BYTES) > endPosition) {
      return null;
    }
    int sizeBytes = readInt();
    if (sizeBytes < 0
        || sizeBytes > WalFormat.MAX_RECORD_BYTES
        || getPositionAfter(sizeBytes + Integer.BYTES) > endPosition) {
      return null;
    }
    byte[] payload = new byte[sizeBytes];
    readBytes(payload);
    checksum.reset(recordPosition, sizeBytes);
    checksum.update(payload, 0, sizeBytes);
    return new DecodedRecord(
        recordPosition, UnsafeByteOperations.unsafeWrap(payload), readInt() ^ checksum.getValue());
  }

  /** Returns unverified data. A disk read continues to {@code readEndPosition} if that fits. */
  byte[] readData(long startPosition, int length, long readEndPosition) throws IOException {
    position = startPosition;
    minReadEndPosition = readEndPosition;
    byte[] data = new byte[length];
    readBytes(data);
    return data;
  }

  /** Returns where the cursor would be after {@code dataBytes} and the stamps among them. */
  private long getPositionAfter(int dataBytes) {
    return WalFormat.getPositionAfter(position, dataBytes, manifest.sectorBytes());
  }

  private int readInt() throws IOException {
    readBytes(intBytes);
    return intView.getInt(0);
  }

  private void readBytes(byte[] destination) throws IOException {
    int sectorBytes = manifest.sectorBytes();
    int copiedBytes = 0;
    while (copiedBytes < destination.length) {
      if ((position & (sectorBytes - 1)) == 0) {
        position += WalFormat.STAMP_BYTES;
      }
      int remainingBytes = destination.length - copiedBytes;
      int chunkBytes = Math.min(remainingBytes, sectorBytes - (int) (position & (sectorBytes - 1)));
      window.get(loadWindow(position, remainingBytes), destination, copiedBytes, chunkBytes);
      for (long bit : invertedBits) {
        long offset = bit / Byte.SIZE - position;
        if (offset >= 0 && offset < chunkBytes) {
          destination[copiedBytes + (int) offset] ^= (byte) (1 << (bit % Byte.SIZE));
        }
      }
      copiedBytes += chunkBytes;
      position += chunkBytes;
    }
  }

  /** Ensures that the window holds the block of {@code target}; returns the index of the target. */
  private int loadWindow(long target, int expectedBytes) throws IOException {
    if (target < windowPosition || target >= windowPosition + window.limit()) {
      Segment segment = manifest.findSegment(target);
      long endPosition =
          Math.min(
              WalFormat.alignUp(
                  Math.max(target + expectedBytes + readAheadBytes, minReadEndPosition),
                  manifest.blockBytes()),
              segment.getEndPosition());
      windowPosition = WalFormat.alignDown(target, manifest.blockBytes());
      window.clear().limit((int) Math.min(window.capacity(), endPosition - windowPosition));
      try {
        files.readBlocks(segment, windowPosition, window);
      } catch (IOException e) {
        window.limit(0);
        throw e;
      }
    }
    return (int) (target - windowPosition);
  }
}
