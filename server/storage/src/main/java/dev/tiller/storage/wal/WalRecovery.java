package dev.tiller.storage.wal;

import dev.tiller.storage.CorruptionException;
import dev.tiller.storage.file.BlockFile;
import dev.tiller.storage.file.FileSystem;
import dev.tiller.storage.wal.RecordReader.DecodedRecord;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Replays a log and classifies each batch that does not verify.
 *
 * <p>A batch is written only after its predecessor is durable, and a sector is written atomically.
 * The batch is therefore torn only if one of its sectors lacks its stamp and no later batch exists.
 * Every other mismatch is corruption, even in the last batch. A corrupt batch is never overwritten.
 */
final class WalRecovery {
  /**
   * The recovered extent of a log.
   *
   * @param replayCandidates the first batch position at or after the end of each filled segment
   */
  record Result(long endPosition, List<Long> replayCandidates) {}

  private static final Logger LOG = LoggerFactory.getLogger(WalRecovery.class);

  /** Direct reads have no kernel read-ahead, so replay issues larger requests than the writer. */
  private static final int WINDOW_BUFFER_COUNT = 4;

  private final WalSettings settings;
  private final FileSystem fileSystem;
  private final SegmentFiles files;
  private final Manifest manifest;
  private final RecordReader reader;
  private long tornEndPosition;

  /** The position of the last batch if it is intact, and otherwise the end of the log. */
  private long rewritePosition;

  WalRecovery(WalSettings settings, FileSystem fileSystem, SegmentFiles files) {
    this.settings = settings;
    this.fileSystem = fileSystem;
    this.files = files;
    this.manifest = files.getManifest();
    int windowBytes = WINDOW_BUFFER_COUNT * settings.bufferBytes();
    this.reader = new RecordReader(files, fileSystem.allocateBuffer(windowBytes), windowBytes);
  }

  /** Passes the records of every complete batch to {@code handler}, and then erases a torn one. */
  Result replay(RecordHandler handler, EndMarker endMarker) throws IOException {
    // A killed process may have left a complete batch that is readable but not yet durable.
    for (Segment segment : manifest.segments()) {
      files.getFile(segment).sync();
    }
    Result result = readRecords(handler);
    long position = result.endPosition();
    endMarker.verifyEnd(position, handler);
    handler.onReplayEnded(manifest.getReleasedPosition(), position);
    rewriteRange(rewritePosition, position);
    // The next batch gets the same stamp, so leftovers would make a second tear look like
    // corruption.
    if (tornEndPosition > position) {
      LOG.info("Discarding a torn WAL batch at positions {} to {}", position, tornEndPosition);
      eraseRange(position, tornEndPosition);
    }
    return result;
  }

  /** Passes the records of every complete batch to {@code handler}, and changes no file. */
  Result readRecords(RecordHandler handler) throws IOException {
    List<Long> replayCandidates = new ArrayList<>();
    long position = manifest.replayPosition();
    rewritePosition = position;
    while (position < manifest.getEndPosition()) {
      List<DecodedRecord> records = new ArrayList<>();
      long nextPosition;
      try {
        nextPosition = readBatch(position, records);
        rewritePosition = nextPosition == position ? rewritePosition : position;
      } catch (CorruptionException damage) {
        handler.onDamagedBatch(damage);
        records.clear();
        nextPosition = new BatchSalvage(manifest, reader, handler).salvageBatch(position);
        rewritePosition = nextPosition;
      }
      if (nextPosition == position) {
        break;
      }
      records.forEach(record -> handler.onRecord(record.position(), record.payload()));
      if (manifest.fillsSegment(position, nextPosition)) {
        replayCandidates.add(nextPosition);
      }
      position = nextPosition;
    }
    return new Result(position, replayCandidates);
  }

  /** Returns the position of the next batch, or {@code position} if the log ends there. */
  private long readBatch(long position, List<DecodedRecord> records) throws IOException {
    if (reader.readStamp(position) == WalFormat.UNREADABLE_STAMP) {
      throw createCorruption(position, "is unreadable");
    }
    long recordsEnd = reader.readBatchHeader(position);
    boolean hasHeader = recordsEnd != RecordReader.INVALID_HEADER;
    if (hasHeader != (reader.readStamp(position) == position)) {
      throw createCorruption(position, "has a damaged header");
    }
    if (!hasHeader) {
      tornEndPosition = findTornEnd(position, position + settings.blockBytes());
      return position;
    }
    long nextPosition = WalFormat.alignUp(recordsEnd, settings.blockBytes());
    while (reader.getPosition() < recordsEnd) {
      DecodedRecord record = reader.decodeRecord(reader.getPosition(), recordsEnd);
      if (record == null || !record.isIntact()) {
        requireUnwrittenSector(position, recordsEnd);
        tornEndPosition = findTornEnd(position, nextPosition);
        return position;
      }
      records.add(record);
    }
    return nextPosition;
  }

