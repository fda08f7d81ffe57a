package dev.tiller.queue.enqueue;

import static java.util.Objects.requireNonNull;

import dev.tiller.protocol.RouteKeys;
import dev.tiller.queue.runtime.CoalescingTimer;
import dev.tiller.queue.runtime.ShardRuntime;
import dev.tiller.queue.runtime.Tables;
import dev.tiller.shard.RowKey;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.Comparator;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;

/** Submits a step for each queue whose first delayed message may be due on the wall clock. */
final class DelayTimers {
  /** Messages that become due within this time share a step. */
  private static final long MIN_INTERVAL_MS = 5;

  /** Handles the due part of a queue's delay index. */
  interface DueHandler {
    /**
     * Starts at {@code from}, and passes the key at which to continue, or null, to {@code
     * onFinished}.
     */
    void onDue(RowKey from, Consumer<@Nullable RowKey> onFinished);
  }

  private final ShardRuntime runtime;
  private final QueueStepRunner steps;
  private final DueHandler handler;
  private final IntToLongFunction stepDelays;
  private final Consumer<RowKey> firstKeyListener;
  private final CoalescingTimer timer;

  /**
   * By queue ID: no committed index row has a lower key, apart from those that a running step
   * covers.
   */
  private final Int2ObjectMap<RowKey> firstKeys = new Int2ObjectOpenHashMap<>();

  /** The values of {@link #firstKeys} for which no step has been submitted. */
  private final NavigableSet<RowKey> scheduledKeys =
      new TreeSet<>(
          Comparator.comparingLong(Tables::getLeadingNumber).thenComparingLong(RowKey::routeKey));

  private boolean started;

  /**
   * After each step, {@code firstKeyListener} gets a lower bound on the queue's committed index
   * keys. Before each, {@code stepDelays} gives the milliseconds that the queue must still wait.
   */
  DelayTimers(
      ShardRuntime runtime,
      QueueStepRunner steps,
      DueHandler handler,
      IntToLongFunction stepDelays,
      Consumer<RowKey> firstKeyListener) {
    this.runtime = runtime;
    this.steps = steps;
    this.handler = handler;
    this.stepDelays = stepDelays;
    this.firstKeyListener = firstKeyListener;
    timer = runtime.createTimer(this::submitDueSteps);
  }

  /**
   * Starts to submit steps. Every queue with stored index rows must have been scheduled, or a step
   * would start at a new message and skip the earlier ones.
   */
  void start() {
    started = true;
    scheduleTimer();
  }

  /** Records that a queue may have committed index rows from {@code indexKey} on. */
  void scheduleKey(RowKey indexKey) {
    int queueId = RouteKeys.getQueueId(indexKey.routeKey());
    RowKey previousKey = firstKeys.get(queueId);
    if (previousKey != null && previousKey.compareTo(indexKey) <= 0) {
      return;
    }
    firstKeys.put(queueId, indexKey);
    if (previousKey == null || scheduledKeys.remove(previousKey)) {
      scheduledKeys.add(indexKey);
      scheduleTimer();
    }
  }

  private void scheduleTimer() {
    if (started && !scheduledKeys.isEmpty()) {
      long delayMs = getFirstDueMs() + 1 - runtime.loop.getWallClockMs();
      // The wall clock may jump, so it is read again after each tick.
      timer.scheduleWithin(
          delayMs <= 0 ? 0 : Math.max(MIN_INTERVAL_MS, Math.min(runtime.timing.tickMs(), delayMs)));
    }
  }

  private void submitDueSteps() {
    long nowMs = runtime.loop.getWallClockMs();
    while (!scheduledKeys.isEmpty() && getFirstDueMs() < nowMs) {
      int queueId = RouteKeys.getQueueId(requireNonNull(scheduledKeys.pollFirst()).routeKey());
      submitStep(queueId);
    }
    scheduleTimer();
  }

  private void submitStep(int queueId) {
    steps.submitStep(queueId, onFinished -> runHandler(queueId, onFinished));
  }

  private void runHandler(int queueId, Runnable onFinished) {
    long delayMs = stepDelays.applyAsLong(queueId);
    if (delayMs > 0) {
      // The wait is outside the step, so that the queue can be purged meanwhile.
      runtime.scheduleTask(delayMs, () -> submitStep(queueId));
      onFinished.run();
      return;
    }
    handler.onDue(
        firstKeys.remove(queueId),
        nextKey -> {
          if (nextKey != null) {
            scheduleKey(nextKey);
          }
          if (firstKeys.containsKey(queueId)) {
            firstKeyListener.accept(firstKeys.get(queueId));
          }
          onFinished.run();
        });
  }

  private long getFirstDueMs() {
    return Tables.getLeadingNumber(scheduledKeys.first());
  }
}
