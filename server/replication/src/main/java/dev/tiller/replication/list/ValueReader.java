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
 */
public record ValueReader(PayloadSource log, Runnable onDamage) {
  /** For rows that have their values. */
  public static final ValueReader NONE =
      new ValueReader(
          (ranges, onProgress) -> {
            throw new IllegalStateException("there is no WAL for " + ranges);
          },
          () -> {});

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
    if (ValueReference.computeChecksum(ByteBuffer.wrap(content)) != reference.checksum()) {
      throw reportDamage(reference, "fails its checksum");
    }
    return UnsafeByteOperations.unsafeWrap(content);
  }
}
