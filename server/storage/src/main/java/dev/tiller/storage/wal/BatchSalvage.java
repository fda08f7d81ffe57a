package dev.tiller.storage.wal;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import dev.tiller.storage.wal.RecordReader.DecodedRecord;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Replays what verifies of a corrupt batch, reports what does not, and finds the next batch.
 *
 * <p>A flipped bit in a size, or in the fields that tell whose record it is, would cast doubt on
 * far more than that record. Up to two such bits are therefore searched for until the checksum
 * matches. The corrected record is still only reported as damaged.
 */
final class BatchSalvage {
  /** Decodes something, and returns null if it is invalid. */
  private interface Decoder<T> {
    @Nullable T decode() throws IOException;
  }

  /** Covers the leading fields of a payload. */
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
      recordsEnd =
          searchInvertedBits(
              listDataBits(position, 0, WalFormat.BATCH_HEADER_BYTES), () -> readHeader(position));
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
      } else if (!reportDamagedRecord(position, endPosition)) {
        return false;
      }
    }
    return true;
  }

  /**
   * Returns whether the record's end is known. An uncorrected size is trusted only if it leads to
   * an intact record or to the batch's end.
   */
  private boolean reportDamagedRecord(long position, long endPosition) throws IOException {
    ByteString corrected =
        searchInvertedBits(
            listDataBits(position, 0, Integer.BYTES),
            () -> reader.readRecord(position, endPosition));
    if (corrected == null) {
      corrected = correctPayload(position, endPosition);
    }
    if (corrected != null) {
      handler.onDamagedRecord(position, corrected, true);
      return true;
    }
    boolean isSizeTrusted =
        reader.decodeRecord(position, endPosition) != null
            && (reader.getPosition() == endPosition
                || reader.readRecord(reader.getPosition(), endPosition) != null);
    DecodedRecord record = isSizeTrusted ? reader.decodeRecord(position, endPosition) : null;
    if (record == null) {
      return false;
    }
    // correctPayload has found no flipped bit in the prefix, so a single one lies after it.
    ByteString payload = record.payload();
    handler.onDamagedRecord(
        position, payload, PositionedChecksum.isSingleBitError(record.syndrome(), payload.size()));
    return true;
  }

  /** Returns the first result of {@code decoder} with one or two of {@code bits} inverted. */
  private <T> @Nullable T searchInvertedBits(long[] bits, Decoder<T> decoder) throws IOException {
    T result = null;
    for (int first = 0; first < bits.length && result == null; first++) {
      result = decodeWithInvertedBits(decoder, bits[first]);
      for (int second = 0; second < first && result == null; second++) {
        result = decodeWithInvertedBits(decoder, bits[first], bits[second]);
      }
    }
    return result;
  }

  /**
   * Like {@link #searchInvertedBits} for the leading bytes of a payload, but decodes the record
   * only once per bit. A CRC is linear, so inverting two bits has the XOR of their effects on the
   * syndrome.
   */
  private @Nullable ByteString correctPayload(long position, long endPosition) throws IOException {
    Decoder<DecodedRecord> decoder = () -> reader.decodeRecord(position, endPosition);
    DecodedRecord damaged = decoder.decode();
    if (damaged == null) {
      return null;
    }
    Map<Integer, Long> bitsByEffect = new HashMap<>();
    for (long bit : listDataBits(position, Integer.BYTES, SEARCHED_BYTES)) {
      DecodedRecord record = requireNonNull(decodeWithInvertedBits(decoder, bit));
      if (record.isIntact()) {
        return record.payload();
      }
      Long otherBit = bitsByEffect.get(record.syndrome());
      if (otherBit != null) {
        return decodeWithInvertedBits(
            () -> reader.readRecord(position, endPosition), bit, otherBit);
      }
      bitsByEffect.put(record.syndrome() ^ damaged.syndrome(), bit);
    }
    return null;
  }

  private <T> @Nullable T decodeWithInvertedBits(Decoder<T> decoder, long... bits)
      throws IOException {
    reader.setInvertedBits(bits);
    T result = decoder.decode();
    reader.setInvertedBits();
    return result;
  }

  /**
   * Returns the bits of {@code byteCount} bytes at {@code offset} after {@code position}, skipping
   * stamps.
   */
  private long[] listDataBits(long position, long offset, long byteCount) {
    return LongStream.iterate(position * Byte.SIZE, bit -> bit + 1)
        .filter(bit -> bit / Byte.SIZE % manifest.sectorBytes() >= WalFormat.STAMP_BYTES)
        .skip(offset * Byte.SIZE)
        .limit(byteCount * Byte.SIZE)
        .toArray();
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
