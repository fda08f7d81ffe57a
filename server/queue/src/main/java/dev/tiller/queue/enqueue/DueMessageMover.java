package dev.tiller.queue.enqueue;

import static com.google.common.base.Preconditions.checkState;

import dev.tiller.protocol.RouteKeys;
import dev.tiller.protocol.wire.TransferRecord;
import dev.tiller.queue.ordering.QueueState;
import dev.tiller.queue.ordering.QueueTable;
import dev.tiller.queue.rows.DelayIndexRow;
import dev.tiller.queue.runtime.DependentTask;
import dev.tiller.queue.runtime.ShardRuntime;
import dev.tiller.queue.runtime.TableScan;
import dev.tiller.queue.runtime.Tables;
import dev.tiller.shard.Row;
import dev.tiller.shard.RowKey;
import dev.tiller.shard.ScanResult;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Appends delayed messages that are due to their keys, one page of a queue's index at a time. */
final class DueMessageMover implements DelayTimers.DueHandler {
  /** The pages that a step searches for swept keys while the sweep waits for disk space. */
  private static final int STALLED_SEARCH_PAGES = 8;

  private final ShardRuntime runtime;
  private final QueueTable queues;
  private final DelayedRows rows;
  private final UnindexedTimers unindexedTimers;
  private final DelayPacer pacer;
  private final MessageWriter writer;

  /** The message rows that running steps have chosen. Beyond one page, a step takes one message. */
  private long movingBytes;

  DueMessageMover(
      ShardRuntime runtime,
      QueueTable queues,
      DelayedRows rows,
      UnindexedTimers unindexedTimers,
      DelayPacer pacer,
      MessageWriter writer) {
    this.pacer = pacer;
    this.unindexedTimers = unindexedTimers;
    this.runtime = runtime;
    this.queues = queues;
    this.rows = rows;
    this.writer = writer;
  }

  @Override
  public void onDue(RowKey from, Consumer<@Nullable RowKey> onFinished) {
    int queueId = RouteKeys.getQueueId(from.routeKey());
    long nowMs = runtime.loop.getWallClockMs();
    if (runtime.catalog.isDeleted(queueId)) {
      onFinished.accept(null);
    } else if (Tables.getLeadingNumber(from) >= nowMs) {
      // The wall clock has moved backwards since the step was submitted.
      onFinished.accept(from);
    } else {
      RowKey to = DelayedRows.getIndexBound(runtime.getQueueRange(queueId), nowMs);
      TableScan.scanReservedPage(
          runtime,
          from,
          to,
          unindexedTimers.isSweepStalled(queueId) ? STALLED_SEARCH_PAGES : 1,
          (page, reservation) ->
              onDuePage(
                  page,
                  to,
                  nextKey -> {
                    reservation.release();
                    onFinished.accept(nextKey);
                  }));
    }
  }

  private void onDuePage(ScanResult page, RowKey to, Consumer<@Nullable RowKey> onFinished) {
    if (page.rows().isEmpty()) {
      findNextKey(page.nextKey(), to, onFinished);
      return;
    }
    DependentTask operation = new DependentTask();
    QueueState queue = queues.acquireQueue(RouteKeys.getQueueId(to.routeKey()), operation);
    operation.start(
        () -> {
          if (queue.getCounts().hasDelayIndexBuild()) {
            // A key's earlier message may not be indexed yet. The build schedules the queue again.
            onFinished.accept(null);
          } else if (!precedesUnindexedTimers(queue, page.rows().get(0))) {
            // A key's earlier timer may not be indexed yet. The sweep's steps alternate with these.
            unindexedTimers.scheduleSweep(queue.range, queue.getCounts());
            Runnable onMoved = () -> onFinished.accept(page.rows().get(0).key());
            if (unindexedTimers.isSweepStalled(queue.queueId)) {
              moveSweptKeys(queue, page, onMoved);
            } else {
              onMoved.run();
            }
          } else {
            movePage(
                queue,
                page,
                row -> precedesUnindexedTimers(queue, row),
                nextKey -> findNextKey(nextKey, to, onFinished));
          }
        });
  }

  /** Moves the messages of keys that a stalled sweep has passed, which lets it index more. */
  private void moveSweptKeys(QueueState queue, ScanResult page, Runnable onMoved) {
    List<Row> sweptRows = page.rows().stream().filter(row -> isSwept(queue, row)).toList();
    if (sweptRows.isEmpty()) {
      pacer.postponeMove(queue.queueId);
      onMoved.run();
    } else {
      movePage(queue, new ScanResult(sweptRows, null), row -> true, nextKey -> onMoved.run());
    }
  }

