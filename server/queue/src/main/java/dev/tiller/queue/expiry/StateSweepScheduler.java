package dev.tiller.queue.expiry;

import dev.tiller.protocol.RouteKeys;
import dev.tiller.protocol.wire.QueueDescriptor;
import dev.tiller.queue.migration.LegacyDelayBarrier;
import dev.tiller.queue.runtime.ShardComponent;
import dev.tiller.queue.runtime.ShardRuntime;
import dev.tiller.queue.runtime.Tables;
import dev.tiller.shard.RowKey;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/** Sweeps the shard's queues that have a state TTL, one at a time and the most overdue first. */
public final class StateSweepScheduler implements ShardComponent {
  /** One sweep finds a key idle and another finds it overdue, so a state lasts up to 1.5 TTLs. */
  private static final int SWEEPS_PER_TTL = 4;

  private static final long MAX_INTERVAL_MS = TimeUnit.DAYS.toMillis(1);

  /** Spreads the first sweeps of new leaders, without needing long periods of leadership. */
  private static final long MAX_FIRST_DELAY_MS = TimeUnit.MINUTES.toMillis(10);

  private static final long PAGE_PAUSE_MS = 50;

  private final ShardRuntime runtime;
  private final LegacyDelayBarrier legacyDelays;
  private final StateSweeper sweeper;
  private final Map<Integer, Long> sweepStartMsByQueueId = new HashMap<>();
  private boolean sweeping;

  /** Creates an idle scheduler. */
  public StateSweepScheduler(
      ShardRuntime runtime, LegacyDelayBarrier legacyDelays, StateSweeper sweeper) {
    this.runtime = runtime;
    this.legacyDelays = legacyDelays;
    this.sweeper = sweeper;
  }

  @Override
  public void onTick() {
    startDueSweep();
  }

  /** Starts a sweep if one is due and none is running. */
  private void startDueSweep() {
    if (sweeping) {
      return;
    }
    Set<Integer> queueIds =
        runtime.catalog.findQueuesWithStateTtl(
            RouteKeys.getQueueId(runtime.range.start()),
            RouteKeys.getQueueId(runtime.range.end() - 1));
    sweepStartMsByQueueId.keySet().retainAll(queueIds);
    int selectedId = RouteKeys.MISSING_QUEUE_ID;
    long maxOverdueMs = -1;
    for (int queueId : queueIds) {
      long overdueMs = computeOverdueMs(queueId);
      if (overdueMs > maxOverdueMs) {
        selectedId = queueId;
        maxOverdueMs = overdueMs;
      }
    }
    // A sweep cannot see a delayed message that is not yet migrated.
    if (maxOverdueMs >= 0 && legacyDelays.pollCompletion()) {
      sweeping = true;
      sweepStartMsByQueueId.put(selectedId, runtime.loop.getMonotonicMs());
      sweepPages(RowKey.of(Tables.STATE, runtime.getQueueRange(selectedId).start()));
    }
  }

  /** Returns a negative time if no sweep is due. */
  private long computeOverdueMs(int queueId) {
    QueueDescriptor queue = runtime.catalog.findQueue(queueId);
    if (queue == null) {
      return -1;
    }
    long nowMs = runtime.loop.getMonotonicMs();
    long intervalMs =
        Math.min(MAX_INTERVAL_MS, queue.getSettings().getStateTtlMs() / SWEEPS_PER_TTL);
    long maxDelayMs = Math.min(intervalMs, MAX_FIRST_DELAY_MS);
    long startMs =
        sweepStartMsByQueueId.computeIfAbsent(
            queueId, unused -> nowMs - intervalMs + runtime.random.nextLong(maxDelayMs + 1));
    return nowMs - startMs - intervalMs;
  }

  private void sweepPages(RowKey from) {
    sweeper.sweepPage(
        from,
        nextKey ->
            runtime.scheduleTask(
                PAGE_PAUSE_MS, nextKey == null ? this::finishSweep : () -> sweepPages(nextKey)));
  }

  private void finishSweep() {
    sweeping = false;
    startDueSweep();
  }
}
