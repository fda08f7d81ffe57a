package dev.tiller.queue.idempotency;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import dev.tiller.queue.rows.IdempotencyQueueRow;
import dev.tiller.queue.rows.IdempotencyRecordRow;
import java.util.List;

/**
 * Maintains a queue's horizon, and the long periods below it in which no trimmed record was
 * created. A clock that was ahead leaves the horizon in the future, and the present in such a gap.
 */
final class HorizonGaps {
  /**
   * A gap is kept until it is this many times its length below the horizon. The number of gaps is
   * therefore logarithmic in the time that they span.
   */
  private static final int MAX_DISTANCE_PER_LENGTH = 4;

  private static final long MIN_LENGTH_MS = 1000;

  private HorizonGaps() {}

  /** Raises the horizon of {@code queue} above {@code records}, and takes them out of its gaps. */
  static void addTrimmedRecords(
      IdempotencyQueueRow.Builder queue, List<IdempotencyRecordRow> records) {
    RangeSet<Long> gaps = TreeRangeSet.create();
    queue
        .getGapsList()
        .forEach(gap -> gaps.add(Range.closedOpen(gap.getStartMs(), gap.getEndMs())));
    for (IdempotencyRecordRow record : records) {
      long endMs = record.getTimeMs() + 1;
      if (endMs > queue.getHorizonMs()) {
        gaps.add(Range.closedOpen(queue.getHorizonMs(), endMs));
        queue.setHorizonMs(endMs);
      }
      gaps.remove(Range.closedOpen(getMinCreationTimeMs(record), endMs));
    }
    queue.clearGaps();
    for (Range<Long> gap : gaps.asRanges()) {
      long lengthMs = gap.upperEndpoint() - gap.lowerEndpoint();
      long distanceMs = queue.getHorizonMs() - gap.upperEndpoint();
      if (lengthMs >= Math.max(MIN_LENGTH_MS, distanceMs / MAX_DISTANCE_PER_LENGTH)) {
        queue.addGapsBuilder().setStartMs(gap.lowerEndpoint()).setEndMs(gap.upperEndpoint());
      }
    }
  }

  /** Returns whether no trimmed record of {@code queue} was created at {@code createdAtMs}. */
  static boolean isInGap(IdempotencyQueueRow.Builder queue, long createdAtMs) {
    return queue.getGapsList().stream()
        .anyMatch(gap -> gap.getStartMs() <= createdAtMs && createdAtMs < gap.getEndMs());
  }

  /** Returns a lower bound on the creation times of the sends that {@code record} has stored. */
  static long getMinCreationTimeMs(IdempotencyRecordRow record) {
    return record.hasCreationLeadMs() ? record.getTimeMs() - record.getCreationLeadMs() : 0;
  }
}
