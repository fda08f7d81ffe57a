package dev.tiller.queue.ordering;

import static com.google.common.base.Preconditions.checkState;

import dev.tiller.protocol.Limits;
import dev.tiller.queue.runtime.DependentTask;
import dev.tiller.queue.runtime.ShardRuntime;
import dev.tiller.queue.runtime.Tables;
import dev.tiller.shard.Row;
import dev.tiller.shard.RowLookup;
import dev.tiller.transport.buffer.SharedBuffer;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** Reads the rows of a tail, including those whose batch has not committed. */
public final class TailReader {
  private static final int MAX_CONCURRENT_READS = 8;

  private final ShardRuntime runtime;

  public TailReader(ShardRuntime runtime) {
    this.runtime = runtime;
  }

  /** Returns about the most that one {@link #readRows} returns: a page ends after a whole row. */
  public long getMaxReadBytes() {
    return (long) runtime.sizes.pageBytes() + Limits.MAX_BODY_BYTES;
  }

  /**
   * Passes copies of consecutive rows to {@code callback}, which may run inline: at least the one
   * at {@code firstPosition}, which must exist. The cursor may pass them meanwhile.
   */
  public void readRows(
      TailPartition partition, long firstPosition, int maxCount, Consumer<List<TailRow>> callback) {
    long endPosition = Math.min(firstPosition + maxCount, partition.lastPosition + 1);
    List<TailRow> rows = copyRowsInMemory(partition, firstPosition, endPosition);
    if (!rows.isEmpty()) {
      callback.accept(rows);
      return;
    }
    partition.pinnedPositions.add(firstPosition - 1);
    runtime.store.scan(
        TailRow.createRowKey(partition, firstPosition),
        TailRow.createRowKey(partition, endPosition),
        maxCount,
        runtime.sizes.pageBytes(),
        page -> {
          partition.pinnedPositions.rem(firstPosition - 1);
          // A scan is no snapshot, so it can miss a row that commits before the next one is read.
          for (Row row : page.rows()) {
            TailRow tailRow = TailRow.wrapRow(row);
            if (tailRow.position() == firstPosition + rows.size()) {
              rows.add(tailRow);
            }
          }
          checkState(
              !rows.isEmpty(),
              "the tail at route key %s lacks position %s",
              partition.range.start(),
              firstPosition);
          callback.accept(rows);
        });
  }

  /**
   * Passes the rows at {@code positions} to {@code visitor} in order, until it returns false, and
   * then runs {@code onEnd}. A {@link TailSnapshot} must keep the rows.
   */
  public void readRowsAt(
      TailPartition partition, LongList positions, Predicate<TailRow> visitor, Runnable onEnd) {
    if (positions.isEmpty()) {
      onEnd.run();
      return;
    }
    TailRow[] rows = new TailRow[Math.min(positions.size(), MAX_CONCURRENT_READS)];
    DependentTask reads = new DependentTask();
    for (int index = 0; index < rows.length; index++) {
      int rowIndex = index;
      reads.addDependency();
      readRows(
          partition,
          positions.getLong(index),
          1,
          result -> {
            rows[rowIndex] = result.get(0);
            reads.resolveDependency();
          });
    }
    LongList remainingPositions =
        new LongArrayList(positions.subList(rows.length, positions.size()));
    reads.start(
        () -> {
          if (Arrays.stream(rows).allMatch(visitor)) {
            runtime.scheduleTask(
                0, () -> readRowsAt(partition, remainingPositions, visitor, onEnd));
          } else {
            onEnd.run();
          }
        });
  }

  /** Passes the message of {@code row} to {@code callback}, with its body of data format 1. */
  public void readMessage(TailRow row, Consumer<StoredMessage> callback) {
    StoredMessage message = row.readMessage();
    long bodyNumber = message.attributes().getBodyNumber();
    if (bodyNumber == 0) {
      callback.accept(message);
    } else {
      runtime.store.get(
          Tables.createKey(Tables.BODY, row.getRouteKey(), bodyNumber),
          body -> callback.accept(body == null ? message : message.withBody(body)));
    }
  }

  private List<TailRow> copyRowsInMemory(
      TailPartition partition, long firstPosition, long endPosition) {
    List<TailRow> rows = new ArrayList<>();
    long byteCount = 0;
    for (long position = firstPosition;
        position < endPosition && byteCount < runtime.sizes.pageBytes();
        position++) {
      runtime.store.beginLookup(Tables.TAIL, partition.range.start()).writeLong(position);
      if (runtime.store.endLookup() != RowLookup.FOUND) {
        break;
      }
      SharedBuffer value = runtime.store.getFoundValue();
      rows.add(new TailRow(position, SharedBuffer.wrap(value.copyToArray(0, value.getLength()))));
      byteCount += value.getLength();
    }
    return rows;
  }
}
