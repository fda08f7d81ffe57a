package dev.tiller.replication.list;

import dev.tiller.storage.wal.PayloadRange;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/** Where this broker's WAL has a value, and the value's CRC32C. It never leaves the broker. */
public record ValueReference(PayloadRange range, int checksum) {
  public static int computeChecksum(ByteBuffer value) {
    CRC32C checksum = new CRC32C();
    checksum.update(value);
    return (int) checksum.getValue();
  }
}
