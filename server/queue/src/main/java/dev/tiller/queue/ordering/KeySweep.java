package dev.tiller.queue.ordering;

import com.google.common.primitives.Longs;
import dev.tiller.protocol.RouteKeys;
import dev.tiller.queue.rows.KeyRow;
import dev.tiller.queue.runtime.DependentTask;
import dev.tiller.queue.runtime.RowCodec;
import dev.tiller.queue.runtime.ShardMetadata;
import dev.tiller.queue.runtime.ShardRuntime;
import dev.tiller.queue.runtime.TableScan;
import dev.tiller.queue.runtime.Tables;
import dev.tiller.queue.runtime.WorkBudget.Reservation;
import dev.tiller.shard.KeyRange;
import dev.tiller.shard.Row;
import dev.tiller.shard.RowKey;
import dev.tiller.shard.ScanResult;
import java.util.List;
import java.util.function.BooleanSupplier;

/**
 * One pass over the key rows of a range. It loads the keys that are leased, in backoff or parked,
 * which starts their timers and dead-letter moves, and ends the pauses of an earlier leader. Other
 * keys, and queues that have only those, stay out of memory.
 */
final class KeySweep {
  /** Pauses grow with the read latency, so sweeps yield when a broker's readers are busy. */
  private static final int PAUSE_PER_READ_TIME = 2;

  private static final long PAUSE_POLL_MS = 10;

  private final ShardRuntime runtime;
  private final ShardMetadata metadata;
  private final KeyTable keys;
  private final KeyRange range;
  private final BooleanSupplier isPaused;
  private final Runnable onFinished;

  /**
   * Creates a sweep that reads no page while {@code isPaused}. It runs {@code onFinished} once the
   * pass has ended and the changes that it caused have committed.
   */
  KeySweep(
      ShardRuntime runtime,
      ShardMetadata metadata,
      KeyTable keys,
      KeyRange range,
      BooleanSupplier isPaused,
      Runnable onFinished) {
    this.isPaused = isPaused;
    this.onFinished = onFinished;
    this.runtime = runtime;
    this.metadata = metadata;
    this.keys = keys;
    this.range = range;
  }

  void start() {
    readPage(RowKey.of(Tables.KEY, range.start()));
  }

  private void readPage(RowKey from) {
    if (isPaused.getAsBoolean()) {
      runtime.scheduleTask(PAUSE_POLL_MS, () -> readPage(from));
      return;
    }
    long readStartedAtMs = runtime.loop.getMonotonicMs();
    TableScan.scanReservedPage(
        runtime,
        from,
        RowKey.of(Tables.KEY, range.end()),
        1,
        (page, reservation) -> onPage(page, reservation, readStartedAtMs));
  }

  private void onPage(ScanResult page, Reservation reservation, long readStartedAtMs) {
    long readMs = runtime.loop.getMonotonicMs() - readStartedAtMs;
    long pauseMs =
        runtime.pinnedMemory.isExhausted()
            ? runtime.timing.tickMs()
            : Longs.constrainToRange(PAUSE_PER_READ_TIME * readMs, 1, runtime.timing.tickMs());
    RowKey nextKey = page.nextKey();
    loadKeys(
        page.rows().stream().filter(this::needsLoad).map(Row::key).toList(),
        () -> {
          reservation.release();
          runtime.scheduleTask(pauseMs, nextKey == null ? onFinished : () -> readPage(nextKey));
        });
  }

  private boolean needsLoad(Row row) {
    KeyRow key = RowCodec.parseRow(KeyRow.parser(), row.value());
    return key.hasLease()
        || key.getParked()
        || key.getTtlPause().getOpen()
        || key.getRetryAtMs() > metadata.getClockMs()
        || (key.getFailedAttempts() > 0 && !key.getHasStuckKeyRow());
  }

  private void loadKeys(List<RowKey> rowKeys, Runnable onLoaded) {
    List<RowKey> liveKeys =
        rowKeys.stream().filter(key -> !runtime.catalog.isDeleted(getQueueId(key))).toList();
    if (liveKeys.isEmpty()) {
      onLoaded.run();
    } else if (liveKeys.stream()
        .anyMatch(key -> runtime.catalog.findQueue(getQueueId(key)) == null)) {
      // An expiry would ignore the max_attempts of a queue that the catalog does not know yet.
      runtime.scheduleTask(runtime.timing.tickMs(), () -> loadKeys(liveKeys, onLoaded));
    } else {
      DependentTask operation = new DependentTask();
      List<KeyEntry> entries =
          liveKeys.stream()
              .map(key -> keys.acquireKey(key.routeKey(), key.suffix(), operation))
              .toList();
      operation.start(
          () -> {
            entries.forEach(keys::releaseKey);
            runtime.store.afterCommit(onLoaded);
          });
    }
  }

  private static int getQueueId(RowKey key) {
    return RouteKeys.getQueueId(key.routeKey());
  }
}