  private void requireUnwrittenSector(long batchPosition, long recordsEnd) throws IOException {
    for (long sector = batchPosition; sector < recordsEnd; sector += settings.sectorBytes()) {
      long stamp = reader.readStamp(sector);
      if (stamp != batchPosition && stamp != WalFormat.UNREADABLE_STAMP) {
        return;
      }
    }
    throw createCorruption(batchPosition, "was completely written but fails its checksum");
  }

  /** Verifies that no batch follows {@code batchPosition}, and returns the end of its blocks. */
  private long findTornEnd(long batchPosition, long knownEndPosition) throws IOException {
    long segmentEnd = manifest.findSegment(knownEndPosition - 1).getEndPosition();
    // Damage can span the end of one segment and the start of the next.
    long scanEnd =
        segmentEnd < manifest.getEndPosition()
            ? manifest.findSegment(segmentEnd).getEndPosition()
            : segmentEnd;
    long tornEnd = batchPosition;
    for (long sector = batchPosition; sector < scanEnd; sector += settings.sectorBytes()) {
      long stamp = reader.readStamp(sector);
      requireNoLaterWrite(batchPosition, segmentEnd, sector, stamp);
      if (stamp == batchPosition) {
        tornEnd = WalFormat.alignUp(sector + 1, settings.blockBytes());
      }
    }
    RecordReader blockReader =
        new RecordReader(files, fileSystem.allocateBuffer(settings.blockBytes()), 0);
    for (Segment segment : manifest.segments()) {
      long sector = segment.startPosition();
      if (sector >= scanEnd) {
        requireNoLaterWrite(batchPosition, segmentEnd, sector, blockReader.readStamp(sector));
      }
    }
    return tornEnd;
  }

  private void requireNoLaterWrite(long batchPosition, long segmentEnd, long sector, long stamp) {
    if (stamp == batchPosition && sector >= segmentEnd) {
      throw createCorruption(batchPosition, "has no header but continues at " + sector);
    }
    if (stamp > batchPosition && stamp <= sector && stamp % settings.blockBytes() == 0) {
      throw createCorruption(batchPosition, "is damaged and precedes the batch at " + stamp);
    }
  }

  /**
   * Writes the last batch again, unchanged. After a failed sync, Linux keeps its pages readable but
   * marks them clean, so no later sync would make them durable.
   */
  private void rewriteRange(long startPosition, long endPosition) throws IOException {
    ByteBuffer buffer = fileSystem.allocateBuffer(settings.bufferBytes());
    long position = startPosition;
    while (position < endPosition) {
      Segment segment = manifest.findSegment(position);
      BlockFile file = files.getFile(segment);
      long partEnd = Math.min(endPosition, segment.getEndPosition());
      while (position < partEnd) {
        int length = (int) Math.min(buffer.capacity(), partEnd - position);
        file.read(buffer.clear().limit(length), position - segment.startPosition());
        file.write(buffer.clear().limit(length), position - segment.startPosition());
        position += length;
      }
      file.sync();
    }
  }

  /** Erases the last segment first, so that after a crash the header still gives the extent. */
  private void eraseRange(long startPosition, long endPosition) throws IOException {
    ByteBuffer zeros = fileSystem.allocateBuffer(settings.bufferBytes());
    long partEnd = endPosition;
    while (partEnd > startPosition) {
      Segment segment = manifest.findSegment(partEnd - 1);
      long partStart = Math.max(startPosition, segment.startPosition());
      files.writeZeros(segment, partStart, partEnd, zeros);
      files.getFile(segment).sync();
      partEnd = partStart;
    }
  }

  private CorruptionException createCorruption(long batchPosition, String reason) {
    Segment segment = manifest.findSegment(batchPosition);
    long offset = batchPosition - segment.startPosition();
    return new CorruptionException(
        "WAL batch at position %d (%s, offset %d) %s"
            .formatted(batchPosition, segment.getFileName(), offset, reason));
  }
}
