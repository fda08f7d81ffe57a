package dev.tiller.queue.merge;

import dev.tiller.protocol.wire.Response;
import dev.tiller.protocol.wire.TransferResponse;
import dev.tiller.queue.rows.MergeHistory;
import dev.tiller.queue.rows.ShardRow;
import dev.tiller.queue.rows.ShardRowOrBuilder;

/** What a retired shard leaves to the shard that absorbs it. */
final class FinalRows {
  private FinalRows() {}

  /** Returns the answer to a {@code RetireShard} of the empty shard with {@code row}. */
  static Response.Builder createAnswer(ShardRowOrBuilder row) {
    ShardRow.Builder finalRow =
        ShardRow.newBuilder()
            .setNextNumber(row.getNextNumber())
            .setNextToken(row.getNextToken())
            .setNextOutboxPosition(row.getNextOutboxPosition())
            .setEpoch(row.getEpoch())
            .setMaxDeletedEpoch(row.getMaxDeletedEpoch())
            .setMinCatalogVersion(row.getMinCatalogVersion())
            .setCutNumber(row.getCutNumber())
            .setTickClockMs(row.getTickClockMs());
    if (row.hasTrimmedSessionUsedAtMs()) {
      finalRow.setTrimmedSessionUsedAtMs(row.getTrimmedSessionUsedAtMs());
    }
    return Response.newBuilder()
        .setTransfer(TransferResponse.newBuilder().setFinalRow(finalRow.build().toByteString()));
  }

  /**
   * Raises the counters of {@code row} to those of {@code finalRow}. Otherwise: (1) a split starts
   * a shard at a retired key; (2) its outbox continues the parent's positions; (3) a destination
   * takes them for duplicates, below the retired shard's watermark. Epochs and numbers would repeat
   * too.
   */
  static void raiseCounters(ShardRow.Builder row, ShardRow finalRow) {
    row.setNextNumber(Math.max(row.getNextNumber(), finalRow.getNextNumber()))
        .setNextToken(Math.max(row.getNextToken(), finalRow.getNextToken()))
        .setNextOutboxPosition(
            Math.max(row.getNextOutboxPosition(), finalRow.getNextOutboxPosition()))
        .setEpoch(Math.max(row.getEpoch(), finalRow.getEpoch()))
        .setMaxDeletedEpoch(Math.max(row.getMaxDeletedEpoch(), finalRow.getMaxDeletedEpoch()))
        .setMinCatalogVersion(
            Math.max(row.getMinCatalogVersion(), finalRow.getMinCatalogVersion()));
    if (finalRow.hasTrimmedSessionUsedAtMs()) {
      // The two tick clocks are unrelated.
      long idleMs = finalRow.getTickClockMs() - finalRow.getTrimmedSessionUsedAtMs();
      long usedAtMs = row.getTickClockMs() - idleMs;
      if (!row.hasTrimmedSessionUsedAtMs() || usedAtMs > row.getTrimmedSessionUsedAtMs()) {
        row.setTrimmedSessionUsedAtMs(usedAtMs);
      }
    }
    MergeHistory.Builder merges = row.getMergesBuilder();
    merges.setEndToken(Math.max(merges.getEndToken(), finalRow.getNextToken()));
  }
}
