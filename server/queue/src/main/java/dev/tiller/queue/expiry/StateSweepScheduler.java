package dev.tiller.queue.expiry;

import com.google.common.collect.Maps;
import dev.tiller.protocol.RouteKeys;
import dev.tiller.protocol.wire.QueueDescriptor;
import dev.tiller.queue.migration.LegacyDelayBarrier;
import dev.tiller.queue.runtime.ShardComponent;
import dev.tiller.queue.runtime.ShardMetadata;
import dev.tiller.queue.runtime.ShardRuntime;
import dev.tiller.queue.runtime.TableScan;
import dev.tiller.queue.runtime.Tables;
import dev.tiller.shard.KeyRange;
import dev.tiller.shard.RowKey;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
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
  private final ShardMetadata metadata;
  private final LegacyDelayBarrier legacyDelays;
  private final StateSweeper sweeper;
  private final Map<Integer, Long> sweepStartMsByQueueId = new HashMap<>();

  /** The first one is being swept. */
  private final ArrayDeque<Integer> dueQueueIds = new ArrayDeque<>(0);

  /** Creates an idle scheduler. */
  public StateSweepScheduler(
      ShardRuntime runtime,
      ShardMetadata metadata,
      LegacyDelayBarrier legacyDelays,
      StateSweeper sweeper) {
    this.runtime = runtime;
    this.metadata = metadata;
    this.legacyDelays = legacyDelays;
    this.sweeper = sweeper;
  }

  @Override
  public void onTick() {
    Set<Integer> queueIds =
        runtime.catalog.findQueuesWithStateTtl(
            RouteKeys.getQueueId(runtime.range.start()),
            RouteKeys.getQueueId(runtime.range.end() - 1));
    if (!queueIds.isEmpty()) {
      metadata.limitTickClockLag(ShardMetadata.MAX_RETENTION_LAG_MS);
    }
    if (!dueQueueIds.isEmpty()) {
      return;
    }
    sweepStartMsByQueueId.keySet().retainAll(queueIds);
    Map<Integer, Long> overdueMsByQueueId = Maps.toMap(queueIds, this::computeOverdueMs);
    List<Integer> dueIds =
        queueIds.stream()
            .filter(queueId -> overdueMsByQueueId.getOrDefault(queueId, -1L) >= 0)
            .sorted(Comparator.comparing(queueId -> -overdueMsByQueueId.getOrDefault(queueId, 0L)))
            .toList();
    // A sweep cannot see a delayed message that is not yet migrated.
    if (!dueIds.isEmpty() && legacyDelays.pollCompletion()) {
      dueQueueIds.addAll(dueIds);
      startSweep();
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

  /** A queue without states costs one read, and neither a commit nor memory. */
  private void startSweep() {
    int queueId = dueQueueIds.element();
    sweepStartMsByQueueId.put(queueId, runtime.loop.getMonotonicMs());
    KeyRange range = runtime.getQueueRange(queueId);
    RowKey from = RowKey.of(Tables.STATE, range.start());
    TableScan.scanPage(
        runtime,
        from,
        range.end(),
        1,
        page -> {
          if (page.rows().isEmpty() && page.nextKey() == null) {
            runtime.scheduleTask(0, this::finishSweep);
          } else {
            sweepPages(from);
          }
        });
  }

  private void sweepPages(RowKey from) {
    sweeper.sweepPage(
        from,
        nextKey -> {
          if (nextKey == null) {
            runtime.scheduleTask(1, this::finishSweep);
          } else {
            runtime.scheduleTask(PAGE_PAUSE_MS, () -> sweepPages(nextKey));
          }
        });
  }

  private void finishSweep() {
    dueQueueIds.remove();
    if (!dueQueueIds.isEmpty()) {
      startSweep();
    }
  }
}