  private boolean isSwept(QueueState queue, Row indexRow) {
    return unindexedTimers.hasSweptKey(
        queue,
        DelayedRows.parseIndexRow(indexRow).getRouteKey(),
        Tables.getLeadingNumber(indexRow.key()));
  }

  private static boolean precedesUnindexedTimers(QueueState queue, Row indexRow) {
    return Tables.getLeadingNumber(indexRow.key()) < UnindexedTimers.getMinDueMs(queue.getCounts());
  }

  private void movePage(
      QueueState queue,
      ScanResult page,
      Predicate<Row> canMove,
      Consumer<@Nullable RowKey> onMoved) {
    List<RowKey> messageKeys = new ArrayList<>();
    long initialBytes = movingBytes;
    long rewriteBytes = 0;
    int rowCount = 0;
    do {
      Row row = page.rows().get(rowCount++);
      DelayIndexRow reference = DelayedRows.parseIndexRow(row);
      if (queue.range.contains(reference.getRouteKey())) {
        messageKeys.add(DelayedRows.getMessageKey(row.key(), reference));
        movingBytes += reference.getSizeBytes();
        rewriteBytes +=
            DelayPacer.estimateRewriteBytes(reference.getKey().size(), reference.getSizeBytes());
      } else {
        rows.deleteIndexRow(queue, row.key());
      }
    } while (rowCount < page.rows().size()
        && movingBytes < runtime.sizes.pageBytes()
        && rewriteBytes < pacer.getMaxStepBytes()
        && rowCount < runtime.sizes.pageRows()
        && canMove.test(page.rows().get(rowCount)));
    pacer.recordStep(rewriteBytes);
    long pageBytes = movingBytes - initialBytes;
    RowKey nextKey =
        rowCount < page.rows().size() ? page.rows().get(rowCount).key() : page.nextKey();
    runtime.reserveMove(
        pageBytes,
        reservation -> {
          Runnable onCommitted =
              () -> {
                reservation.release();
                movingBytes -= pageBytes;
                onMoved.accept(nextKey);
              };
          readRecords(
              messageKeys, records -> storeRecords(queue, messageKeys, records, onCommitted));
        });
  }

  /** The record of a cancelled timer may be null. */
  private void readRecords(List<RowKey> messageKeys, Consumer<List<TransferRecord>> callback) {
    TransferRecord[] records = new TransferRecord[messageKeys.size()];
    DependentTask operation = new DependentTask();
    for (int index = 0; index < records.length; index++) {
      int recordIndex = index;
      operation.addDependency();
      runtime.store.get(
          messageKeys.get(index),
          value -> {
            checkState(
                value != null || rows.isCancelled(messageKeys.get(recordIndex)),
                "an indexed delayed message has no row");
            records[recordIndex] = value == null ? null : DelayedRows.parseRecord(value);
            operation.resolveDependency();
          });
    }
    operation.start(() -> callback.accept(Arrays.asList(records)));
  }

  private void storeRecords(
      QueueState queue,
      List<RowKey> messageKeys,
      List<TransferRecord> records,
      Runnable onCommitted) {
    DependentTask operation = new DependentTask(runtime.batchGate);
    KeyPins pins =
        writer.pinKeysOfCopies(
            records.stream().filter(Objects::nonNull).map(TransferRecord::getMessage).toList(),
            operation);
    operation.start(
        () -> {
          int count = records.size();
          int index = 0;
          for (; index < count && (index == 0 || !runtime.store.isBatchFull()); index++) {
            if (!rows.isCancelled(messageKeys.get(index))) {
              rows.deleteMessage(queue, messageKeys.get(index));
              writer.storeDueRecord(records.get(index));
            }
          }
          if (index < count) {
            storeRecords(
                queue,
                messageKeys.subList(index, count),
                records.subList(index, count),
                onCommitted);
          } else {
            runtime.store.afterCommit(onCommitted);
          }
          pins.releaseKeys();
        });
  }

  /** Continues at {@code nextDueKey}, or else at the first row from {@code dueBound} on. */
  private void findNextKey(
      @Nullable RowKey nextDueKey, RowKey dueBound, Consumer<@Nullable RowKey> callback) {
    if (nextDueKey != null) {
      callback.accept(nextDueKey);
      return;
    }
    TableScan.scanPage(
        runtime,
        dueBound,
        dueBound.routeKey() + 1,
        1,
        page -> callback.accept(page.rows().isEmpty() ? page.nextKey() : page.rows().get(0).key()));
  }
}
