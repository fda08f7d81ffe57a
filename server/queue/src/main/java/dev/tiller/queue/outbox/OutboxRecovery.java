package dev.tiller.queue.outbox;

import dev.tiller.queue.runtime.DependentTask;
import dev.tiller.queue.runtime.ShardRuntime;
import dev.tiller.queue.runtime.TableScan;
import dev.tiller.shard.Row;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;

/**
 * Loads the outbox rows of earlier leaders. They may exceed the heap if an earlier version or a
 * larger broker wrote them. Then the loaded records are sent, and the next page waits until there
 * is room.
 */
final class OutboxRecovery {
  private static final long MEMORY_POLL_MS = 10;

  private final ShardRuntime runtime;
  private final Outbox outbox;
  private final TransferSender sender;
  private final BiConsumer<PreparedGroup, Runnable> prepareLoader;
  private final Runnable onRecovered;
  private final List<OutboxRecord> unsentRecords = new ArrayList<>();
  private long nextPosition;
  private boolean hasNewRows;
  private boolean delayed;

  OutboxRecovery(
      ShardRuntime runtime,
      Outbox outbox,
      TransferSender sender,
      BiConsumer<PreparedGroup, Runnable> prepareLoader,
      Runnable onRecovered) {
    this.runtime = runtime;
    this.outbox = outbox;
    this.sender = sender;
    this.prepareLoader = prepareLoader;
    this.onRecovered = onRecovered;
  }

  boolean isDelayed() {
    return delayed;
  }

  /** Returns the position from which rows are not yet loaded. */
  long getNextPosition() {
    return nextPosition;
  }

  /** Reports rows in the open batch, which the running scan may miss. */
  void onRowsAdded() {
    hasNewRows = true;
  }

  void readRows(long firstPosition) {
    nextPosition = firstPosition;
    TableScan.scanRows(
        runtime,
        outbox.getRows().getRowKey(firstPosition),
        runtime.range.start() + 1,
        this::onPage,
        this::onScanEnded);
  }

  private void onPage(List<Row> page, Runnable continuation) {
    for (Row row : page) {
      OutboxRecord record = outbox.recoverRecord(row);
      nextPosition = record.position + 1;
      if (!record.isUnroutable()) {
        unsentRecords.add(record);
      }
    }
    if (unsentRecords.isEmpty() || !runtime.outboxMemory.isExceededTwice()) {
      continuation.run();
      return;
    }
    // The last group may have more rows, so it must not complete yet.
    OutputGroup lastGroup = unsentRecords.get(unsentRecords.size() - 1).group;
    sendRecordsBelow(lastGroup.position, () -> awaitMemory(continuation));
  }

  /** A shard with less than a page in flight does not wait for the records of other shards. */
  private void awaitMemory(Runnable continuation) {
    if (runtime.outboxMemory.isExceededTwice()
        && outbox.getRoutableCount() - unsentRecords.size() >= runtime.sizes.pageRows()) {
      delayed = true;
      runtime.scheduleTask(MEMORY_POLL_MS, () -> awaitMemory(continuation));
    } else {
      continuation.run();
    }
  }

  private void onScanEnded() {
    if (hasNewRows) {
      hasNewRows = false;
      runtime.store.afterCommit(() -> readRows(nextPosition));
    } else if (unsentRecords.isEmpty()) {
      onRecovered.run();
    } else {
      sendRecordsBelow(Long.MAX_VALUE, this::onScanEnded);
    }
  }

  /** Also starts to decide the prepares among them, then runs {@code continuation}. */
  private void sendRecordsBelow(long endPosition, Runnable continuation) {
    List<OutboxRecord> records =
        unsentRecords.stream().takeWhile(record -> record.position < endPosition).toList();
    unsentRecords.subList(0, records.size()).clear();
    sender.sendRecords(records);
    List<PreparedGroup> groups = new ArrayList<>();
    DependentTask loads = new DependentTask();
    for (OutboxRecord record : records) {
      if (record.group instanceof PreparedGroup group) {
        groups.add(group);
        loads.addDependency();
        prepareLoader.accept(group, loads::resolveDependency);
      }
    }
    loads.start(
        () -> {
          new PrepareRecovery(runtime, outbox, sender).startQueries(groups);
          continuation.run();
        });
  }
}
