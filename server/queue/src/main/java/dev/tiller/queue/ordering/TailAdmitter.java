package dev.tiller.queue.ordering;

import dev.tiller.queue.ordering.TailPartition.PrefetchedRow;
import dev.tiller.queue.runtime.CoalescingTimer;
import dev.tiller.queue.runtime.DependentTask;
import dev.tiller.queue.runtime.ShardComponent;
import dev.tiller.queue.runtime.ShardRuntime;
import java.util.ArrayDeque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Moves messages from tails to their keys in order of arrival, just before their grants, so that a
 * key's row is usually written first with its lease. A message of a blocked key makes no key ready,
 * so admission continues past it.
 */
public final class TailAdmitter implements ShardComponent {
  /** Admission keeps this many keys ready. */
  private static final int MIN_READY_KEYS = 2;

  /** The size of a read that no worker waits for, in pages. */
  private static final int FORCED_READ_PAGES = 4;

  private enum Purpose {
    /** The message is granted next. */
    GRANT,
    /** A {@link TailPageRequest} reads the message next. */
    PAGE,
    /** The message stays with its key. */
    STORAGE
  }

  private final ShardRuntime runtime;

  private final KeyTable keys;
  private final TailEditor editor;
  private final KeyListener listener;
  private final TailPrefetcher prefetcher;
  private final CoalescingTimer timer;
  private final ArrayDeque<QueueState> scheduledQueues = new ArrayDeque<>();

  /** The queue for which admission is on the call stack. */
  private @Nullable QueueState currentQueue;

  /** Creates an idle admitter. */
  public TailAdmitter(
      ShardRuntime runtime,
      KeyTable keys,
      KeyStates states,
      TailEditor editor,
      KeyListener listener) {
    this.runtime = runtime;

    this.keys = keys;
    this.editor = editor;
    this.listener = listener;
    prefetcher = new TailPrefetcher(runtime, keys, states, this::onRowsPrefetched);
    timer = runtime.createTimer(this::runScheduledQueues);
  }

  /** Admits messages in a later task if the queue's workers or other work need them. */
  public void requestAdmission(QueueState queue) {
    QueueTail tail = queue.getTail();
    if (needsKey(queue) || !tail.pageRequests.isEmpty() || isEmptying(queue)) {
      scheduleQueue(queue);
    }
  }

  /** Replaces a key that has been taken for a grant from a queue with a tail. */
  public void onKeyTaken(KeyEntry entry) {
    if (entry.messageCount > 1) {
      entry.queue.getTail().countOvertakingGrant(runtime.sizes.pageRows());
    }
    currentQueue = entry.queue;
    admitForWorkers(entry.queue);
    currentQueue = null;
  }

  /** Admits one page of a queue's tail, if it has one. The request's callback may run inline. */
  public void admitPage(int queueId, TailPageRequest request) {
    DependentTask operation = new DependentTask();
    QueueState queue = keys.getQueues().acquireQueue(queueId, operation);
    operation.start(
        () -> {
          if (queue.hasTail()) {
            queue.getTail().pageRequests.add(request);
            scheduleQueue(queue);
          } else {
            finishRequest(queue, request);
          }
        });
  }

  /** Shrinks the windows, and takes the prefetched rows from queues that are not being consumed. */
  @Override
  public void onTick() {
    for (QueueState queue : keys.getQueues().listQueuesWithPartitions()) {
      QueueTail tail = queue.getTail();
      tail.previousDemandCount = tail.demandCount;
      tail.demandCount = 0;
      tail.windowSize /= 2;
      if (tail.previousDemandCount == 0
          && (!queue.subscribed || runtime.prefetchMemory.isHalfExhausted())) {
        tail.partitions.forEach(editor::releasePrefetchedRows);
        releaseHeadRows(queue);
      }
      requestAdmission(queue);
    }
  }

  private void releaseHeadRows(QueueState queue) {
    if (queue.getTail().hasCachedHeads) {
      queue.getTail().hasCachedHeads = false;
      for (KeyEntry entry = queue.firstResidentKey; entry != null; entry = entry.nextInQueue) {
        entry.cacheHeadRow(null, runtime.prefetchMemory);
      }
    }
  }

  private boolean needsKey(QueueState queue) {
    return queue.subscribed
        && queue.hasTail()
        && (queue.getReadyKeyCount() < MIN_READY_KEYS
            || queue.getTail().overtakingGrantCount >= QueueTail.MAX_GRANTS_PER_KEY);
  }

  private void scheduleQueue(QueueState queue) {
    QueueTail tail = queue.getTail();
    if (!tail.taskScheduled) {
      tail.taskScheduled = true;
      scheduledQueues.add(queue);
      timer.scheduleWithin(0);
    }
  }

