package dev.tiller.queue.enqueue;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.protobuf.ByteString;
import dev.tiller.protocol.RouteKeys;
import dev.tiller.protocol.packed.MessageView;
import dev.tiller.protocol.packed.RecordView;
import dev.tiller.protocol.wire.OutgoingMessage;
import dev.tiller.protocol.wire.TransferRecord;
import dev.tiller.queue.ordering.KeyEntry;
import dev.tiller.queue.ordering.QueueState;
import dev.tiller.queue.ordering.QueueTable;
import dev.tiller.queue.ordering.TimerRows;
import dev.tiller.queue.rows.QueueRow;
import dev.tiller.queue.rows.QueueRowOrBuilder;
import dev.tiller.queue.rows.TimerRow;
import dev.tiller.queue.rows.TimerRowOrBuilder;
import dev.tiller.queue.runtime.RowCodec;
import dev.tiller.queue.runtime.ShardMetadata;
import dev.tiller.queue.runtime.ShardRuntime;
import dev.tiller.queue.runtime.TableScan;
import dev.tiller.queue.runtime.Tables;
import dev.tiller.shard.KeyRange;
import dev.tiller.shard.Row;
import dev.tiller.shard.RowKey;
import dev.tiller.shard.ScanResult;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The messages that are not yet due. Memory holds only the next due time of each queue.
 *
 * <p>Reads see only committed rows. Whatever deletes a queue's delayed rows therefore runs as a
 * step of {@link QueueStepRunner} that ends with its commit, so no two of them act on the same row.
 * Only the cancellation of a timer cannot wait for a step, so steps skip the cancelled rows.
 */
public final class DelayedMessages {
  /** Receives the result of {@link #purgePage}. */
  public interface PurgeCallback {
    /** Runs in the task that deletes the rows. {@code nextKey} is null after the last page. */
    void onPurged(long purgedCount, @Nullable RowKey nextKey);
  }

  private static final long ALL_NUMBERS = Long.MAX_VALUE;

  /**
   * The suffix of a purge's cursor once the shard's unindexed timers are deleted. No row has a
   * lower one. Before that, it is empty or, from a leader of release 0.5.1, has one byte.
   */
  private static final ByteString TIMERS_PURGED_SUFFIX = ByteString.fromHex("0000");

  private final ShardRuntime runtime;
  private final ShardMetadata metadata;
  private final QueueTable queues;
  private final DelayedRows rows;
  private final QueueStepRunner steps;
  private final DelayTimers timers;
  private final DelayPacer pacer;
  private final TimerRows timerRows;
  private final UnindexedTimers unindexedTimers;
  private final GrowthLimiter growth;

  /** The queue ID of each delayed message that is not yet committed. */
  private final Multiset<Integer> uncommittedQueueIds = HashMultiset.create();

  private LongConsumer insertListener = routeKey -> {};

  DelayedMessages(
      ShardRuntime runtime,
      ShardMetadata metadata,
      QueueTable queues,
      TimerRows timerRows,
      GrowthLimiter growth,
      MessageWriter writer) {
    this.timerRows = timerRows;
    this.growth = growth;
    this.runtime = runtime;
    this.queues = queues;
    this.metadata = metadata;
    rows = new DelayedRows(runtime.store, queues);
    steps = new QueueStepRunner(runtime, queues);
    pacer = new DelayPacer(runtime, growth);
    unindexedTimers = new UnindexedTimers(runtime, queues, steps, pacer, this::indexTimer);
    timers =
        new DelayTimers(
            runtime,
            steps,
            new DueMessageMover(runtime, queues, rows, unindexedTimers, pacer, writer),
            pacer::takeMoveDelayMs,
            this::storeMinDueTime);
  }

