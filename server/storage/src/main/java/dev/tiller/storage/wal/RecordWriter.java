package dev.tiller.storage.wal;

import java.nio.ByteBuffer;

/** Fills reserved space of a batch, stamping each sector that starts in it. Not thread-safe. */
final class RecordWriter {
  private final int sectorBytes;
  private final int bufferBytes;
  private final PositionedChecksum checksum = new PositionedChecksum();
  private final ByteBuffer intBytes = ByteBuffer.allocate(Integer.BYTES);
  private final ByteBuffer padding;

  RecordWriter(WalSettings settings) {
    sectorBytes = settings.sectorBytes();
    bufferBytes = settings.bufferBytes();
    padding = ByteBuffer.allocate(settings.blockBytes());
  }

  /** Writes a record whose payload is the remaining bytes of {@code header} and {@code body}. */
  void writeRecord(OpenBatch batch, long position, ByteBuffer header, ByteBuffer body) {
    int payloadBytes = header.remaining() + body.remaining();
    int offset = writeInt(batch, (int) (position - batch.getStartPosition()), payloadBytes);
    offset = writeBytes(batch, offset, header);
    offset = writeBytes(batch, offset, body);
    checksum.reset(position, payloadBytes);
    checksum.update(header);
    checksum.update(body);
    writeInt(batch, offset, checksum.getValue());
  }

  void writeHeaderAndPadding(OpenBatch batch, long dataEndPosition, long endPosition) {
    int sizeBytes = Math.toIntExact(dataEndPosition - batch.getStartPosition());
    checksum.reset(batch.getStartPosition(), sizeBytes);
    writeInt(batch, writeInt(batch, 0, sizeBytes), checksum.getValue());
    int gapBytes = (int) (endPosition - dataEndPosition);
    writeBytes(
        batch, sizeBytes, padding.limit(gapBytes - gapBytes / sectorBytes * WalFormat.STAMP_BYTES));
  }

  private int writeInt(OpenBatch batch, int offset, int value) {
    return writeBytes(batch, offset, intBytes.putInt(0, value));
  }

  /** Copies {@code source} to {@code offset} in the batch, and returns the offset after it. */
  private int writeBytes(OpenBatch batch, int offset, ByteBuffer source) {
    int bufferIndex = offset / bufferBytes;
    int targetIndex = offset % bufferBytes;
    int sourceIndex = source.position();
    while (sourceIndex < source.limit()) {
      if (targetIndex == bufferBytes) {
        bufferIndex++;
        targetIndex = 0;
      }
      ByteBuffer target = batch.getBuffer(bufferIndex);
      if ((targetIndex & (sectorBytes - 1)) == 0) {
        target.putLong(targetIndex, batch.getStartPosition());
        targetIndex += WalFormat.STAMP_BYTES;
      }
      int byteCount = Math.min(source.limit() - sourceIndex, -targetIndex & (sectorBytes - 1));
      target.put(targetIndex, source, sourceIndex, byteCount);
      targetIndex += byteCount;
      sourceIndex += byteCount;
    }
    return bufferIndex * bufferBytes + targetIndex;
  }
}
