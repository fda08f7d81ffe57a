package dev.tiller.queue.enqueue;

import dev.tiller.protocol.RouteKeys;
import dev.tiller.queue.ordering.QueueState;
import dev.tiller.queue.ordering.QueueTable;
import dev.tiller.queue.runtime.CoalescingTimer;
import dev.tiller.queue.runtime.DependentTask;
import dev.tiller.queue.runtime.ShardRuntime;
import dev.tiller.queue.runtime.TableScan;
import dev.tiller.shard.RowKey;
import dev.tiller.shard.ScanResult;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;

/**
 * Runs asynchronous steps: those of one queue in turn, and those of a bounded number of queues at
 * once. Queues take turns.
 */
final class QueueStepRunner {
  private static final int MAX_CONCURRENT_STEPS = 16;

  /** Work that excludes the other steps of its queue. */
  interface Step {
    /** Starts the work, which must end with one run of {@code onFinished}. */
    void start(Runnable onFinished);
  }

  private final ShardRuntime runtime;
  private final QueueTable queues;
  private final CoalescingTimer timer;

  /** Has an entry for each queue that is waiting or has a running step. */
  private final Int2ObjectMap<ArrayDeque<Step>> stepsByQueue = new Int2ObjectOpenHashMap<>();

  private final ArrayDeque<Integer> waitingQueueIds = new ArrayDeque<>();

  /** Has an entry for each queue that has a running step: what runs once that step has ended. */
  private final Int2ObjectMap<List<Runnable>> endActionsByQueue = new Int2ObjectOpenHashMap<>();

  QueueStepRunner(ShardRuntime runtime, QueueTable queues) {
    this.runtime = runtime;
    this.queues = queues;
    timer = runtime.createTimer(this::startSteps);
  }

  /** Runs {@code step} in a later task, after the earlier steps of its queue. */
  void submitStep(int queueId, Step step) {
    if (!stepsByQueue.containsKey(queueId)) {
      stepsByQueue.put(queueId, new ArrayDeque<>(1));
      waitingQueueIds.add(queueId);
      timer.scheduleWithin(0);
    }
    stepsByQueue.get(queueId).add(step);
  }

  /**
   * Submits a step that passes {@code pageCount} pages of a queue's rows at {@code from} to {@code
   * handler}, and ends when the handler's writes have committed.
   */
  void submitPageStep(RowKey from, int pageCount, BiConsumer<QueueState, ScanResult> handler) {
    int queueId = RouteKeys.getQueueId(from.routeKey());
    submitStep(
        queueId,
        onFinished ->
            TableScan.scanReservedPage(
                runtime,
                from,
                RowKey.of(from.table(), runtime.getQueueRange(queueId).end()),
                pageCount,
                (page, reservation) -> {
                  DependentTask operation = new DependentTask();
                  QueueState queue = queues.acquireQueue(queueId, operation);
                  operation.start(
                      () -> {
                        handler.accept(queue, page);
                        runtime.store.afterCommit(reservation::release);
                        runtime.store.afterCommit(onFinished);
                      });
                }));
  }

  /** Runs {@code action} now, or once the queue's running step has ended. */
  void runAfterRunningStep(int queueId, Runnable action) {
    List<Runnable> endActions = endActionsByQueue.get(queueId);
    if (endActions == null) {
      action.run();
    } else {
      endActions.add(action);
    }
  }

  private void startSteps() {
    while (endActionsByQueue.size() < MAX_CONCURRENT_STEPS && !waitingQueueIds.isEmpty()) {
      int queueId = waitingQueueIds.remove();
      endActionsByQueue.put(queueId, new ArrayList<>());
      stepsByQueue.get(queueId).remove().start(() -> onStepFinished(queueId));
    }
  }

  private void onStepFinished(int queueId) {
    endActionsByQueue.remove(queueId).forEach(Runnable::run);
    if (stepsByQueue.get(queueId).isEmpty()) {
      stepsByQueue.remove(queueId);
    } else {
      waitingQueueIds.add(queueId);
    }
    timer.scheduleWithin(0);
  }
}