  /**
   * Deletes {@code pageCount} pages of a queue's delayed messages, from the row key {@code from}.
   * At the start of the shard's range, it first deletes the unindexed timers, and {@code from} and
   * the next key may then be in {@link Tables#TIMER}.
   *
   * @param cutoff the messages with this or a higher number stay
   * @param guard is asked after the last wait; if it returns false, nothing else happens
   */
  public void purgePage(
      RowKey from, int pageCount, long cutoff, BooleanSupplier guard, PurgeCallback callback) {
    steps.submitPageStep(
        from,
        pageCount,
        (queue, page) -> {
          if (mustPurgeTimers(queue, from)) {
            purgePage(
                RowKey.of(Tables.TIMER, queue.range.start()), pageCount, cutoff, guard, callback);
            return;
          }
          if (!guard.getAsBoolean()) {
            return;
          }
          if (from.table() == Tables.TIMER) {
            purgeTimers(queue, page, cutoff, callback);
          } else if (queue.getCounts().getLegacyPurgeNumber() == ALL_NUMBERS
              || runtime.catalog.isDeleted(queue.queueId)) {
            List<Row> purgedRows =
                page.rows().stream()
                    .filter(
                        row ->
                            DelayedRows.getNumber(row.key()) < cutoff
                                && !rows.isCancelled(row.key()))
                    .toList();
            purgedRows.forEach(row -> purgeMessage(queue, row));
            callback.onPurged(purgedRows.size(), page.nextKey());
          } else {
            // The page may lack a message that has just been migrated, so it is read again.
            callback.onPurged(purgeLegacyMessages(queue), from);
          }
        });
  }

  /**
   * Passes the wall clock time at which a key's first delayed message is due to {@code callback}.
   */
  public void findFirstDueMs(long routeKey, ByteString key, Consumer<OptionalLong> callback) {
    // In this order, a timer that is indexed meanwhile is not missed.
    unindexedTimers.findFirstDueMs(
        routeKey,
        key,
        timerDueMs ->
            scanFirstDueMs(
                DelayedRows.getMessageBound(routeKey, key, 0),
                DelayedRows.getMessageBound(routeKey, key, Long.MAX_VALUE),
                dueMs ->
                    callback.accept(LongStream.concat(timerDueMs.stream(), dueMs.stream()).min())));
  }

  /** Sets the listener that receives the route key of each new delayed message. */
  public void setInsertListener(LongConsumer listener) {
    insertListener = listener;
  }

  /** Finds the queues with delayed messages in the background, and resumes their work. */
  public void resumeQueues() {
    DelayIndexRepair repair = new DelayIndexRepair(runtime, queues, rows, steps, timers, pacer);
    TableScan.scanTable(
        runtime,
        Tables.QUEUE,
        runtime.range,
        (queueRows, continuation) -> {
          for (Row row : queueRows) {
            QueueRow counts = RowCodec.parseRow(QueueRow.parser(), row.value());
            KeyRange range = runtime.getQueueRange(RouteKeys.getQueueId(row.key().routeKey()));
            repair.startRepairs(range, counts);
            unindexedTimers.scheduleSweep(range, counts);
            if (counts.getDelayIndexRowCount() > 0) {
              timers.scheduleKey(DelayedRows.getIndexBound(range, counts.getMinDueMs()));
            }
          }
          continuation.run();
        },
        () -> {
          timers.start();
          unindexedTimers.startSweeps();
        });
  }

  /**
   * Delays a message of an SQS FIFO queue, whose row must be loaded, until the earlier ones are
   * due. Returns false, and stores nothing, if it has no delay and none of those waits.
   */
  public boolean tryAddFifoMessage(MessageView message, TransferRecord extras) {
    QueueState queue = queues.getQueue(RouteKeys.getQueueId(message.routeKey()));
    QueueRowOrBuilder counts = queue.getCounts();
    long lastDueMs = counts.getLastFifoDueMs();
    boolean mayHavePredecessor =
        lastDueMs != 0
            && (counts.hasDelayIndexBuild()
                || (counts.getDelayIndexRowCount() > 0 && counts.getMinDueMs() <= lastDueMs));
    if (message.delayMs() == 0 && !mayHavePredecessor) {
      return false;
    }
    // Messages with equal due times join their keys in the order of their numbers.
    long dueMs = Math.max(computeDueMs(message.delayMs()), mayHavePredecessor ? lastDueMs : 0);
    queues.editCounts(queue).setLastFifoDueMs(dueMs);
    growth.recordQuotaUse(
        Tables.DELAYED_MESSAGE,
        message.routeKey(),
        message.key().getLength(),
        message.content().bytes().getLength(),
        1);
    insertMessage(
        queue, RecordView.mergeExtras(message, extras).build(), dueMs, metadata.allocateNumber());
    return true;
  }

