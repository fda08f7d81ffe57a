package dev.tiller.queue.idempotency;

import com.google.common.primitives.Longs;
import dev.tiller.protocol.RouteKeys;
import dev.tiller.protocol.packed.IdempotentSends;
import dev.tiller.protocol.wire.QueueDescriptor;
import dev.tiller.queue.rows.IdempotencyQueueRow;
import dev.tiller.queue.rows.IdempotencyRecordRow;
import dev.tiller.queue.runtime.DependentTask;
import dev.tiller.queue.runtime.RowCodec;
import dev.tiller.queue.runtime.ShardComponent;
import dev.tiller.queue.runtime.ShardMetadata;
import dev.tiller.queue.runtime.ShardRuntime;
import dev.tiller.queue.runtime.TableDescriptor;
import dev.tiller.queue.runtime.TableScan;
import dev.tiller.shard.KeyRange;
import dev.tiller.shard.Row;
import dev.tiller.shard.RowKey;
import dev.tiller.shard.ScanResult;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Deletes the records that are older than their queue's window. The batch that deletes a record
 * raises the queue's horizon above that record's time, so its repeats are refused instead of
 * stored. The queues take turns, with one page per commit.
 */
public final class RecordTrimmer implements ShardComponent {
  /** A record therefore lasts up to 1.25 windows. */
  private static final int SWEEPS_PER_WINDOW = 4;

  private final ShardRuntime runtime;
  private final ShardMetadata metadata;
  private final Map<Integer, IdempotencyQueueRow.Builder> rowsByQueueId = new TreeMap<>();

  /** The queues with an unfinished sweep. The first one's page is being read. */
  private final ArrayDeque<Turn> turns = new ArrayDeque<>(0);

  /** The records that were replaced since the read of that page was requested. */
  private final Set<RowKey> replacedKeys = new HashSet<>();

  /** The records of earlier leaders have lower numbers. */
  private final long leaderStartNumber;

  /** The wall clock minus the monotonic clock when this leader started. */
  private final long startWallOffsetMs;

  private record Turn(int queueId, RowKey from) {}

  /** Creates a trimmer. */
  public RecordTrimmer(ShardRuntime runtime, ShardMetadata metadata) {
    this.runtime = runtime;
    this.metadata = metadata;
    leaderStartNumber = metadata.getRow().getNextNumber();
    startWallOffsetMs = runtime.loop.getWallClockMs() - runtime.loop.getMonotonicMs();
  }

  @Override
  public List<TableDescriptor> getTables() {
    return List.of(IdempotencyTables.RECORDS, IdempotencyTables.QUEUES);
  }

  @Override
  public void recoverState(DependentTask recovery) {
    recovery.addDependency();
    TableScan.scanTable(
        runtime,
        IdempotencyTables.QUEUES.id(),
        runtime.range,
        (rows, continuation) -> {
          for (Row row : rows) {
            rowsByQueueId.put(
                RouteKeys.getQueueId(row.key().routeKey()),
                RowCodec.parseRow(IdempotencyQueueRow.parser(), row.value()).toBuilder());
          }
          continuation.run();
        },
        recovery::resolveDependency);
  }

  @Override
  public void onTick() {
    if (rowsByQueueId.isEmpty()) {
      return;
    }
    rowsByQueueId.keySet().removeIf(runtime.catalog::isDeleted);
    Set<Integer> sweepingIds = new HashSet<>();
    turns.forEach(turn -> sweepingIds.add(turn.queueId()));
    rowsByQueueId.forEach(
        (queueId, row) -> {
          if (!sweepingIds.contains(queueId)) {
            startSweepIfDue(queueId, row);
          }
        });
    if (sweepingIds.isEmpty()) {
      readNextPage();
    }
    if (rowsByQueueId.values().stream().anyMatch(IdempotencyQueueRow.Builder::getHasRecords)) {
      metadata.limitTickClockLag(ShardMetadata.MAX_RETENTION_LAG_MS);
    }
  }

  @Override
  public void writeChildRows(KeyRange childRange) {
    int queueId = RouteKeys.getQueueId(childRange.start());
    IdempotencyQueueRow.Builder row = rowsByQueueId.get(queueId);
    // A child that starts with the queue gets the stored row.
    if (row != null
        && childRange.start() != RouteKeys.getQueueStart(queueId)
        && !runtime.catalog.isDeleted(queueId)) {
      runtime.store.put(
          RowKey.of(IdempotencyTables.QUEUES.id(), childRange.start()),
          row.clone().clearSweepRouteKey().setHasRecords(true).build().toByteString());
    }
  }

  /** Returns the wall clock time below which a record of the queue may have been trimmed. */
  long getHorizonMs(int queueId) {
    IdempotencyQueueRow.Builder row = rowsByQueueId.get(queueId);
    return row == null ? 0 : row.getHorizonMs();
  }

  /** Returns whether a send without a record must be refused, since it may have had one. */
  boolean mayBeTrimmed(int queueId, long createdAtMs) {
    IdempotencyQueueRow.Builder row = rowsByQueueId.get(queueId);
    // While the horizon is in the past, it also refuses the repeats with other creation times.
    return row != null
        && createdAtMs < row.getHorizonMs()
        && (row.getHorizonMs() <= runtime.loop.getWallClockMs()
            || !HorizonGaps.isInGap(row, createdAtMs));
  }

