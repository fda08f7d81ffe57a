package dev.tiller.storage.wal;

import dev.tiller.storage.CorruptionException;
import dev.tiller.storage.StorageException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;

/**
 * The durable list of a log's segments, which makes a missing segment detectable.
 *
 * @param replayPosition the position of the batch at which replay starts
 * @param segments contiguous and in position order, including those not yet written
 */
record Manifest(int sectorBytes, int blockBytes, long replayPosition, List<Segment> segments) {
  static final String FILE_NAME = "manifest";

  private static final int MAGIC = 0x5457414C; // "TWAL"
  private static final int HEADER_BYTES = 4 * Integer.BYTES + Long.BYTES;
  private static final int ENTRY_BYTES = 2 * Long.BYTES + Integer.BYTES;

  /** The first position is not zero, because zero is the stamp of a sector never written. */
  static Manifest createEmpty(WalSettings settings) {
    return new Manifest(
        settings.sectorBytes(), settings.blockBytes(), settings.blockBytes(), List.of());
  }

  static Manifest decode(byte[] bytes) {
    int contentBytes = bytes.length - Integer.BYTES;
    ByteBuffer buffer = ByteBuffer.wrap(bytes);
    if (contentBytes < HEADER_BYTES
        || buffer.getInt(contentBytes) != computeChecksum(bytes, contentBytes)
        || buffer.getInt() != MAGIC) {
      throw new CorruptionException("WAL manifest of " + bytes.length + " bytes is damaged");
    }
    int version = buffer.getInt();
    if (version != WalFormat.VERSION) {
      throw new StorageException(
          "WAL has format version " + version + "; this release reads " + WalFormat.VERSION);
    }
    int sectorBytes = buffer.getInt();
    int blockBytes = buffer.getInt();
    long replayPosition = buffer.getLong();
    List<Segment> segments = new ArrayList<>();
    while (buffer.position() + ENTRY_BYTES <= contentBytes) {
      segments.add(new Segment(buffer.getLong(), buffer.getLong(), buffer.getInt()));
    }
    return new Manifest(sectorBytes, blockBytes, replayPosition, List.copyOf(segments));
  }

  byte[] encode() {
    byte[] bytes = new byte[HEADER_BYTES + segments.size() * ENTRY_BYTES + Integer.BYTES];
    ByteBuffer buffer = ByteBuffer.wrap(bytes);
    buffer.putInt(MAGIC).putInt(WalFormat.VERSION).putInt(sectorBytes).putInt(blockBytes);
    buffer.putLong(replayPosition);
    for (Segment segment : segments) {
      buffer.putLong(segment.fileId()).putLong(segment.startPosition()).putInt(segment.sizeBytes());
    }
    buffer.putInt(computeChecksum(bytes, buffer.position()));
    return bytes;
  }

  Manifest withSegments(long newReplayPosition, List<Segment> newSegments) {
    return new Manifest(sectorBytes, blockBytes, newReplayPosition, List.copyOf(newSegments));
  }

  /** Returns the position before which records were discarded, or zero if none were. */
  long getReleasedPosition() {
    return replayPosition == blockBytes ? 0 : replayPosition;
  }

  long getEndPosition() {
    return segments.isEmpty() ? replayPosition : segments.get(segments.size() - 1).getEndPosition();
  }

  long getAllocatedBytes() {
    return segments.isEmpty() ? 0 : getEndPosition() - segments.get(0).startPosition();
  }

  /** Returns whether a batch reaches the end of the segment in which it starts. */
  boolean fillsSegment(long startPosition, long endPosition) {
    return findSegment(startPosition).getEndPosition() <= endPosition;
  }

  Segment findSegment(long position) {
    if (position >= replayPosition) {
      for (Segment segment : segments) {
        if (position < segment.getEndPosition()) {
          return segment;
        }
      }
    }
    throw new CorruptionException("no WAL segment holds position " + position);
  }

  private static int computeChecksum(byte[] bytes, int length) {
    CRC32C crc = new CRC32C();
    crc.update(bytes, 0, length);
    return (int) crc.getValue();
  }
}