  private void runScheduledQueues() {
    for (int count = scheduledQueues.size(); count > 0; count--) {
      QueueState queue = scheduledQueues.remove();
      queue.getTail().taskScheduled = false;
      currentQueue = queue;
      for (int index = 0; index < queue.getTail().pageRequests.size(); index++) {
        admitRequestedPage(queue, queue.getTail().pageRequests.get(index));
      }
      admitForcedMessages(queue);
      admitForWorkers(queue);
      if (queue.subscribed && runtime.prefetchMemory.isExhausted()) {
        releaseMemory(queue);
      }
      currentQueue = null;
      finishRequests(queue);
      listener.onQueueChanged(queue);
    }
  }

  @SuppressWarnings("ReferenceEquality") // A queue has one state.
  private void onRowsPrefetched(QueueState queue) {
    if (queue != currentQueue) {
      scheduleQueue(queue);
    }
  }

  private void admitForWorkers(QueueState queue) {
    QueueTail tail = queue.getTail();
    while (needsKey(queue) && canAdmit(queue)) {
      TailPartition partition = selectPartition(tail);
      if (partition != null) {
        admitMessage(partition, Purpose.GRANT);
      } else if (!readMissingHeads(queue)) {
        break;
      }
    }
    if (!tail.paused && tail.demandCount + tail.previousDemandCount > 0) {
      readAhead(queue);
    }
  }

  /**
   * Returns the partition with the oldest message, or null if one of the heads is not in memory.
   */
  private static @Nullable TailPartition selectPartition(QueueTail tail) {
    TailPartition oldest = null;
    for (int index = 0; index < tail.partitions.size(); index++) {
      TailPartition partition = tail.partitions.get(index);
      if (partition.getWaitingCount() > 0
          && (oldest == null || partition.headNumber < oldest.headNumber)) {
        oldest = partition;
      }
    }
    return oldest == null || oldest.prefetchedRows.isEmpty() ? null : oldest;
  }

  /** Admits what has been read, in any order. Grants then read the messages again. */
  private void releaseMemory(QueueState queue) {
    for (TailPartition partition : queue.getTail().listWaitingPartitions()) {
      while (!partition.prefetchedRows.isEmpty() && canAdmit(queue)) {
        admitMessage(partition, Purpose.GRANT);
      }
    }
  }

  /** Reads the partitions that have no rows in memory, and returns whether one now has some. */
  private boolean readMissingHeads(QueueState queue) {
    QueueTail tail = queue.getTail();
    int windowSize = prefetcher.getWindowSize(tail);
    boolean found = false;
    for (TailPartition partition : tail.listWaitingPartitions()) {
      if (partition.prefetchedRows.isEmpty()) {
        found |=
            prefetcher.requestRows(queue, partition, windowSize)
                && !partition.prefetchedRows.isEmpty();
      }
    }
    return found;
  }

  private void readAhead(QueueState queue) {
    QueueTail tail = queue.getTail();
    int windowSize = prefetcher.getWindowSize(tail);
    for (int index = 0; index < tail.partitions.size(); index++) {
      TailPartition partition = tail.partitions.get(index);
      if (partition.prefetchedRows.size() < windowSize
          && !partition.prefetching
          && partition.prefetchedRows.size() < partition.getWaitingCount()
          && !runtime.prefetchMemory.isExhausted()) {
        prefetcher.requestRows(queue, partition, windowSize);
      }
    }
  }

  /** Key rows take more space than a tail's, so this work leaves half of a disk's reserve. */
  private boolean isEmptying(QueueState queue) {
    QueueTail tail = queue.getTail();
    return (tail.admitsAll || !tail.splitKeys.isEmpty())
        && queue.hasTail()
        && !runtime.store.isDiskReserveLow();
  }

  /**
   * Admits one read's worth of each partition that the policy or a split wants empty, per commit. A
   * split also gets as much as has arrived meanwhile, or a busy partition would never be empty.
   */
  private void admitForcedMessages(QueueState queue) {
    QueueTail tail = queue.getTail();
    if (!isEmptying(queue)) {
      return;
    }
    boolean admitted = false;
    boolean hasOffsetArrivals = false;
    for (TailPartition partition : tail.listWaitingPartitions()) {
      if (isForced(tail, partition) && canAdmit(queue) && partition.prefetchedRows.isEmpty()) {
        prefetcher.requestRows(queue, partition, FORCED_READ_PAGES * runtime.sizes.pageRows());
      }
      while (!partition.prefetchedRows.isEmpty() && isForced(tail, partition) && canAdmit(queue)) {
        StoredMessage message = partition.prefetchedRows.element().message();
        long copiedBytes = tail.copiedBytes;
        admitMessage(partition, Purpose.STORAGE);
        admitted = true;
        if (tail.isClosed(partition)
            && !runtime.store.isDiskFull()
            && tail.tryOffsetArrivals(message)) {
          tail.copiedBytes = copiedBytes;
          hasOffsetArrivals = true;
        }
      }
    }
    if (hasOffsetArrivals) {
      scheduleQueue(queue);
    } else if (admitted && !tail.paused) {
      // No worker paces this admission, so the log does.
      pauseAdmission(queue);
    }
  }

