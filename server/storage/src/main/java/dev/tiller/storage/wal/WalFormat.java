package dev.tiller.storage.wal;

/**
 * Constants of the on-disk format, which {@code docs/internals/storage.md} specifies.
 *
 * <pre>
 * sector = stamp:int64 data                   stamp is the position of the sector's batch
 * batch  = size:int32 checksum:int32 record*  in the data of consecutive sectors, padded to a block
 * record = size:int32 payload checksum:int32
 * </pre>
 */
final class WalFormat {
  static final int VERSION = 1;
  static final int STAMP_BYTES = Long.BYTES;
  static final int BATCH_HEADER_BYTES = 2 * Integer.BYTES;
  static final int MAX_RECORD_BYTES = 256 << 20;
  static final int MAX_BATCH_BYTES = 1 << 30;

  /** No sector is written with this stamp. Readers see it in each sector of an unreadable block. */
  static final long UNREADABLE_STAMP = -1;

  private WalFormat() {}

  /**
   * Returns the position after {@code dataBytes} from {@code position} and the stamps among them.
   */
  static long getPositionAfter(long position, long dataBytes, int sectorBytes) {
    int dataBytesPerSector = sectorBytes - STAMP_BYTES;
    long overflowBytes = Math.max(0, dataBytes - (-position & (sectorBytes - 1)));
    long stampCount = (overflowBytes + dataBytesPerSector - 1) / dataBytesPerSector;
    return position + dataBytes + stampCount * STAMP_BYTES;
  }

  static long alignDown(long position, int unitBytes) {
    return position - position % unitBytes;
  }

  static long alignUp(long position, int unitBytes) {
    return alignDown(position + unitBytes - 1, unitBytes);
  }
}