  /** Stores a message whose delay starts now. */
  void addMessage(QueueState queue, TransferRecord.Builder record) {
    long dueMs = computeDueMs(record.getMessageOrBuilder().getDelayMs());
    long number = metadata.allocateNumber();
    insertMessage(queue, assignMessageId(record, number).build(), dueMs, number);
  }

  /**
   * Replaces or cancels a timer of {@code entry}, whose row must be pinned. A timer that is already
   * due stays in its key's order, and is discarded instead of delivered.
   */
  void changeTimer(KeyEntry entry, MessageView timer, @Nullable TransferRecord extras) {
    RowKey rowKey = TimerRows.createKey(entry, timer.options().getTimerName());
    TimerRow oldRow = timerRows.getPinnedRow(rowKey);
    if (oldRow != null && oldRow.hasDueMs()) {
      cancelTimer(entry, oldRow);
    }
    if (!timer.options().getCancelsTimer()) {
      timerRows.writeRow(rowKey, addTimer(entry, timer, extras));
      runtime.metrics.setTimers.increment();
    } else if (oldRow != null) {
      timerRows.writeRow(rowKey, null);
      runtime.metrics.cancelledTimers.increment();
    }
  }

  /** Stores a delayed message of data format 1, unless a purge has deleted it. */
  void addLegacyMessage(QueueState queue, TransferRecord record) {
    if (record.getDelayedNumber() >= queue.getCounts().getLegacyPurgeNumber()) {
      QueueRow.Builder counts = queues.editCounts(queue);
      counts.setLegacyDelayedCount(counts.getLegacyDelayedCount() - 1);
      TransferRecord migrated =
          record.toBuilder().clearPosition().clearDelayedNumber().clearDueAtMs().build();
      insertMessage(queue, migrated, record.getDueAtMs(), metadata.allocateNumber());
    }
  }

  private long computeDueMs(long delayMs) {
    return Math.max(0, runtime.loop.getWallClockMs()) + delayMs;
  }

  /** An ID that was assigned at the due time would differ in a cluster restored before then. */
  private TransferRecord.Builder assignMessageId(TransferRecord.Builder record, long number) {
    if (!record.getMessageOrBuilder().hasOrigin()) {
      record.getMessageBuilder().getOriginBuilder().setShardId(runtime.shardId).setNumber(number);
    }
    return record;
  }

  /** Returns the timer's row, which the caller must write. */
  private TimerRow addTimer(KeyEntry entry, MessageView timer, @Nullable TransferRecord extras) {
    TimerRow.Builder row =
        TimerRow.newBuilder()
            .setDueMs(computeDueMs(timer.delayMs()))
            .setNumber(metadata.allocateNumber())
            .setContentBytes(timer.content().bytes().getLength());
    TransferRecord.Builder record =
        assignMessageId(RecordView.mergeExtras(timer, extras), row.getNumber());
    if (unindexedTimers.tryAddTimer(entry.queue, row, record)) {
      insertListener.accept(entry.routeKey);
    } else {
      insertMessage(entry.queue, record.build(), row.getDueMs(), row.getNumber());
    }
    recordQuotaUse(entry.routeKey, entry.key.length, row, 1);
    return row.build();
  }

  private void cancelTimer(KeyEntry entry, TimerRow row) {
    if (row.hasRecord()) {
      unindexedTimers.removeTimer(entry.queue, row);
    } else {
      rows.deleteMessage(
          entry.queue, DelayedRows.getMessageKey(entry.routeKey, entry.wrapKey(), row));
    }
    recordQuotaUse(entry.routeKey, entry.key.length, row, -1);
    int queueId = entry.queue.queueId;
    long number = row.getNumber();
    rows.recordCancellation(number);
    runtime.store.afterCommit(
        () -> steps.runAfterRunningStep(queueId, () -> rows.forgetCancellation(number)));
  }

  /** Turns an unindexed timer that a step has read into a delayed message. */
  private void indexTimer(QueueState queue, RowKey rowKey, TimerRow row) {
    if (rows.isCancelled(row.getNumber())) {
      return;
    }
    TransferRecord record = UnindexedTimers.parseRecord(rowKey, row);
    TimerRow indexedRow = row.toBuilder().clearRecord().build();
    unindexedTimers.removeTimer(queue, row);
    insertMessage(queue, record, row.getDueMs(), row.getNumber());
    timerRows.writeRow(rowKey, indexedRow);
    int keyBytes = record.getMessage().getKey().size();
    recordQuotaUse(rowKey.routeKey(), keyBytes, row, -1);
    recordQuotaUse(rowKey.routeKey(), keyBytes, indexedRow, 1);
  }

