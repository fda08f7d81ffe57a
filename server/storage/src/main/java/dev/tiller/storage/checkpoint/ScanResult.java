package dev.tiller.storage.checkpoint;

import com.google.protobuf.ByteString;
import java.util.List;

/**
 * The first rows of a range, in key order.
 *
 * @param limitReached whether a limit ended the scan, so that the range may hold more rows
 */
public record ScanResult(List<KeyValue> rows, boolean limitReached) {
  private static final ByteString ZERO_BYTE = ByteString.copyFrom(new byte[1]);

  /** Returns the start key that continues the scan. Requires {@code limitReached}. */
  public ByteString getResumeKey() {
    return rows.get(rows.size() - 1).key().concat(ZERO_BYTE);
  }
}
