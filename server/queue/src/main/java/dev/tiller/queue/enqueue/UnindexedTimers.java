package dev.tiller.queue.enqueue;

import com.google.protobuf.ByteString;
import dev.tiller.protocol.RouteKeys;
import dev.tiller.protocol.wire.TransferRecord;
import dev.tiller.queue.ordering.QueueState;
import dev.tiller.queue.ordering.QueueTable;
import dev.tiller.queue.ordering.TimerRows;
import dev.tiller.queue.rows.QueueRow;
import dev.tiller.queue.rows.QueueRowOrBuilder;
import dev.tiller.queue.rows.TimerRow;
import dev.tiller.queue.runtime.DependentTask;
import dev.tiller.queue.runtime.RowCodec;
import dev.tiller.queue.runtime.ShardRuntime;
import dev.tiller.queue.runtime.TableScan;
import dev.tiller.queue.runtime.Tables;
import dev.tiller.shard.DiskReserve;
import dev.tiller.shard.KeyRange;
import dev.tiller.shard.Row;
import dev.tiller.shard.RowKey;
import dev.tiller.shard.ScanResult;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The timers that are far from their due time. Most of them will be cancelled, so each has only its
 * {@link Tables#TIMER} row, and not the two rows of a delayed message.
 *
 * <p>One <em>lead time</em> before a queue's first is due, a sweep of those rows indexes the timers
 * that are due within two. The lead time grows with their count, which gives the sweep time to
 * finish and bounds its share of the CPU.
 */
public final class UnindexedTimers {
  /** Converts a timer, whose row was read by the running step, into a delayed message. */
  interface Indexer {
    void indexTimer(QueueState queue, RowKey rowKey, TimerRow row);
  }

  /** Sweeps and cancellations read the content. */
  private static final int MAX_CONTENT_BYTES = 512;

  private static final int TIMERS_PER_LEAD_MS = 4;
  private static final int PAGES_PER_STEP = 8;

  /** The index rows, in pages, that a shard's queues may add with an exhausted disk reserve. */
  private static final int EXHAUSTED_INDEX_PAGES = 8;

  /** One pass over a queue's timers. A new leader starts it again. */
  private static final class Sweep {
    final long endDueMs;
    final long endNumber;
    RowKey cursor;

    /** Of the timers that the sweep has kept, and of those that were set since it began. */
    long minDueMs = Long.MAX_VALUE;

    /** The timer at the cursor waits for disk space. */
    boolean stalled;

    Sweep(QueueState queue, long endDueMs) {
      this.endDueMs = endDueMs;
      endNumber = queue.getCounts().getTimerIndexEndNumber();
      cursor = RowKey.of(Tables.TIMER, queue.range.start());
    }
  }

  private final ShardRuntime runtime;
  private final QueueTable queues;
  private final DelayPacer pacer;
  private final Indexer indexer;
  private final DelayTimers schedule;
  private final Int2ObjectMap<Sweep> sweepsByQueue = new Int2ObjectOpenHashMap<>();

  /** The size of each queue's index when its sweep first found the disk reserve exhausted. */
  private final Map<Integer, Long> exhaustedRowCountsByQueue = new HashMap<>();

  UnindexedTimers(
      ShardRuntime runtime,
      QueueTable queues,
      QueueStepRunner steps,
      DelayPacer pacer,
      Indexer indexer) {
    this.pacer = pacer;
    this.runtime = runtime;
    this.queues = queues;
    this.indexer = indexer;
    schedule =
        new DelayTimers(
            runtime, steps, this::runStep, queueId -> pacer.getStepDelayMs(), firstKey -> {});
  }

  /** Returns the complete record of a timer whose row has one. */
  public static TransferRecord parseRecord(RowKey rowKey, TimerRow row) {
    TransferRecord.Builder record =
        RowCodec.parseRow(TransferRecord.parser(), row.getRecord()).toBuilder();
    record
        .getMessageBuilder()
        .setRouteKey(rowKey.routeKey())
        .setKey(TimerRows.getOrderingKey(rowKey));
    return record.build();
  }

  /** Adds an unindexed timer to its queue's {@code counts}. */
  public static void countTimer(QueueRow.Builder counts, long dueMs) {
    counts
        .setMinUnindexedDueMs(Math.min(dueMs, getMinDueMs(counts)))
        .setUnindexedTimerCount(counts.getUnindexedTimerCount() + 1)
        .setDelayedCount(counts.getDelayedCount() + 1);
  }

  /** Moves {@code record} into {@code row} and counts the timer, unless it must be indexed now. */
  boolean tryAddTimer(QueueState queue, TimerRow.Builder row, TransferRecord.Builder record) {
    if (row.getContentBytes() > MAX_CONTENT_BYTES
        || record.getMessageOrBuilder().getDelayMs() < 2 * computeLeadMs(queue.getCounts())) {
      return false;
    }
    record.getMessageBuilder().clearRouteKey().clearKey().clearDelayMs();
    row.setRecord(record.build().toByteString());
    QueueRow.Builder counts = queues.editCounts(queue);
    boolean isEarliest = row.getDueMs() < getMinDueMs(counts);
    countTimer(counts, row.getDueMs());
    if (isEarliest) {
      scheduleSweep(queue.range, counts);
    }
    Sweep sweep = sweepsByQueue.get(queue.queueId);
    if (sweep != null) {
      sweep.minDueMs = Math.min(sweep.minDueMs, row.getDueMs());
    }
    return true;
  }

  /** Uncounts a timer whose row the caller replaces or deletes. */
  void removeTimer(QueueState queue, TimerRow row) {
    QueueRow.Builder counts = queues.editCounts(queue);
    counts.setDelayedCount(counts.getDelayedCount() - 1);
    if (row.getNumber() >= counts.getTimerIndexEndNumber()) {
      counts.setUnindexedTimerCount(counts.getUnindexedTimerCount() - 1);
    }
  }

  /** Schedules the next sweep that a queue with {@code counts} needs, if any. */
  void scheduleSweep(KeyRange queueRange, QueueRowOrBuilder counts) {
    RowKey scheduleKey = createScheduleKey(queueRange, counts);
    if (scheduleKey != null) {
      schedule.scheduleKey(scheduleKey);
    }
  }

  /** Returns whether the sweep of {@code queueId} waits for disk space. */
  boolean isSweepStalled(int queueId) {
    Sweep sweep = sweepsByQueue.get(queueId);
    return sweep != null && sweep.stalled;
  }

  /**
   * Returns whether the running sweep of {@code queue} has indexed every timer of {@code routeKey}
   * that is due at or before {@code dueMs}.
   */
  boolean hasSweptKey(QueueState queue, long routeKey, long dueMs) {
    Sweep sweep = sweepsByQueue.get(queue.queueId);
    return sweep != null && routeKey < sweep.cursor.routeKey() && dueMs < sweep.minDueMs;
  }

  void startSweeps() {
    schedule.start();
  }

  /** Returns a lower bound on the due times of a queue's unindexed timers. */
  static long getMinDueMs(QueueRowOrBuilder counts) {
    return TimerRows.hasUnindexedTimers(counts) ? counts.getMinUnindexedDueMs() : Long.MAX_VALUE;
  }

  /** Passes the first due time among a key's committed unindexed timers to {@code callback}. */
  void findFirstDueMs(long routeKey, ByteString key, Consumer<OptionalLong> callback) {
    QueueState queue = queues.getQueue(RouteKeys.getQueueId(routeKey));
    // The count could exclude a timer whose indexing is not yet committed.
    if (queue.isLoaded() && queue.getCounts().getMinUnindexedDueMs() == 0) {
      callback.accept(OptionalLong.empty());
    } else {
      // Names consist of printable ASCII characters.
      RowKey endKey = TimerRows.createKey(routeKey, key, "\u007f");
      scanDueTimes(TimerRows.createKey(routeKey, key, ""), endKey, OptionalLong.empty(), callback);
    }
  }

  private void scanDueTimes(
      RowKey from, RowKey to, OptionalLong earlierDueMs, Consumer<OptionalLong> callback) {
    runtime.store.scan(
        from,
        to,
        runtime.sizes.pageRows(),
        runtime.sizes.pageBytes(),
        page -> {
          OptionalLong dueMs = earlierDueMs;
          for (Row row : page.rows()) {
            TimerRow timer = RowCodec.parseRow(TimerRow.parser(), row.value());
            if (timer.hasRecord() && timer.getDueMs() < dueMs.orElse(Long.MAX_VALUE)) {
              dueMs = OptionalLong.of(timer.getDueMs());
            }
          }
          RowKey nextKey = page.nextKey();
          if (nextKey == null) {
            callback.accept(dueMs);
          } else {
            scanDueTimes(nextKey, to, dueMs, callback);
          }
        });
  }

  private long computeLeadMs(QueueRowOrBuilder counts) {
    return runtime.timing.timerIndexLeadMs() + counts.getUnindexedTimerCount() / TIMERS_PER_LEAD_MS;
  }

  private long computeSweepTimeMs(QueueRowOrBuilder counts) {
    return counts.getTimerIndexEndNumber() != 0
        ? 0
        : Math.max(0, counts.getMinUnindexedDueMs() - computeLeadMs(counts));
  }

  /** The lead time may grow, so the time of the sweep is computed again at intervals. */
  private @Nullable RowKey createScheduleKey(KeyRange queueRange, QueueRowOrBuilder counts) {
    if (!TimerRows.hasUnindexedTimers(counts)) {
      return null;
    }
    long checkTimeMs =
        Math.max(0, runtime.loop.getWallClockMs()) + runtime.timing.timerIndexLeadMs();
    return DelayedRows.getIndexBound(queueRange, Math.min(checkTimeMs, computeSweepTimeMs(counts)));
  }

  private void runStep(RowKey scheduleKey, Consumer<@Nullable RowKey> onFinished) {
    int queueId = RouteKeys.getQueueId(scheduleKey.routeKey());
    if (runtime.catalog.isDeleted(queueId)) {
      sweepsByQueue.remove(queueId);
      onFinished.accept(null);
      return;
    }
    DependentTask load = new DependentTask();
    QueueState queue = queues.acquireQueue(queueId, load);
    load.start(() -> startOrContinueSweep(queue, onFinished));
  }

  private void startOrContinueSweep(QueueState queue, Consumer<@Nullable RowKey> onFinished) {
    QueueRowOrBuilder counts = queue.getCounts();
    long nowMs = Math.max(0, runtime.loop.getWallClockMs());
    Sweep sweep = sweepsByQueue.get(queue.queueId);
    if (sweep != null && sweep.stalled && !hasSpaceToIndex(queue)) {
      onFinished.accept(DelayedRows.getIndexBound(queue.range, nowMs + runtime.timing.tickMs()));
    } else if (sweep != null) {
      TableScan.scanReservedRows(
          runtime,
          runtime.pageMemory,
          sweep.cursor,
          RowKey.of(Tables.TIMER, queue.range.end()),
          PAGES_PER_STEP * runtime.sizes.pageRows(),
          runtime.sizes.pageBytes(),
          (page, reservation) -> {
            runtime.store.afterCommit(reservation::release);
            if (!runtime.catalog.isDeleted(queue.queueId)) {
              indexPage(queue, sweep, page);
            }
            finishStep(queue, onFinished);
          });
    } else if (TimerRows.hasUnindexedTimers(counts) && computeSweepTimeMs(counts) <= nowMs) {
      sweepsByQueue.put(queue.queueId, new Sweep(queue, nowMs + 2 * computeLeadMs(counts)));
      // Scans see only committed rows.
      finishStep(queue, onFinished);
    } else {
      onFinished.accept(createScheduleKey(queue.range, counts));
    }
  }

  private void finishStep(QueueState queue, Consumer<@Nullable RowKey> onFinished) {
    runtime.store.afterCommit(() -> onFinished.accept(DelayedRows.getIndexBound(queue.range, 0)));
  }

  /**
   * Only timers that are about to be due may use the disk's reserve. With its last part, a queue's
   * index may have only a few more rows than it had then.
   */
  private boolean hasSpaceToIndex(QueueState queue) {
    QueueRowOrBuilder counts = queue.getCounts();
    boolean isUrgent = getMinDueMs(counts) - computeLeadMs(counts) <= runtime.loop.getWallClockMs();
    if (runtime.store.getDiskReserve() != DiskReserve.EXHAUSTED) {
      exhaustedRowCountsByQueue.clear();
      return isUrgent || !runtime.store.isDiskFull();
    }
    if (!isUrgent || counts.hasDelayIndexBuild()) {
      return false;
    }
    long rowCount = counts.getDelayIndexRowCount();
    exhaustedRowCountsByQueue.putIfAbsent(queue.queueId, rowCount);
    int pageRows = runtime.sizes.pageRows();
    long maxAddedCount =
        Math.max(pageRows / 4, EXHAUSTED_INDEX_PAGES * pageRows / exhaustedRowCountsByQueue.size());
    return rowCount < exhaustedRowCountsByQueue.get(queue.queueId) + maxAddedCount;
  }

  private void indexPage(QueueState queue, Sweep sweep, ScanResult page) {
    long rewriteBytes = 0;
    RowKey nextKey = page.nextKey();
    sweep.stalled = false;
    for (Row row : page.rows()) {
      TimerRow timer = RowCodec.parseRow(TimerRow.parser(), row.value());
      if (!timer.hasRecord()) {
        continue;
      }
      if (timer.getDueMs() >= sweep.endDueMs && timer.getNumber() >= sweep.endNumber) {
        sweep.minDueMs = Math.min(sweep.minDueMs, timer.getDueMs());
      } else if (rewriteBytes < pacer.getMaxStepBytes() && hasSpaceToIndex(queue)) {
        indexer.indexTimer(queue, row.key(), timer);
        rewriteBytes +=
            DelayPacer.estimateRewriteBytes(row.key().suffix().size(), row.value().size());
      } else {
        sweep.stalled = !hasSpaceToIndex(queue);
        nextKey = row.key();
        break;
      }
    }
    pacer.recordStep(rewriteBytes);
    if (nextKey != null) {
      sweep.cursor = nextKey;
      return;
    }
    sweepsByQueue.remove(queue.queueId);
    QueueRow.Builder counts = queues.editCounts(queue).setMinUnindexedDueMs(sweep.minDueMs);
    if (counts.getTimerIndexEndNumber() == sweep.endNumber) {
      counts.clearTimerIndexEndNumber();
    }
  }
}
