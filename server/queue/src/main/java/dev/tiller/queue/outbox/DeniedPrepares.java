package dev.tiller.queue.outbox;

import dev.tiller.protocol.wire.PositionRange;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;

/**
 * The prepares of one source that were above the watermark when a query fenced their issuer. They
 * are never stored, although later records raise the watermark past them. A source that is restored
 * from a copy may query them again.
 */
final class DeniedPrepares {
  /** Bounds a source's memory and row. */
  private static final int MAX_RANGE_COUNT = 16;

  private static final long MAX_ENCODED_RANGE_BYTES = 33;

  private final List<PositionRange> ranges = new ArrayList<>();

  /** Returns whether one of {@code ranges} has a position of {@code other}, with its issuer. */
  static boolean overlapsRange(List<PositionRange> ranges, PositionRange other) {
    return ranges.stream()
        .anyMatch(
            range ->
                range.getIssuerId() == other.getIssuerId()
                    && range.getFirstPosition() <= other.getLastPosition()
                    && range.getLastPosition() >= other.getFirstPosition());
  }

  private boolean containsRange(PositionRange subrange) {
    return ranges.stream()
        .anyMatch(
            range ->
                range.getIssuerId() == subrange.getIssuerId()
                    && range.getFirstPosition() <= subrange.getFirstPosition()
                    && range.getLastPosition() >= subrange.getLastPosition());
  }

  /** Adds {@code range} unless it is empty or known, and returns whether it was added. */
  boolean addRange(PositionRange range) {
    if (range.getFirstPosition() > range.getLastPosition() || containsRange(range)) {
      return false;
    }
    ranges.add(range);
    return true;
  }

  /**
   * Applies the limit separately to the ranges that {@code watermark} has reached, whose prepares
   * would otherwise count as stored, and to the others.
   */
  void evictOldestRanges(long watermark) {
    ranges.stream()
        .collect(Collectors.partitioningBy(range -> range.getFirstPosition() <= watermark))
        .values()
        .forEach(
            part -> ranges.removeAll(part.subList(0, Math.max(0, part.size() - MAX_RANGE_COUNT))));
  }

  List<PositionRange> getRanges() {
    return ranges;
  }

  long estimateEncodedBytes() {
    return MAX_ENCODED_RANGE_BYTES * ranges.size();
  }
}