  private static boolean isForced(QueueTail tail, TailPartition partition) {
    return tail.admitsAll || tail.isClosed(partition);
  }

  /** If the result is false, admission resumes by itself, except in a deleted queue. */
  private boolean canAdmit(QueueState queue) {
    QueueTail tail = queue.getTail();
    if (!tail.paused
        && (tail.copiedBytes > runtime.sizes.pageBytes() || runtime.store.isBatchFull())) {
      pauseAdmission(queue);
    }
    return !tail.paused && !runtime.catalog.isDeleted(queue.queueId);
  }

  private void pauseAdmission(QueueState queue) {
    QueueTail tail = queue.getTail();
    tail.paused = true;
    runtime.paceCopies(
        tail.copiedBytes,
        () -> {
          tail.paused = false;
          scheduleQueue(queue);
        });
    tail.copiedBytes = 0;
  }

  private void admitMessage(TailPartition partition, Purpose purpose) {
    PrefetchedRow prefetched = partition.prefetchedRows.remove();
    KeyEntry entry = prefetched.entry();
    QueueTail tail = entry.queue.getTail();
    runtime.prefetchMemory.releaseBytes(prefetched.getHeapBytes());
    tail.copiedBytes += editor.admitMessage(partition, prefetched);
    if (purpose != Purpose.STORAGE
        && entry.messageCount == 1
        && entry.getHeadTailPosition() != 0
        && !runtime.prefetchMemory.isExhausted()) {
      tail.hasCachedHeads = true;
      entry.cacheHeadRow(prefetched.row().getMessageRow(), runtime.prefetchMemory);
    }
    if (purpose != Purpose.GRANT) {
      tail.copiedBytes += entry.estimateRowBytes();
    } else {
      tail.demandCount++;
      if (partition.prefetchedRows.isEmpty() && partition.prefetching) {
        // The workers have overtaken the read.
        tail.windowSize = 2 * prefetcher.getWindowSize(tail);
      }
      if (entry.messageCount == 1) {
        tail.overtakingGrantCount =
            Math.max(0, tail.overtakingGrantCount - QueueTail.MAX_GRANTS_PER_KEY);

        keys.addKeyIfReady(entry);
      }
    }
    keys.releaseKey(entry);
  }

  private void admitRequestedPage(QueueState queue, TailPageRequest request) {
    long nowMs = runtime.loop.getWallClockMs();
    while (request.entries.isEmpty() && canAdmit(queue)) {
      TailPartition partition = request.selectPartition(queue.getTail(), nowMs);
      if (partition == null) {
        return;
      }
      if (partition.prefetchedRows.isEmpty()) {
        prefetcher.requestRows(queue, partition, request.maxCount);
      }
      if (partition.prefetchedRows.isEmpty()) {
        return;
      }
      while (canAdmit(queue) && request.acceptsHead(partition, nowMs)) {
        KeyEntry entry = partition.prefetchedRows.getFirst().entry();
        request.admittedCount++;
        if (request.entries.add(entry)) {
          entry.pinCount++;
        }
        admitMessage(partition, Purpose.PAGE);
      }
    }
    if (!request.entries.isEmpty() && !queue.getTail().paused) {
      pauseAdmission(queue);
    }
  }

  private void finishRequests(QueueState queue) {
    QueueTail tail = queue.getTail();
    if (tail.pageRequests.isEmpty()) {
      return;
    }
    for (TailPageRequest request : List.copyOf(tail.pageRequests)) {
      if (!request.entries.isEmpty()
          || runtime.catalog.isDeleted(queue.queueId)
          || request.selectPartition(tail, runtime.loop.getWallClockMs()) == null) {
        tail.pageRequests.remove(request);
        if (runtime.prefetchMemory.isHalfExhausted()) {
          tail.partitions.forEach(editor::releasePrefetchedRows);
        }
        finishRequest(queue, request);
      }
    }
  }

  private void finishRequest(QueueState queue, TailPageRequest request) {
    if (request.entries.isEmpty()) {
      queue.awaitAdmittedKeys(runtime.store, () -> request.callback.accept(List.of()));
    } else {
      request.callback.accept(List.copyOf(request.entries));
    }
  }
}
