package dev.tiller.queue.ordering;

import dev.tiller.queue.rows.TtlPauseRow;
import dev.tiller.queue.rows.TtlPauseSum;
import dev.tiller.queue.runtime.DependentTask;
import dev.tiller.queue.runtime.ShardMetadata;
import dev.tiller.queue.runtime.ShardRuntime;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * The times in which keys had a worker, but waited for the commit that sent their first message.
 * They do not count towards TTLs. A pause of under a tick, which every commit to several shards
 * has, is ignored. A longer one changes the key's row twice: after that tick, and at its end.
 */
final class TtlPauses {
  /** Bounds a key's row. */
  static final int MAX_EARLIER_SUM_COUNT = 16;

  private final ShardRuntime runtime;
  private final ShardMetadata metadata;
  private final KeyTable keys;

  /** Since when each key has waited, beyond the time in its row. These keys are suspended. */
  private final Map<KeyEntry, Long> startTickMsByEntry = new HashMap<>();

  /** Those whose row does not yet have the pause, oldest first. */
  private final Set<KeyEntry> unstoredEntries = new LinkedHashSet<>();

  private boolean isAwaitingBatch;

  TtlPauses(ShardRuntime runtime, ShardMetadata metadata, KeyTable keys) {
    this.runtime = runtime;
    this.metadata = metadata;
    this.keys = keys;
  }

  /** Returns {@code pause} plus the time from {@code startTickMs} to {@code endTickMs}. */
  static TtlPauseRow addPause(TtlPauseRow pause, long startTickMs, long endTickMs, boolean isOpen) {
    TtlPauseRow.Builder result = pause.toBuilder();
    if (pause.getDurationMs() > 0 && startTickMs > pause.getEndTickMs()) {
      result.addEarlierSums(
          TtlPauseSum.newBuilder()
              .setDurationMs(pause.getDurationMs())
              .setEndTickMs(pause.getEndTickMs()));
      if (result.getEarlierSumsCount() > MAX_EARLIER_SUM_COUNT) {
        result.removeEarlierSums(selectRemovedSumIndex(result.getEarlierSumsList(), endTickMs));
      }
    }
    return result
        .setDurationMs(pause.getDurationMs() + Math.max(0, endTickMs - startTickMs))
        .setEndTickMs(Math.max(startTickMs, endTickMs))
        .setOpen(isOpen)
        .build();
  }

  /**
   * Returns the paused time since {@code startTickMs}. It is an upper bound if the sums around that
   * tick were removed.
   */
  static long computePausedMs(TtlPauseRow pause, long startTickMs) {
    long earlierMs = computeMinEarlierMs(pause.getDurationMs(), pause.getEndTickMs(), startTickMs);
    for (int index = 0; index < pause.getEarlierSumsCount(); index++) {
      TtlPauseSum sum = pause.getEarlierSums(index);
      earlierMs =
          Math.max(
              earlierMs, computeMinEarlierMs(sum.getDurationMs(), sum.getEndTickMs(), startTickMs));
    }
    return pause.getDurationMs() - Math.max(0, earlierMs);
  }

  /**
   * Returns a lower bound on the part of the sum up to {@code endTickMs} that precedes {@code
   * tickMs}.
   */
  private static long computeMinEarlierMs(long sumMs, long endTickMs, long tickMs) {
    return sumMs - Math.max(0, endTickMs - tickMs);
  }

  /** Selects the sum whose neighbours are closest to each other, relative to their age. */
  private static int selectRemovedSumIndex(List<TtlPauseSum> sums, long nowMs) {
    return IntStream.range(1, sums.size() - 1)
        .boxed()
        .min(
            Comparator.comparingDouble(
                index ->
                    (nowMs - sums.get(index - 1).getEndTickMs())
                        / (double) (nowMs - sums.get(index + 1).getEndTickMs())))
        .orElseThrow();
  }

  void startPause(KeyEntry entry) {
    startTickMsByEntry.put(entry, metadata.getPreciseTickClockMs());
    unstoredEntries.add(entry);
  }

  /** Ends the pause of a suspended key, if it has one, and then runs {@code onEnded}. */
  void endPause(KeyEntry entry, Runnable onEnded) {
    if (startTickMsByEntry.isEmpty() || !startTickMsByEntry.containsKey(entry)) {
      onEnded.run();
    } else if (unstoredEntries.remove(entry) && !hasLastedOneTick(entry)) {
      startTickMsByEntry.remove(entry);
      onEnded.run();
    } else {
      new DependentTask(runtime.batchGate)
          .start(
              () -> {
                storePause(entry, /* isOpen= */ false);
                startTickMsByEntry.remove(entry);
                onEnded.run();
              });
    }
  }

  /** Writes the pauses that have lasted for a tick, so that a new leader counts them. */
  void storeLongPauses() {
    while (!isAwaitingBatch && !unstoredEntries.isEmpty()) {
      KeyEntry entry = unstoredEntries.iterator().next();
      if (!hasLastedOneTick(entry)) {
        return;
      }
      if (runtime.store.isBatchFull()) {
        isAwaitingBatch = true;
        runtime.batchGate.awaitRoom(this::onBatchOpened);
      } else {
        unstoredEntries.remove(entry);
        storePause(entry, /* isOpen= */ true);
      }
    }
  }

  /** Returns a lower bound on the time since {@code startTickMs} in which a key was not paused. */
  long computeAgeMs(KeyEntry entry, long startTickMs) {
    long endTickMs = startTickMsByEntry.getOrDefault(entry, metadata.getPreciseTickClockMs());
    return Math.max(0, endTickMs - startTickMs - computePausedMs(entry.ttlPause, startTickMs));
  }

  private void onBatchOpened() {
    isAwaitingBatch = false;
    storeLongPauses();
  }

  private boolean hasLastedOneTick(KeyEntry entry) {
    long nowMs = metadata.getPreciseTickClockMs();
    return nowMs - startTickMsByEntry.getOrDefault(entry, nowMs) >= runtime.timing.tickMs();
  }

  private void storePause(KeyEntry entry, boolean isOpen) {
    long nowMs = metadata.getPreciseTickClockMs();
    long startTickMs = startTickMsByEntry.getOrDefault(entry, nowMs);
    startTickMsByEntry.put(entry, nowMs);
    // A purge or a deletion may have emptied the key.
    if (entry.messageCount > 0) {
      entry.ttlPause = addPause(entry.ttlPause, startTickMs, nowMs, isOpen);
      keys.markDirty(entry);
    }
  }
}
