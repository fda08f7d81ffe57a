package dev.tiller.recovery;

import dev.tiller.protocol.wire.Hold;
import dev.tiller.queue.enqueue.DelayedRows;
import dev.tiller.queue.enqueue.UnindexedTimers;
import dev.tiller.queue.ordering.StoredMessage;
import dev.tiller.queue.ordering.TailRow;
import dev.tiller.queue.rows.ShardRow;
import dev.tiller.queue.rows.TimerRow;
import dev.tiller.queue.runtime.RowCodec;
import dev.tiller.queue.runtime.ShardMetadata;
import dev.tiller.queue.runtime.Tables;
import dev.tiller.shard.KeyRange;
import dev.tiller.shard.Row;
import dev.tiller.transport.buffer.SharedBuffer;

/**
 * Makes a shard that may be behind answer every hold that names a key of its range. A hold can
 * outlive its source, whose merge only the absorbing shard's row records, and its watermark.
 */
final class HoldRepair {
  private HoldRepair() {}

  /**
   * Raises {@link ShardPlan#maxKnownPosition} to the holds of {@code destination}, if neither a
   * watermark nor their source's row bounds them. Only then does it read the messages.
   */
  static void inspectHolds(ShardLayout layout, ShardPlan destination, RowScanner rows) {
    if (!destination.mayLackWatermarks()
        || layout.getQueueShards().stream()
            .noneMatch(source -> source.lagReason != null && source.storedRow == null)) {
      return;
    }
    KeyRange range = destination.range;
    for (Row row : rows.scanTable(Tables.MESSAGE, range)) {
      addHold(
          layout, StoredMessage.readRow(SharedBuffer.copyOf(row.value())).attributes().getHold());
    }
    for (Row row : rows.scanTable(Tables.TAIL, QueueRowRepair.getStoredRange(destination))) {
      addHold(layout, TailRow.wrapRow(row).readMessage().attributes().getHold());
    }
    for (Row row : rows.scanTable(Tables.DELAYED_MESSAGE, range)) {
      addHold(layout, DelayedRows.parseRecord(row.value()).getHold());
    }
    for (Row row : rows.scanTable(Tables.TIMER, range)) {
      TimerRow timer = RowCodec.parseRow(TimerRow.parser(), row.value());
      if (timer.hasRecord()) {
        addHold(layout, UnindexedTimers.parseRecord(row.key(), timer).getHold());
      }
    }
  }

  /** Records in {@code row} that any key of the shard may have been the start of a retired one. */
  static void claimRetiredKeys(ShardPlan shard, ShardRow.Builder row) {
    if (shard.lagReason != null && !ShardMetadata.mayBeAbsorbed(row, shard.range.start())) {
      row.getMergesBuilder().setFirstKey(shard.range.start());
    }
  }

  private static void addHold(ShardLayout layout, Hold hold) {
    ShardPlan source = layout.getShardAt(hold.getSourceStartKey());
    source.maxKnownPosition = Math.max(source.maxKnownPosition, hold.getPosition());
  }
}
