package dev.tiller.recovery;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import dev.tiller.queue.outbox.EpochGenerations;
import dev.tiller.queue.outbox.OutboxRows;
import dev.tiller.queue.rows.Issuer;
import dev.tiller.queue.rows.ShardRow;
import dev.tiller.queue.rows.WatermarkRow;
import dev.tiller.queue.runtime.IssuerHistory;
import dev.tiller.queue.runtime.RowCodec;
import dev.tiller.queue.runtime.Tables;
import dev.tiller.shard.KeyRange;
import dev.tiller.shard.Row;
import dev.tiller.shard.RowKey;
import java.util.List;
import java.util.function.Predicate;

/**
 * Reconciles the outboxes of sources that are behind with their destinations' watermarks and holds.
 * Where the rows cannot show whether a record was stored, it is sent again instead of lost.
 */
final class TransferRepair {
  /**
   * Exceeds the positions of any lost history. A hold can name one that no watermark shows, if an
   * earlier release has lowered that watermark.
   */
  static final long SKIPPED_POSITION_COUNT = 1L << 32;

  private TransferRepair() {}

  /** Records what the watermarks of one destination show about its sources. */
  static void inspectWatermarks(ShardLayout layout, ShardPlan destination, RowScanner rows) {
    int minGeneration = destination.getRow().getMinSourceGeneration();
    for (ShardPlan source : minGeneration == 0 ? List.<ShardPlan>of() : layout.getQueueShards()) {
      if (source.storedRow != null
          && EpochGenerations.getGeneration(source.getRow().getEpoch()) < minGeneration) {
        // The watermarks that would show which of its records are stored were deleted.
        layout.reportLag(source, "lacks an epoch that shard " + destination.shardId + " knows");
        destination.mayStoreRepeats = true;
      }
    }
    for (Row row : scanWatermarks(layout, destination, rows)) {
      ShardPlan source = getSource(layout, row);
      WatermarkRow watermark = parseWatermark(row);
      long knownPosition = Math.max(watermark.getPosition(), watermark.getCompletedBelow() - 1);
      source.maxKnownPosition = Math.max(source.maxKnownPosition, knownPosition);
      destination.hasLostWatermarks |= isFromLostLeader(watermark, source);
      if (isFromLostLeader(watermark, source)
          || knownPosition >= Math.max(1, source.getRow().getNextOutboxPosition())) {
        layout.reportLag(source, "lacks outputs that shard " + destination.shardId + " knows");
      }
      // If a later finding shows that the source is behind, every shard is listed anyway.
      destination.mayStoreRepeats |=
          source.lagReason != null && watermark.getPosition() >= source.getMinPendingPosition();
    }
  }

  /**
   * Returns the destination's watermarks, without those that a lost leader of their source has
   * raised or fenced. That leader may have assigned the pending positions anew, or passed a prepare
   * that it dropped. Without the row, the source sends its records again and drops its prepares.
   */
  static Iterable<Row> repairWatermarks(
      ShardLayout layout, ShardPlan destination, RowScanner rows) {
    return Iterables.transform(
        Iterables.filter(
            scanWatermarks(layout, destination, rows),
            row -> !isFromLostLeader(parseWatermark(row), getSource(layout, row))),
        row ->
            new Row(
                new RowKey(Tables.WATERMARK, destination.range.start(), row.key().suffix()),
                row.value()));
  }

  /**
   * Continues a source that may be behind above all positions that others know. Otherwise a
   * destination skips its new records as duplicates, and no commit ends a lost commit's holds.
   */
  static void raisePositions(ShardPlan source, ShardRow.Builder row) {
    if (source.lagReason != null) {
      long position = Math.max(row.getNextOutboxPosition(), source.maxKnownPosition);
      row.setNextOutboxPosition(position + SKIPPED_POSITION_COUNT);
    }
  }

  /**
   * Returns the outbox without the prepares that a watermark cannot decide. Their messages are
   * delivered again. A source that may be behind keeps only those of its last leader, because:
   *
   * <ol>
   *   <li>A later leader finds position 5 not stored, and drops its prepare in an entry that is
   *       lost.
   *   <li>It transfers position 6, which raises the watermark.
   *   <li>The recovered shard finds 5 below the watermark, and finishes it without its outputs.
   * </ol>
   *
   * @param isLeaseKept whether the key with that row key still has its lease
   */
  static Iterable<Row> repairOutbox(
      ShardPlan source, RowScanner rows, Predicate<RowKey> isLeaseKept) {
    Iterable<Row> outbox = rows.scanTable(Tables.OUTBOX, source.range);
    if (source.lagReason == null) {
      return outbox;
    }
    Issuer lastIssuer =
        IssuerHistory.findIssuer(source.getRow().getPositionIssuersList(), Long.MAX_VALUE);
    return Iterables.filter(
        outbox,
        row -> {
          OutboxRows.Value value = OutboxRows.parseValue(row.value());
          return !value.isPrepare()
              || (lastIssuer.getId() != 0
                  && Tables.getLeadingNumber(row.key()) >= lastIssuer.getFirstValue()
                  && isLeaseKept.test(requireNonNull(value.owner())));
        });
  }

  private static boolean isFromLostLeader(WatermarkRow watermark, ShardPlan source) {
    ShardRow row = source.getRow();
    List<Issuer> issuers = row.getPositionIssuersList();
    // The source has forgotten the issuers of earlier positions, and has no such record left.
    long minKnownPosition = issuers.isEmpty() ? 1 : issuers.get(0).getFirstValue();
    return watermark.getMinEpoch() > row.getEpoch()
        || (watermark.getPosition() >= minKnownPosition
            && IssuerHistory.findIssuer(issuers, watermark.getPosition()).getId()
                != watermark.getIssuerId());
  }

  /**
   * Omits those of retired sources. A shard that is cut from its parent inherits the watermarks, as
   * in a split.
   */
  static Iterable<Row> scanWatermarks(ShardLayout layout, ShardPlan destination, RowScanner rows) {
    long startKey = destination.getSourceRange().start();
    return Iterables.filter(
        rows.scanTable(Tables.WATERMARK, new KeyRange(startKey, startKey + 1)),
        row -> getSource(layout, row).range.start() == Tables.getLeadingNumber(row.key()));
  }

  private static ShardPlan getSource(ShardLayout layout, Row watermark) {
    return layout.getShardAt(Tables.getLeadingNumber(watermark.key()));
  }

  private static WatermarkRow parseWatermark(Row row) {
    return RowCodec.parseRow(WatermarkRow.parser(), row.value());
  }
}