  /**
   * Returns whether a window that is also a maximum has ended for a send with {@code createdAtMs}.
   * Wall clocks decide only for the time before this leader, of which the tick clock lacks the part
   * without a leader. The sender's date alone proves nothing, since an SDK adopts a broker's time.
   */
  boolean hasExactWindowEnded(IdempotencyRecordRow record, long windowMs, long createdAtMs) {
    long steadyWallMs = startWallOffsetMs + runtime.loop.getMonotonicMs();
    long nowMs = Longs.min(createdAtMs, runtime.loop.getWallClockMs(), steadyWallMs);
    return isOlderThan(record, windowMs)
        || (record.getNumber() < leaderStartNumber && nowMs - record.getTimeMs() > windowMs);
  }

  /** Returns whether {@code record} has certainly existed for {@code durationMs}. */
  private boolean isOlderThan(IdempotencyRecordRow record, long durationMs) {
    // The record may have been stored just before a tick.
    return metadata.getTickClockMs() - record.getStoredTickClockMs()
        >= durationMs + runtime.timing.tickMs();
  }

  /** Makes a later sweep visit the queue, to which the open batch adds records. */
  void onRecordsStored(int queueId) {
    IdempotencyQueueRow.Builder row =
        rowsByQueueId.computeIfAbsent(
            queueId,
            unused ->
                IdempotencyQueueRow.newBuilder().setSweepTickClockMs(metadata.getTickClockMs()));
    if (!row.getHasRecords()) {
      writeRow(queueId, row.setHasRecords(true));
    }
  }

  /** Keeps a page that has the previous value of a record from deleting the new one. */
  void onRecordReplaced(RowKey rowKey) {
    if (!turns.isEmpty()) {
      replacedKeys.add(rowKey);
    }
  }

  private void startSweepIfDue(int queueId, IdempotencyQueueRow.Builder row) {
    QueueDescriptor queue = runtime.catalog.findDestination(queueId);
    long nowMs = metadata.getTickClockMs();
    if (queue != null
        && row.getHasRecords()
        && !row.hasSweepRouteKey()
        && nowMs - row.getSweepTickClockMs()
            >= IdempotentSends.getWindowMs(queue.getSettings()) / SWEEPS_PER_WINDOW) {
      row.setSweepTickClockMs(nowMs).setHasRecords(false);
      writeRow(queueId, row.setSweepRouteKey(runtime.getQueueRange(queueId).start()));
    }
    if (row.hasSweepRouteKey()) {
      turns.add(
          new Turn(queueId, RowKey.of(IdempotencyTables.RECORDS.id(), row.getSweepRouteKey())));
    }
  }

  private void readNextPage() {
    replacedKeys.clear();
    Turn turn = turns.peek();
    if (turn != null) {
      long endKey = runtime.getQueueRange(turn.queueId()).end();
      // A scan sees only committed rows.
      runtime.store.afterCommit(
          () ->
              TableScan.scanPage(
                  runtime, turn.from(), endKey, Integer.MAX_VALUE, this::onPageRead));
    }
  }

  private void onPageRead(ScanResult page) {
    int queueId = turns.remove().queueId();
    QueueDescriptor queue = runtime.catalog.findDestination(queueId);
    IdempotencyQueueRow.Builder row = rowsByQueueId.get(queueId);
    if (queue != null && row != null) {
      trimRecords(page.rows(), IdempotentSends.getWindowMs(queue.getSettings()), row);
      advanceSweep(queueId, row, page.nextKey());
    }
    readNextPage();
  }

  private void trimRecords(List<Row> rows, long windowMs, IdempotencyQueueRow.Builder queueRow) {
    // The horizon stays a window behind the wall clock, or it would refuse first attempts.
    long maxHorizonMs = runtime.loop.getWallClockMs() - windowMs;
    List<IdempotencyRecordRow> trimmedRecords = new ArrayList<>();
    for (Row row : rows) {
      IdempotencyRecordRow record = RowCodec.parseRow(IdempotencyRecordRow.parser(), row.value());
      if (record.getTimeMs() < maxHorizonMs
          && isOlderThan(record, Math.max(windowMs, record.getExactWindowMs()))
          && !replacedKeys.contains(row.key())) {
        runtime.store.delete(row.key());
        trimmedRecords.add(record);
      } else {
        queueRow.setHasRecords(true);
      }
    }
    HorizonGaps.addTrimmedRecords(queueRow, trimmedRecords);
    runtime.metrics.trimmedIdempotencyRecords.increment(trimmedRecords.size());
  }

  private void advanceSweep(int queueId, IdempotencyQueueRow.Builder row, @Nullable RowKey next) {
    if (next == null) {
      row.clearSweepRouteKey();
    } else {
      row.setSweepRouteKey(next.routeKey());
      turns.add(new Turn(queueId, next));
    }
    writeRow(queueId, row);
  }

  private void writeRow(int queueId, IdempotencyQueueRow.Builder row) {
    runtime.store.put(
        RowKey.of(IdempotencyTables.QUEUES.id(), runtime.getQueueRange(queueId).start()),
        row.build().toByteString());
  }
}
