package dev.tiller.storage.wal;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads parts of records, including released ones whose segments are referenced. */
public interface PayloadSource {
  /**
   * Returns the bytes of each range, or null where the log no longer has them. It blocks, and
   * verifies no checksum. Ranges that are close in the log share disk reads, in any order. {@code
   * onProgress} runs after each range.
   */
  List<byte @Nullable []> readRanges(List<PayloadRange> ranges, Runnable onProgress);
}
