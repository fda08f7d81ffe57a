package dev.tiller.storage.wal;

import com.google.common.collect.Iterables;
import dev.tiller.storage.CorruptionException;
import dev.tiller.storage.StorageException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The durable list of a log's segments, which makes a missing segment detectable.
 *
 * @param replayPosition the position of the batch at which replay starts
 * @param archivedSegments in position order; they precede {@code replayPosition}, and are kept for
 *     their {@link SegmentReferences references}
 * @param segments contiguous and in position order, including those not yet written
 */
record Manifest(
    int sectorBytes,
    int blockBytes,
    long replayPosition,
    List<Segment> archivedSegments,
    List<Segment> segments) {
  static final String FILE_NAME = "manifest";

  private static final int MAGIC = 0x5457414C; // "TWAL"
  private static final int HEADER_BYTES = 4 * Integer.BYTES + Long.BYTES;
  private static final int ENTRY_BYTES = 2 * Long.BYTES + Integer.BYTES;

  /** The first position is not zero, because zero is the stamp of a sector never written. */
  static Manifest createEmpty(WalSettings settings) {
    return new Manifest(
        settings.sectorBytes(), settings.blockBytes(), settings.blockBytes(), List.of(), List.of());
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
    List<Segment> archivedSegments = new ArrayList<>();
    List<Segment> segments = new ArrayList<>();
    while (buffer.position() + ENTRY_BYTES <= contentBytes) {
      Segment segment = new Segment(buffer.getLong(), buffer.getLong(), buffer.getInt());
      (segment.getEndPosition() <= replayPosition ? archivedSegments : segments).add(segment);
    }
    return new Manifest(
        sectorBytes,
        blockBytes,
        replayPosition,
        List.copyOf(archivedSegments),
        List.copyOf(segments));
  }

  byte[] encode() {
    int segmentCount = archivedSegments.size() + segments.size();
    byte[] bytes = new byte[HEADER_BYTES + segmentCount * ENTRY_BYTES + Integer.BYTES];
    ByteBuffer buffer = ByteBuffer.wrap(bytes);
    buffer.putInt(MAGIC).putInt(WalFormat.VERSION).putInt(sectorBytes).putInt(blockBytes);
    buffer.putLong(replayPosition);
    for (Segment segment : listAllSegments()) {
      buffer.putLong(segment.fileId()).putLong(segment.startPosition()).putInt(segment.sizeBytes());
    }
    buffer.putInt(computeChecksum(bytes, buffer.position()));
    return bytes;
  }

  Manifest withSegments(List<Segment> newSegments) {
    return withReplayPosition(replayPosition, archivedSegments, newSegments);
  }

  Manifest withReplayPosition(long position, List<Segment> newArchived, List<Segment> newSegments) {
    return new Manifest(
        sectorBytes, blockBytes, position, List.copyOf(newArchived), List.copyOf(newSegments));
  }

  Iterable<Segment> listAllSegments() {
    return Iterables.concat(archivedSegments, segments);
  }

  /** Returns the position before which records were discarded, or zero if none were. */
  long getReleasedPosition() {
    return replayPosition == blockBytes ? 0 : replayPosition;
  }

  long getEndPosition() {
    return segments.isEmpty() ? replayPosition : segments.get(segments.size() - 1).getEndPosition();
  }

  long getArchivedBytes() {
    return archivedSegments.stream().mapToLong(Segment::sizeBytes).sum();
  }

  /** Returns the size of the segments that are not archived. */
  long getAllocatedBytes() {
    return segments.isEmpty() ? 0 : getEndPosition() - segments.get(0).startPosition();
  }

  /** Returns whether a batch reaches the end of the segment in which it starts. */
  boolean fillsSegment(long startPosition, long endPosition) {
    return findSegment(startPosition).getEndPosition() <= endPosition;
  }

  Segment findSegment(long position) {
    Segment segment = searchSegment(position);
    if (segment == null) {
      throw new CorruptionException("no WAL segment holds position " + position);
    }
    return segment;
  }

  /** Returns the segments of {@code range}, up to the first that is missing. */
  List<Segment> listSegments(PayloadRange range) {
    List<Segment> found = new ArrayList<>(1);
    long endPosition = range.getEndPosition(sectorBytes);
    Segment segment = searchSegment(range.getStartPosition(sectorBytes));
    while (segment != null) {
      found.add(segment);
      segment =
          segment.getEndPosition() < endPosition ? searchSegment(segment.getEndPosition()) : null;
    }
    return found;
  }

  boolean containsSegment(Segment segment) {
    return segment.equals(searchSegment(segment.startPosition()));
  }

  boolean isArchived(Segment segment) {
    return segment.getEndPosition() <= replayPosition && containsSegment(segment);
  }

  boolean containsRange(PayloadRange range) {
    List<Segment> found = listSegments(range);
    return !found.isEmpty()
        && found.get(found.size() - 1).getEndPosition() >= range.getEndPosition(sectorBytes);
  }

  private @Nullable Segment searchSegment(long position) {
    boolean isArchived = segments.isEmpty() || position < segments.get(0).startPosition();
    List<Segment> candidates = isArchived ? archivedSegments : segments;
    int lowIndex = 0;
    int endIndex = candidates.size();
    while (lowIndex < endIndex) {
      int middleIndex = (lowIndex + endIndex) >>> 1;
      Segment segment = candidates.get(middleIndex);
      if (position < segment.startPosition()) {
        endIndex = middleIndex;
      } else if (position >= segment.getEndPosition()) {
        lowIndex = middleIndex + 1;
      } else {
        return segment;
      }
    }
    return null;
  }

  private static int computeChecksum(byte[] bytes, int length) {
    CRC32C crc = new CRC32C();
    crc.update(bytes, 0, length);
    return (int) crc.getValue();
  }
}