  private void recordQuotaUse(long routeKey, int keyBytes, TimerRowOrBuilder row, int sign) {
    int table = row.hasRecord() ? Tables.TIMER : Tables.DELAYED_MESSAGE;
    growth.recordQuotaUse(table, routeKey, keyBytes, row.getContentBytes(), sign);
  }

  /** Timers only become delayed messages, so a purge that enters the shard visits them first. */
  private boolean mustPurgeTimers(QueueState queue, RowKey cursor) {
    return cursor.table() == Tables.DELAYED_MESSAGE
        && cursor.compareTo(createFirstPurgeKey(queue)) < 0
        && TimerRows.hasUnindexedTimers(queue.getCounts())
        && !runtime.catalog.isDeleted(queue.queueId);
  }

  private static RowKey createFirstPurgeKey(QueueState queue) {
    return new RowKey(Tables.DELAYED_MESSAGE, queue.range.start(), TIMERS_PURGED_SUFFIX);
  }

  private void purgeTimers(QueueState queue, ScanResult page, long cutoff, PurgeCallback callback) {
    long purgedCount = 0;
    for (Row row : page.rows()) {
      TimerRow timer = RowCodec.parseRow(TimerRow.parser(), row.value());
      if (timer.hasRecord() && timer.getNumber() < cutoff && !rows.isCancelled(timer.getNumber())) {
        unindexedTimers.removeTimer(queue, timer);
        timerRows.writeRow(row.key(), null);
        purgedCount++;
      }
    }
    RowKey nextKey = page.nextKey();
    callback.onPurged(purgedCount, nextKey != null ? nextKey : createFirstPurgeKey(queue));
  }

  private void purgeMessage(QueueState queue, Row row) {
    rows.deleteMessage(queue, row.key());
    OutgoingMessage message =
        RowCodec.parseHeader(TransferRecord.parser(), row.value()).getMessage();
    String timerName = message.getOptions().getTimerName();
    if (!timerName.isEmpty()) {
      timerRows.writeRow(
          TimerRows.createKey(message.getRouteKey(), message.getKey(), timerName), null);
    }
  }

  private void insertMessage(QueueState queue, TransferRecord record, long dueMs, long number) {
    RowKey indexKey = rows.insertMessage(queue, record, dueMs, number);
    uncommittedQueueIds.add(queue.queueId);
    insertListener.accept(record.getMessage().getRouteKey());
    runtime.store.afterCommit(
        () -> {
          uncommittedQueueIds.remove(queue.queueId);
          timers.scheduleKey(indexKey);
        });
  }

  /** Raises a queue's stored lowest due time, if {@code firstKey} bounds all its index rows. */
  private void storeMinDueTime(RowKey firstKey) {
    int queueId = RouteKeys.getQueueId(firstKey.routeKey());
    if (!uncommittedQueueIds.contains(queueId) && !runtime.catalog.isDeleted(queueId)) {
      QueueState queue = queues.getQueue(queueId);
      if (queue.isLoaded() && !queue.getCounts().hasDelayIndexBuild()) {
        queues.editCounts(queue).setMinDueMs(Tables.getLeadingNumber(firstKey));
      }
    }
  }

  private void scanFirstDueMs(RowKey from, RowKey to, Consumer<OptionalLong> callback) {
    runtime.store.scan(
        from,
        to,
        1,
        runtime.sizes.pageBytes(),
        page -> {
          RowKey nextKey = page.nextKey();
          if (page.rows().isEmpty() && nextKey != null) {
            scanFirstDueMs(nextKey, to, callback);
          } else {
            callback.accept(
                page.rows().stream().map(Row::key).mapToLong(DelayedRows::getDueMs).findFirst());
          }
        });
  }

  private long purgeLegacyMessages(QueueState queue) {
    QueueRow.Builder counts = queues.editCounts(queue);
    long purgedCount = counts.getLegacyDelayedCount();
    counts.clearLegacyDelayedCount().setLegacyPurgeNumber(ALL_NUMBERS);
    return purgedCount;
  }
}
