package dev.tiller.storage.wal;

import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/**
 * CRC32C of a position, a size and a payload. Positions are never reused, so data from a segment's
 * earlier generation does not verify. Not thread-safe.
 */
final class PositionedChecksum {
  /** The generator of CRC32C, with its lowest coefficient in the highest bit. */
  private static final int REFLECTED_POLYNOMIAL = 0x82f63b78;

  private final CRC32C crc = new CRC32C();
  private final byte[] prefix = new byte[Long.BYTES + Integer.BYTES];
  private final ByteBuffer prefixView = ByteBuffer.wrap(prefix);

  /**
   * Returns whether one flipped bit, in the stored checksum or in a payload of {@code sizeBytes},
   * explains {@code syndrome}, the XOR of the stored and the computed checksum.
   */
  static boolean isSingleBitError(int syndrome, int sizeBytes) {
    // Each step moves the flipped bit one position further from the payload's end.
    int effect = 1;
    for (long bitCount = (long) sizeBytes * Byte.SIZE; bitCount > 0; bitCount--) {
      effect = (effect >>> 1) ^ ((effect & 1) * REFLECTED_POLYNOMIAL);
      if (effect == syndrome) {
        return true;
      }
    }
    return Integer.bitCount(syndrome) == 1;
  }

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
