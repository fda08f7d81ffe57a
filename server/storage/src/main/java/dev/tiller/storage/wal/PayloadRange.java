package dev.tiller.storage.wal;

/** The {@code length} bytes from {@code offset} in the payload of one record. */
public record PayloadRange(long recordPosition, int offset, int length) {
  /** Returns the position of the first byte, or of the stamp that precedes it. */
  long getStartPosition(int sectorBytes) {
    return WalFormat.getPositionAfter(recordPosition, (long) Integer.BYTES + offset, sectorBytes);
  }

  long getEndPosition(int sectorBytes) {
    return WalFormat.getPositionAfter(getStartPosition(sectorBytes), length, sectorBytes);
  }
}
