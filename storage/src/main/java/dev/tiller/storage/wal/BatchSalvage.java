package dev.tiller.storage.wal;

import dev.tiller.storage.wal.RecordReader.DecodedRecord;
import java.io.IOException;

/** Replays what verifies of a corrupt batch, reports what does not, and finds the next batch. */
final class BatchSalvage {
  private final Manifest manifest;
  private final RecordReader reader;
  private final RecordHandler handler;

  BatchSalvage(Manifest manifest, RecordReader reader, RecordHandler handler) {
    this.manifest = manifest;
    this.reader = reader;
    this.handler = handler;
  }

  /** Returns the position at which replay, or else writing, continues. */
  long salvageBatch(long position) throws IOException {
    long recordsEnd = reader.readBatchHeader(position);
    boolean hasHeader = recordsEnd != RecordReader.INVALID_HEADER;
    long endPosition = hasHeader ? recordsEnd : findEndOfDamage(position);
    if (!replayRecords(endPosition) || !hasHeader) {
      handler.onRecordsLost(endPosition);
    }
    return WalFormat.alignUp(endPosition, manifest.blockBytes());
  }

  /**
   * Returns whether every record was found. The size of a damaged record is trusted only if it
   * leads to an intact record or to {@code endPosition}.
   */
  private boolean replayRecords(long endPosition) throws IOException {
    DecodedRecord damaged = null;
    while (reader.getPosition() < endPosition) {
      DecodedRecord record = reader.decodeRecord(reader.getPosition(), endPosition);
      if (record == null || (damaged != null && !record.isIntact())) {
        return false;
      }
      if (damaged != null) {
        handler.onDamagedRecord(damaged.position(), damaged.payload());
      }
      damaged = record.isIntact() ? null : record;
      if (record.isIntact()) {
        handler.onRecord(record.position(), record.payload());
      }
    }
    if (damaged != null) {
      handler.onDamagedRecord(damaged.position(), damaged.payload());
    }
    return true;
  }

  /** Returns the position of the next batch or, without one, the end of the written blocks. */
  private long findEndOfDamage(long position) throws IOException {
    int blockBytes = manifest.blockBytes();
    long endPosition = position + blockBytes;
    for (long sector = endPosition;
        sector < manifest.getEndPosition();
        sector += manifest.sectorBytes()) {
      long stamp = reader.readStamp(sector);
      if (stamp >= position && stamp <= sector && stamp % blockBytes == 0) {
        if (stamp == sector) {
          return sector;
        }
        endPosition = WalFormat.alignUp(sector + 1, blockBytes);
      }
    }
    return endPosition;
  }
}
