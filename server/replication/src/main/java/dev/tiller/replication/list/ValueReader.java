package dev.tiller.replication.list;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.tiller.storage.CorruptionException;
import dev.tiller.storage.wal.PayloadRange;
import dev.tiller.storage.wal.PayloadSource;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads the values that rows have in the WAL. Methods block. Thread-safe.
 *
 * @param onDamage runs before a {@link CorruptionException} for a damaged or missing value
 * @param correctsBit whether a value with one flipped bit is corrected. Other damage can pass for
 *     that, so the caller must confirm the values.
 */
public record ValueReader(PayloadSource log, Runnable onDamage, boolean correctsBit) {
  private static final int CRC32C_POLYNOMIAL = 0x82F63B78;

  /** For rows that have their values. */
  public static final ValueReader NONE =
      new ValueReader(
          (ranges, onProgress) -> {
            throw new IllegalStateException("there is no WAL for " + ranges);
          },
          () -> {});

  public ValueReader(PayloadSource log, Runnable onDamage) {
    this(log, onDamage, /* correctsBit= */ false);
  }

  /** Returns the value of each row, or null where the WAL no longer has its segment. */
  public List<@Nullable ByteString> readValues(List<ListRow> rows, Runnable onProgress) {
    List<PayloadRange> ranges = new ArrayList<>(rows.size());
    for (ListRow row : rows) {
      if (row.reference() != null) {
        ranges.add(row.reference().range());
      }
    }
    Iterator<byte @Nullable []> contents =
        ranges.isEmpty()
            ? Collections.emptyIterator()
            : log.readRanges(ranges, onProgress).iterator();
    List<@Nullable ByteString> values = new ArrayList<>(rows.size());
    for (ListRow row : rows) {
      values.add(
          row.reference() == null ? row.value() : verifyValue(contents.next(), row.reference()));
    }
    return values;
  }

  CorruptionException reportDamage(ValueReference reference, String reason) {
    onDamage.run();
    return new CorruptionException(
        "the value at offset %d of the WAL record at position %d %s"
            .formatted(reference.range().offset(), reference.range().recordPosition(), reason));
  }

  private @Nullable ByteString verifyValue(byte @Nullable [] content, ValueReference reference) {
    if (content == null) {
      return null;
    }
    int syndrome = ValueReference.computeChecksum(ByteBuffer.wrap(content)) ^ reference.checksum();
    if (syndrome != 0 && !(correctsBit && correctBit(content, syndrome))) {
      throw reportDamage(reference, "fails its checksum");
    }
    return UnsafeByteOperations.unsafeWrap(content);
  }

  /** Flips the bit that changes the checksum by {@code syndrome}, if there is one. */
  private static boolean correctBit(byte[] content, int syndrome) {
    int change = 1;
    for (long bit = (long) content.length * Byte.SIZE - 1; bit >= 0; bit--) {
      change = (change >>> 1) ^ (change & 1) * CRC32C_POLYNOMIAL;
      if (change == syndrome) {
        content[(int) (bit / Byte.SIZE)] ^= (byte) (1 << (bit % Byte.SIZE));
        return true;
      }
    }
    return false;
  }
}
