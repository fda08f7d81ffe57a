package dev.tiller.storage.checkpoint;

import com.google.protobuf.ByteString;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Blocking reads of rows ordered by unsigned lexicographic key. Every range includes {@code
 * startKey} and excludes {@code endKey}.
 */
public interface CheckpointReader {
  /** Returns the value of each key, in the order of {@code keys}, with null for an absent key. */
  List<@Nullable ByteString> multiGet(List<ByteString> keys);

  /**
   * Returns the first rows of a range. The scan stops after {@code maxRows} rows, or after the row
   * with which keys and values reach {@code maxBytes}. Both limits must be positive.
   */
  ScanResult scan(ByteString startKey, ByteString endKey, int maxRows, long maxBytes);

  /**
   * Like the other overload, and runs {@code onProgress} after each row. The default reports no
   * progress.
   */
  default ScanResult scan(
      ByteString startKey, ByteString endKey, int maxRows, long maxBytes, Runnable onProgress) {
    return scan(startKey, endKey, maxRows, maxBytes);
  }
}
