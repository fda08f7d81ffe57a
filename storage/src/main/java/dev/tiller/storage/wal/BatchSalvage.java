package dev.tiller.storage.wal;

import com.google.protobuf.ByteString;
import dev.tiller.storage.wal.RecordReader.DecodedRecord;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * Replays what verifies of a corrupt batch, reports what does not, and finds the next batch.
 *
 * <p>A flipped bit in a size, or in the fields that tell whose record it is, would cast doubt on
 * far more than that record. Such a bit is therefore searched for until the checksum matches. The
 * corrected record is still only reported as damaged.
 */
final class BatchSalvage {
  /** Decodes something, and returns null unless its checksum matches. */
  private interface Decoder<T> {
    @Nullable T decode() throws IOException;
  }

  /** Covers the size of a record, the leading fields of its payload and the stamps among them. */
  private static final int SEARCHED_BYTES = 64;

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
    Long recordsEnd = readHeader(position);
    if (recordsEnd == null) {
      recordsEnd = decodeWithOneBitInverted(position, () -> readHeader(position));
    }
    long endPosition = recordsEnd != null ? recordsEnd : findEndOfDamage(position);
    if (!replayRecords(endPosition) || recordsEnd == null) {
      handler.onRecordsLost(endPosition);
    }
    return WalFormat.alignUp(endPosition, manifest.blockBytes());
  }

  private @Nullable Long readHeader(long position) throws IOException {
    long recordsEnd = reader.readBatchHeader(position);
    return recordsEnd == RecordReader.INVALID_HEADER ? null : recordsEnd;
  }

  /** Returns whether every record was found. */
  private boolean replayRecords(long endPosition) throws IOException {
    while (reader.getPosition() < endPosition) {
      long position = reader.getPosition();
      ByteString payload = reader.readRecord(position, endPosition);
      if (payload != null) {
        handler.onRecord(position, payload);
        continue;
      }
      payload = readDamagedRecord(position, endPosition);
      if (payload == null) {
        return false;
      }
      handler.onDamagedRecord(position, payload);
    }
    return true;
  }

  /** An uncorrected size is trusted only if it leads to an intact record or to the batch's end. */
  private @Nullable ByteString readDamagedRecord(long position, long endPosition)
      throws IOException {
    ByteString corrected =
        decodeWithOneBitInverted(position, () -> reader.readRecord(position, endPosition));
    if (corrected != null) {
      return corrected;
    }
    boolean isSizeTrusted =
        reader.decodeRecord(position, endPosition) != null
            && (reader.getPosition() == endPosition
                || reader.readRecord(reader.getPosition(), endPosition) != null);
    DecodedRecord record = isSizeTrusted ? reader.decodeRecord(position, endPosition) : null;
    return record == null ? null : record.payload();
  }

  private <T> @Nullable T decodeWithOneBitInverted(long position, Decoder<T> decoder)
      throws IOException {
    T result = null;
    for (int bitIndex = 0; bitIndex < SEARCHED_BYTES * Byte.SIZE && result == null; bitIndex++) {
      reader.setInvertedBits(position + bitIndex / Byte.SIZE, 1 << (bitIndex % Byte.SIZE));
      result = decoder.decode();
    }
    reader.setInvertedBits(position, 0);
    return result;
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
