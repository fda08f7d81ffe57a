package dev.tiller.queue.ordering;

import com.google.common.primitives.Ints;
import dev.tiller.queue.ordering.TailPartition.PrefetchedRow;
import dev.tiller.queue.runtime.CoalescingTimer;
import dev.tiller.queue.runtime.DependentTask;
import dev.tiller.queue.runtime.ShardRuntime;
import dev.tiller.queue.runtime.WorkBudget.Reservation;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Reads the next waiting rows of partitions, with their keys and states, ahead of admission. */
final class TailPrefetcher {
  private static final int MAX_CONCURRENT_READS = 32;

  /** The smallest read has this fraction of a page. */
  private static final int MIN_WINDOW_DIVISOR = 32;

  /** Each partition is read about this often in a tick. */
  private static final int READS_PER_TICK = 4;

  /** Reads shrink by this factor once half of the memory is used. */
  private static final int SCARCE_MEMORY_DIVISOR = 4;

  /** The rows that wait for admission may exceed their budget by this many of the largest reads. */
  private static final int MAX_EXCESS_READS = 4;

  private static final long MEMORY_POLL_MS = 2;

  private record Read(QueueState queue, TailPartition partition, int rowCount) {}

  private final ShardRuntime runtime;
  private final KeyTable keys;
  private final KeyStates states;
  private final Consumer<QueueState> onRowsAdded;
  private final TailReader reader;
  private final CoalescingTimer timer;
  private final ArrayDeque<Read> waitingReads = new ArrayDeque<>();
  private int runningReadCount;

  TailPrefetcher(
      ShardRuntime runtime, KeyTable keys, KeyStates states, Consumer<QueueState> onRowsAdded) {
    this.runtime = runtime;
    this.keys = keys;
    this.states = states;
    this.onRowsAdded = onRowsAdded;
    reader = new TailReader(runtime);
    timer = runtime.createTimer(this::startWaitingReads);
  }

  int getWindowSize(QueueTail tail) {
    int pageRows = runtime.sizes.pageRows();
    int minSize = Math.max(1, pageRows / MIN_WINDOW_DIVISOR);
    if (runtime.prefetchMemory.isExhausted()) {
      return minSize;
    }
    int demandCount = Math.max(tail.demandCount, tail.previousDemandCount);
    int demandSize = demandCount / READS_PER_TICK / Math.max(1, tail.partitions.size());
    int size = Math.max(Math.max(demandSize, tail.windowSize), 2 * minSize);
    int divisor = runtime.prefetchMemory.isHalfExhausted() ? SCARCE_MEMORY_DIVISOR : 1;
    return Ints.constrainToRange(size / divisor, minSize, pageRows);
  }

  /**
   * Reads up to {@code rowCount} more rows, possibly inline, unless a read is running or none are
   * left. Returns whether it has started one.
   */
  boolean requestRows(QueueState queue, TailPartition partition, int rowCount) {
    if (partition.prefetching || getNextPosition(partition) > partition.lastPosition) {
      return false;
    }
    partition.prefetching = true;
    Read read = new Read(queue, partition, rowCount);
    if (runningReadCount < MAX_CONCURRENT_READS && waitingReads.isEmpty()) {
      startRead(read);
    } else {
      waitingReads.add(read);
    }
    return true;
  }

  private static long getNextPosition(TailPartition partition) {
    return partition.cursor + partition.prefetchedRows.size() + 1;
  }

  private void startWaitingReads() {
    while (runningReadCount < MAX_CONCURRENT_READS && !waitingReads.isEmpty()) {
      startRead(waitingReads.remove());
    }
  }

  private void startRead(Read read) {
    runningReadCount++;
    runtime.tailReadMemory.reserveBytes(
        reader.getMaxReadBytes(), reservation -> readRows(read, reservation));
  }

  private void readRows(Read read, Reservation reservation) {
    if (runtime.prefetchMemory.getFreeBytes() < -MAX_EXCESS_READS * reader.getMaxReadBytes()) {
      // Admission or the next tick releases the rows of the earlier reads.
      runtime.scheduleTask(MEMORY_POLL_MS, () -> readRows(read, reservation));
      return;
    }
    long position = getNextPosition(read.partition);
    if (position > read.partition.lastPosition) {
      loadKeys(read, List.of(), reservation);
    } else {
      reader.readRows(
          read.partition, position, read.rowCount, rows -> loadKeys(read, rows, reservation));
    }
  }

  private void loadKeys(Read read, List<TailRow> rows, Reservation reservation) {
    DependentTask loads = new DependentTask();
    List<PrefetchedRow> prefetchedRows = new ArrayList<>(rows.size());
    for (TailRow row : rows) {
      KeyEntry entry = keys.awaitKey(keys.acquireKey(row.getRouteKey(), row.getKey()), loads);
      prefetchedRows.add(new PrefetchedRow(row, row.readMessage(), entry));
    }
    reservation.resize(prefetchedRows.stream().mapToLong(PrefetchedRow::getHeapBytes).sum());
    loads.start(
        () -> {
          reservation.release();
          addRows(read, prefetchedRows);
        });
  }

  private void addRows(Read read, List<PrefetchedRow> rows) {
    TailPartition partition = read.partition;
    for (PrefetchedRow prefetched : rows) {
      // A purge may have moved the cursor, and a tick may have released the preceding rows.
      if (prefetched.row().position() != getNextPosition(partition)) {
        keys.releaseKey(prefetched.entry());
        continue;
      }
      if (partition.prefetchedRows.isEmpty()) {
        partition.setHead(prefetched.message());
      }
      partition.prefetchedRows.add(prefetched);
      runtime.prefetchMemory.addBytes(prefetched.getHeapBytes());
      if (read.queue.subscribed && !prefetched.row().isUnkeyed()) {
        states.prefetchTailState(prefetched.entry());
      }
    }
    partition.prefetching = false;
    runningReadCount--;
    if (!waitingReads.isEmpty()) {
      timer.scheduleWithin(0);
    }
    onRowsAdded.accept(read.queue);
  }
}
