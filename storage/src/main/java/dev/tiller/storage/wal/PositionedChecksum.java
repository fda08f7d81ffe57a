package dev.tiller.storage.wal;

import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/**
 * CRC32C of a position, a size and a payload. Positions are never reused, so data from a segment's
 * earlier generation does not verify. Not thread-safe.
 */
final class PositionedChecksum {
  private final CRC32C crc = new CRC32C();
  private final byte[] prefix = new byte[Long.BYTES + Integer.BYTES];
  private final ByteBuffer prefixView = ByteBuffer.wrap(prefix);

  void reset(long position, int sizeBytes) {
    prefixView.putLong(0, position).putInt(Long.BYTES, sizeBytes);
    crc.reset();
    crc.update(prefix);
  }

  void update(byte[] bytes, int offset, int length) {
    crc.update(bytes, offset, length);
  }

  void update(ByteBuffer bytes) {
    crc.update(bytes);
  }

  int getValue() {
    return (int) crc.getValue();
  }
}
